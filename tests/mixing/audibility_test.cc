#include <gmock/gmock.h>

#include "tests/mixing/engine_harness.h"

namespace localemix {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class AudibilityTest : public testing::Test {
 protected:
  void PlayOneSecond() {
    harness.RunFor(1s);
    harness.Drain();
  }

  EngineHarness harness;
  Player& listener = harness.AddListener();
};

TEST_F(AudibilityTest, RangeIsExactInThreeDimensions) {
  const Player& inside = harness.AddSpeaker({-24, 0, 31.99F});
  const Player& outside = harness.AddSpeaker({0, -24, 32.01F});
  PlayOneSecond();
  EXPECT_THAT(listener.ListHeardFrames(inside), SizeIs(50));
  EXPECT_FALSE(listener.recording.frames.contains(outside.id));
}

TEST_F(AudibilityTest, FollowsAChangeOfTheHearingRange) {
  const Player& speaker = harness.AddSpeaker({150, 0, 0});
  harness.RunFor(1s);
  harness.GetEngine().SetWorldSettings({.hearing_range = 151});
  PlayOneSecond();
  EXPECT_EQ(listener.ListHeardFrames(speaker), MakeRange(49, 100));
}

TEST_F(AudibilityTest, SpurtLongAfterAnUnmuteStartsAtFullVolume) {
  Player& speaker = harness.AddSpeaker({5, 0, 0});
  speaker.is_talking = false;
  harness.SetSettings(listener, {.volumes = {{speaker.id, 0}}});
  harness.RunFor(1s);
  harness.SetSettings(listener, {});
  harness.RunFor(1s);
  speaker.is_talking = true;
  PlayOneSecond();

  const std::vector<PlayedFrame>& frames = listener.recording.frames.at(speaker.id);
  EXPECT_FLOAT_EQ(frames.front().gain_right, frames.back().gain_right);
}

TEST_F(AudibilityTest, RevealsNoSelfBlockingMutedFarOrOtherInstanceSpeaker) {
  Player& blocking = harness.AddSpeaker({});
  Player& muted = harness.AddSpeaker({});
  Player& other_instance = harness.AddSpeaker({});
  Player& far = harness.AddSpeaker({41, 0, 0});
  listener.is_talking = true;
  blocking.blocked = MakeBlockList({listener.id});
  harness.SetSettings(listener, {.volumes = {{muted.id, 0}}});
  other_instance.instance = InstanceId{1};
  for (Player* speaker : {&listener, &blocking, &muted, &other_instance, &far}) {
    speaker->get_delays = [](int index) { return std::vector<Duration>(index % 2, 10ms); };
  }
  // These three make the engine decode every speaker, and mix the listener.
  Player& neighbor = harness.AddListener({5, 0, 0});
  harness.AddListener().instance = InstanceId{1};
  const Player& audible = harness.AddSpeaker({});
  PlayOneSecond();

  EXPECT_THAT(neighbor.recording.frames, SizeIs(5));
  EXPECT_THAT(listener.recording.frames, testing::ElementsAre(testing::Key(audible.id)));
  EXPECT_THAT(listener.recording.notices, IsEmpty());
  for (const Mix& mix : listener.recording.mixes) {
    for (const SpeakerSummary& summary : mix.speakers) EXPECT_EQ(summary.speaker_id, audible.id);
  }
}

TEST_F(AudibilityTest, DecodesEachHeardFrameOnceAndNoOther) {
  harness.AddListener({1, 0, 0}, {.playout_delay = 100ms});
  harness.AddSpeaker({5, 0, 0});
  harness.AddListener({100, 0, 0}).is_talking = true;
  PlayOneSecond();
  EXPECT_EQ(harness.GetEngine().GetCounters().decoded_frames, 50);
}

TEST_F(AudibilityTest, StalePositionShrinksTheRangeByTheSpeedLimit) {
  Player& near = harness.AddSpeaker({38, 0, 0});
  Player& marginal = harness.AddSpeaker({39.5F, 0, 0});
  near.get_delays = marginal.get_delays = MakeConstantDelay(300ms);
  PlayOneSecond();
  EXPECT_THAT(listener.ListHeardFrames(near), SizeIs(50));
  EXPECT_THAT(listener.ListHeardFrames(marginal), IsEmpty());
  EXPECT_THAT(listener.ListUnexplainedFrames(marginal, 50), IsEmpty());
  EXPECT_THAT(listener.recording.notices,
              testing::Each(testing::Field(&Notice::reason, NoticeReason::kStalePosition)));
}

TEST_F(AudibilityTest, WaitForTheFirstMixKeepsThePositionFresh) {
  Player& speaker = harness.AddSpeaker({39.99F, 0, 0});
  speaker.get_delays = MakeConstantDelay(190ms);
  PlayOneSecond();
  EXPECT_THAT(listener.ListHeardFrames(speaker), SizeIs(50));
}

TEST_F(AudibilityTest, StaleListenerPositionShrinksTheRange) {
  const Player& speaker = harness.AddSpeaker({35, 0, 0});
  harness.RunFor(20ms);
  listener.reports_pose = false;
  PlayOneSecond();
  // The margin reaches 5 m at an age of 700 ms.
  EXPECT_EQ(listener.ListHeardFrames(speaker), MakeRange(0, 34));
  EXPECT_THAT(listener.ListUnexplainedFrames(speaker, 50), IsEmpty());
}

TEST_F(AudibilityTest, ReportsStalledFramesOfAPairThatHasSinceLeftRange) {
  Player& speaker = harness.AddSpeaker({38, 0, 0});
  speaker.get_delays = MakeConstantDelay(190ms);
  listener.pose.velocity = {-10, 0, 0};
  PlayOneSecond();
  EXPECT_THAT(listener.ListHeardFrames(speaker), IsEmpty());
  // The pair is in range for 200 ms, and its best route takes 25 ms.
  EXPECT_THAT(listener.ListUnexplainedFrames(speaker, 4), IsEmpty());
  EXPECT_LT(listener.recording.notices.size(), 10);
}

TEST_F(AudibilityTest, ReportsDelayedFramesToAFastListenerWhoHasLeftTheNoticeMargin) {
  Player& speaker = harness.AddSpeaker({20, 0, 0});
  speaker.get_delays = MakeConstantDelay(400ms);
  listener.max_speed = 100;
  listener.pose.velocity = {-100, 0, 0};
  PlayOneSecond();
  EXPECT_THAT(listener.ListHeardFrames(speaker), IsEmpty());
  // The pair is in range for 200 ms, and its best route takes 25 ms.
  EXPECT_THAT(listener.ListUnexplainedFrames(speaker, 4), IsEmpty());
}

TEST_F(AudibilityTest, ReportsNoDelayedFrameOfASpeakerWhoStaysJustOutOfRange) {
  listener.pose.velocity = {0, 1, 0};
  harness.AddSpeaker({5, 0, 0});
  harness.AddSpeaker({40.05F, 0, 0}).get_delays = MakeConstantDelay(150ms);
  PlayOneSecond();
  EXPECT_THAT(listener.recording.notices, IsEmpty());
}

TEST_F(AudibilityTest, BackToBackTeleportsSwitchNeighbors) {
  std::vector<const Player*> speakers;
  for (const float x : {0.0F, 5000.0F, -90000.0F})
    speakers.push_back(&harness.AddSpeaker({x, 0, 0}));
  for (const Player* speaker : speakers) {
    listener.pose.position = speaker->pose.position;
    harness.RunFor(100ms);
  }
  harness.RunFor(10ms);
  EXPECT_EQ(listener.ListHeardFrames(*speakers[0]), MakeRange(0, 4));
  EXPECT_EQ(listener.ListHeardFrames(*speakers[1]), MakeRange(4, 9));
  EXPECT_EQ(listener.ListHeardFrames(*speakers[2]), MakeRange(9, 14));
}

TEST_F(AudibilityTest, RefusesNanAndInfinityWithoutAffectingOthers) {
  const Player& valid = harness.AddSpeaker({1, 0, 0});
  harness.AddSpeaker({NAN, 0, 0});
  harness.AddSpeaker({}).corrupt_frame = [](auto& frame) { frame.pose.pose.velocity.z = INFINITY; };
  harness.AddSpeaker({}).corrupt_frame = [](auto& frame) { frame.capture_time -= 1h; };
  harness.SetSettings(listener, {.volumes = {{valid.id, NAN}}});
  harness.RunFor(20ms);
  listener.pose.yaw = INFINITY;
  PlayOneSecond();
  EXPECT_THAT(listener.recording.frames, SizeIs(1));
  EXPECT_THAT(listener.ListHeardFrames(valid), SizeIs(51));
  EXPECT_EQ(harness.GetEngine().GetCounters().invalid_frames, 3 * 51);
}

TEST_F(AudibilityTest, SummarizesEachFrameOfASmallGroup) {
  const Player& speaker = harness.AddSpeaker({30, 0, 0});
  harness.RunFor(1s);
  const CompactDelay age = ToCompactDelay(listener.ListDelays(speaker).front());
  for (const Mix& mix : listener.recording.mixes) {
    EXPECT_THAT(mix.speakers, testing::ElementsAre(testing::FieldsAre(
                                  speaker.id, age, 25, testing::AnyOf(55, 56, 57), 0, 6)));
    EXPECT_EQ(mix.newest_age, age);
  }
}

TEST_F(AudibilityTest, SummariesRotateThroughACrowdAndPreferNearSpeakers) {
  const Player& near = harness.AddSpeaker({1, 0, 0});
  for (int index = 0; index < 600; ++index) harness.AddSpeaker({30, 0, 0});
  harness.RunFor(3400ms);
  std::map<PlayerId, int> counts;
  for (const Mix& mix : listener.recording.mixes) {
    for (const SpeakerSummary& summary : mix.speakers) ++counts[summary.speaker_id];
  }
  EXPECT_THAT(counts, SizeIs(601));
  EXPECT_GE(counts[near.id], 39);
}

TEST(RangeEdgeTest, RoundingDoesNotDecideWhoIsHeard) {
  EngineHarness harness;
  Player& listener = harness.AddListener();
  std::vector<Player*> speakers;
  for (int index = 0; index < 30; ++index) {
    const auto angle = static_cast<float>(index);
    speakers.push_back(&harness.AddSpeaker({40 * std::cos(angle), 40 * std::sin(angle), 0}));
  }
  harness.RunFor(200ms);
  for (const Player* speaker : speakers) {
    const Vector3 position = speaker->pose.position;
    EXPECT_EQ(listener.ListHeardFrames(*speaker).empty(),
              std::hypot(double{position.x}, double{position.y}) > 40);
  }
}

TEST(RangeEdgeTest, ReportsTheDelayedFramesOfASpeakerWhoSlowedDownAndThenLeft) {
  EngineHarness harness;
  Player& listener = harness.AddListener();
  listener.max_speed = 0;
  Player& speaker = harness.AddSpeaker({39, 0, 0});
  speaker.pose.velocity.x = 5;
  speaker.max_speed = 20;
  speaker.corrupt_frame = [](VoiceFrame& frame) { frame.pose.pose.velocity.x = 20; };
  harness.RunFor(350ms, /*is_stalled=*/true);
  harness.RunFor(100ms);
  EXPECT_THAT(listener.ListUnexplainedFrames(speaker, 4), testing::IsEmpty());
}

TEST(RangeEdgeTest, ReportsNoTimelyFrameAsLateIfItsOwnPoseIsOutOfRange) {
  EngineHarness harness;
  const Player& listener = harness.AddListener();
  for (int index = 0; index < 30; ++index) {
    const auto angle = static_cast<float>(index);
    harness.AddSpeaker({40 * std::cos(angle), 40 * std::sin(angle), 0});
  }
  harness.RunFor(200ms);
  EXPECT_THAT(listener.recording.notices, testing::IsEmpty());
}

TEST(RangeEdgeTest, PassengersHearEachOtherOnARouteWithStalePositions) {
  EngineHarness harness;
  Player& listener = harness.AddListener();
  Player& speaker = harness.AddSpeaker({0, 2, 0});
  listener.max_speed = speaker.max_speed = listener.pose.velocity.x = speaker.pose.velocity.x = 70;
  speaker.get_delays = [](int) { return std::vector<Duration>{420ms}; };
  speaker.corrupt_frame = [](VoiceFrame& frame) {
    frame.path = {SiteId{0}};
    frame.confirmed_sites = kAllSites;
  };
  harness.RunFor(2s);
  EXPECT_GE(listener.ListHeardFrames(speaker).size(), 75U);
}

TEST(RangeEdgeTest, BacklogOfASeparatingPairUsesTheOldestFreshPose) {
  EngineHarness harness;
  Player& listener = harness.AddListener();
  Player& speaker = harness.AddSpeaker({38.6F, 0, 0});
  speaker.pose.velocity.x = 5;
  harness.RunFor(40ms);
  harness.GetEngine().PauseMixing(listener.GetIndex());
  harness.RunFor(360ms);
  harness.GetEngine().ResumeMixing(harness.GetTime(), listener.GetIndex(), 400ms);
  harness.RunFor(100ms);
  EXPECT_THAT(listener.ListHeardFrames(speaker), testing::IsSupersetOf(MakeRange(0, 12)));
}

}  // namespace
}  // namespace localemix
