// Voice ranges, masks, reference distances and ear offsets in the mixing engine.

#include <gmock/gmock.h>

#include "base/random.h"
#include "base/serialization.h"
#include "tests/mixing/engine_harness.h"
#include "tests/support/known_issue.h"

namespace localemix {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

// The formula of docs/voice-range.md.
double ComputeExpectedGain(const WorldSettings& world, const Player& speaker,
                           const Player& listener) {
  const double range = std::min(speaker.reach.range, world.hearing_range);
  const double reference = speaker.reach.reference_distance > 0 ? speaker.reach.reference_distance
                                                                : world.reference_distance;
  const Vector3 difference = speaker.pose.position - listener.pose.position;
  const double ear_distance = GetLength(difference - listener.ear_offset);
  const auto compute_fade = [&](double distance, double width, double floor) {
    return std::clamp(floor + (range - distance) * (1 - floor) / width, floor, 1.0);
  };
  const double edge = compute_fade(GetLength(difference), range / 10, 0.05);
  if (world.curve == AttenuationCurve::kLinear)
    return std::min(edge,
                    compute_fade(ear_distance, std::max(range - reference, range / 10), 0.0025));
  return edge * std::pow(std::min(reference / ear_distance, 1.0),
                         world.curve == AttenuationCurve::kInverse ? 1 : 1.5);
}

class VoiceReachTest : public testing::Test {
 protected:
  Player& AddSpeaker(Vector3 position, VoiceReach reach) {
    Player& speaker = harness.AddSpeaker(position);
    speaker.reach = reach;
    return speaker;
  }
  void PlayOneSecond() {
    harness.RunFor(1s);
    harness.Drain();
  }

  EngineHarness harness;
  Player& listener = harness.AddListener();
};

TEST_F(VoiceReachTest, RangeOfAWhisperIsExactAndAtMostTheWorlds) {
  const Player& inside = AddSpeaker({-3, 0, 4}, {.range = 5});
  const Player& outside = AddSpeaker({0, 3, 4.0001F}, {.range = 5});
  const Player& far = AddSpeaker({40.01F, 0, 0}, {.range = 100, .reference_distance = 100});
  PlayOneSecond();
  EXPECT_THAT(listener.ListHeardFrames(inside), SizeIs(50));
  EXPECT_THAT(listener.ListHeardFrames(outside), IsEmpty());
  EXPECT_THAT(listener.ListHeardFrames(far), IsEmpty());
  EXPECT_THAT(listener.recording.notices, IsEmpty());
}

TEST_F(VoiceReachTest, EachFrameHasItsOwnRange) {
  Player& speaker = harness.AddSpeaker({10, 0, 0});
  Player& near_listener = harness.AddListener({9, 0, 0});
  speaker.corrupt_frame = [](VoiceFrame& frame) {
    if (frame.sequence >= 20) frame.reach.range = 3;
  };
  PlayOneSecond();
  EXPECT_EQ(listener.ListHeardFrames(speaker), MakeRange(0, 20));
  EXPECT_EQ(near_listener.ListHeardFrames(speaker), MakeRange(0, 50));
}

TEST_F(VoiceReachTest, StalePositionNarrowsAWhisperWithANotice) {
  const Player& speaker = AddSpeaker({4, 0, 0}, {.range = 5});
  harness.RunFor(200ms);
  listener.reports_pose = false;
  harness.RunFor(800ms);
  harness.Drain();
  // The listener can leave the range in 100 ms, after its pose has been fresh for 200 ms.
  EXPECT_THAT(listener.ListHeardFrames(speaker),
              SizeIs(testing::AllOf(testing::Gt(15), testing::Lt(26))));
  EXPECT_THAT(listener.ListUnexplainedFrames(speaker, 50), IsEmpty());
}

TEST_F(VoiceReachTest, FastCompanionHearsAWhisperOnlyWithinItsRange) {
  Player& near = AddSpeaker({2, 0, 0}, {.range = 3});
  Player& far = AddSpeaker({4, 0, 0}, {.range = 3});
  for (Player* player : {&listener, &near, &far}) {
    player->max_speed = 100;
    player->pose.velocity = {0, 80, 0};
  }
  near.get_delays = far.get_delays = MakeConstantDelay(80ms);
  PlayOneSecond();
  EXPECT_THAT(listener.ListHeardFrames(near), SizeIs(50));
  EXPECT_THAT(listener.ListHeardFrames(far), IsEmpty());
}

TEST_F(VoiceReachTest, WiderHearMaskPassesOnlyLaterSpeech) {
  Player& speaker = AddSpeaker({3, 0, 0}, {.speak_mask = 2});
  speaker.get_delays = MakeConstantDelay(100ms);
  harness.RunFor(1s);
  harness.SetSettings(listener, {.hear_mask = 3});
  PlayOneSecond();
  EXPECT_EQ(listener.ListHeardFrames(speaker), MakeRange(50, 100));
}

TEST_F(VoiceReachTest, SecondWideningKeepsAVoiceThatTheFirstHasAdded) {
  Player& speaker = AddSpeaker({3, 0, 0}, {.speak_mask = 2});
  speaker.get_delays = MakeConstantDelay(100ms);
  for (const GroupMask hear_mask : {2, 3}) {
    harness.RunFor(1s);
    harness.SetSettings(listener, {.hear_mask = hear_mask});
  }
  PlayOneSecond();
  EXPECT_EQ(listener.ListHeardFrames(speaker), MakeRange(50, 150));
}

TEST_F(VoiceReachTest, EarOffsetMovesThePanningButNotTheRange) {
  listener.ear_offset = {20, 0, 0};
  const Player& between = harness.AddSpeaker({10, 0, 0});
  const Player& behind = harness.AddSpeaker({-39, 0, 0});
  const Player& near_the_ears = harness.AddSpeaker({41, 0, 0});
  const Player& whisper_at_the_ears = AddSpeaker({20, 0, 0}, {.range = 3});
  PlayOneSecond();
  const PlayedFrame& frame = listener.recording.frames.at(between.id).back();
  EXPECT_NEAR(frame.gain_left / frame.gain_right, 4, 1e-3);
  EXPECT_THAT(listener.ListHeardFrames(behind), SizeIs(50));
  EXPECT_THAT(listener.ListHeardFrames(near_the_ears), IsEmpty());
  EXPECT_THAT(listener.ListHeardFrames(whisper_at_the_ears), IsEmpty());
}

class RandomReachTest : public testing::TestWithParam<std::tuple<AttenuationCurve, int>> {};

TEST_P(RandomReachTest, VoicesAndGainsFollowTheFormula) {
  const auto [curve, speaker_count] = GetParam();
  const WorldSettings world{.curve = curve};
  EngineHarness harness;
  harness.GetEngine().SetWorldSettings(world);
  Random random(speaker_count);
  const auto draw_value = [&](float max) {
    return max * static_cast<float>(random() % 9973) / 9973;
  };
  const auto draw_position = [&](float radius) {
    return Vector3{draw_value(2 * radius) - radius, draw_value(2 * radius) - radius, draw_value(2)};
  };
  std::vector<Player*> speakers;
  for (int index = 0; index < speaker_count; ++index) {
    Player& speaker = *speakers.emplace_back(&harness.AddSpeaker(draw_position(30)));
    if (random() % 2 == 0) speaker.reach.range = 1 + draw_value(50);
    if (random() % 3 == 0) speaker.reach.reference_distance = 0.5F + draw_value(40);
    if (random() % 2 == 0) speaker.reach.speak_mask = (random() % 4) << (random() % 2 * 30);
  }
  std::vector<std::pair<Player*, GroupMask>> listeners;
  for (const GroupMask hear_mask : {0U, 1U, 1U, 2U, 3U, 1U << 31, ~0U, ~0U}) {
    Player& listener = harness.AddListener(draw_position(10), {.hear_mask = hear_mask});
    if (listeners.size() % 2 == 0) listener.ear_offset = draw_position(15);
    listeners.emplace_back(&listener, hear_mask);
  }
  harness.RunFor(200ms);
  harness.Drain();

  int pair_count = 0;
  for (const auto& [listener, hear_mask] : listeners) {
    EXPECT_THAT(listener->recording.notices, IsEmpty());
    for (const Player* speaker : speakers) {
      const bool is_audible = (speaker->reach.speak_mask & hear_mask) != 0 &&
                              GetLength(speaker->pose.position - listener->pose.position) <=
                                  std::min(speaker->reach.range, world.hearing_range);
      const std::vector<PlayedFrame>& frames = listener->recording.frames[speaker->id];
      ASSERT_THAT(frames, SizeIs(is_audible ? 10 : 0));
      if (!is_audible) continue;
      ++pair_count;
      const double expected = ComputeExpectedGain(world, *speaker, *listener);
      EXPECT_NEAR(std::hypot(frames[5].gain_left, frames[5].gain_right), expected, 0.02 * expected);
    }
  }
  EXPECT_GT(pair_count, speaker_count);
}

INSTANTIATE_TEST_SUITE_P(Scenes, RandomReachTest,
                         testing::Combine(testing::Values(AttenuationCurve::kInverse,
                                                          AttenuationCurve::kLinear,
                                                          AttenuationCurve::kExponential),
                                          testing::Values(24, 90, 400)));

// What a listener with marginal pairs receives, while further speakers nearby have `hidden_reach`.
Bytes RecordListener(std::optional<VoiceReach> hidden_reach, GroupMask groups, int hidden_count,
                     int audible_count = 2) {
  EngineHarness harness({.codec = Codec::kOpus});
  Player& listener = harness.AddListener({}, {.playout_delay = 50ms, .hear_mask = groups});
  // It makes the engine decode and mix the hidden speakers.
  harness.AddListener({9, 0, 0}, {.playout_delay = 50ms, .hear_mask = ~groups | 1});
  std::vector<Player*> speakers;
  for (int index = 0; index < audible_count; ++index) {
    Player& speaker = *speakers.emplace_back(&harness.AddSpeaker({-35, 0, 0}));
    speaker.reach.speak_mask = groups;
    speaker.get_delays = MakeConstantDelay(62ms);
    speaker.phase = index % 2 * 7ms;
    speaker.is_talking = false;
  }
  for (int index = 0; hidden_reach && index < hidden_count; ++index) {
    Player& speaker = harness.AddSpeaker({10, 0, 0});
    speaker.reach = *hidden_reach;
    speaker.phase = index % 20 * 1ms;
    speaker.get_delays = [index](int frame_index) {
      return std::vector<Duration>(frame_index % 7 != 0, index % 2 == 0 ? 70ms : 130ms);
    };
  }
  for (Player* speaker : speakers) {
    if (speaker == speakers.front() || speaker == speakers.back()) harness.RunFor(500ms);
    speaker->is_talking = true;
  }
  harness.RunFor(1s);
  harness.Drain();
  const ListenerRecording& recording = listener.recording;
  EXPECT_THAT(recording.frames, SizeIs(audible_count));
  EXPECT_THAT(recording.notices, IsEmpty());
  return Serialize(recording.mixes);
}

TEST(HiddenVoiceTest, ChangesNoFieldOfAnyMix) {
  for (const int count : {1, 40}) {
    SCOPED_TRACE(count);
    const Bytes expected = RecordListener(std::nullopt, 1, 0);
    EXPECT_TRUE(RecordListener(VoiceReach{.range = 3}, 1, count) == expected);
    EXPECT_TRUE(RecordListener(VoiceReach{.speak_mask = 2}, 1, count) == expected);
    EXPECT_TRUE(RecordListener(VoiceReach{}, 2, count) == RecordListener(std::nullopt, 2, 0));
  }
}

TEST(HiddenVoiceTest, ChangesNoFieldOfACrowdedMix) {
  EXPECT_TRUE(RecordListener(VoiceReach{.range = 3}, 1, 10, 40) ==
              RecordListener(std::nullopt, 1, 0, 40));
  EXPECT_TRUE(RecordListener(VoiceReach{}, 2, 10, 40) == RecordListener(std::nullopt, 2, 0, 40));
}

CompactDelay MeasureRefusedAge(bool has_hidden_voice) {
  EngineHarness harness;
  const Player& listener = harness.AddListener();
  harness.AddListener({0, 1, 0}, {.hear_mask = 3});
  for (int index = 0; index < 150; ++index)
    harness.AddSpeaker({0.25F * static_cast<float>(index), 0, 0});
  Player& hidden = harness.AddSpeaker({0, 1, 0});
  hidden.reach.speak_mask = 2;
  hidden.get_delays = MakeConstantDelay(130ms);
  hidden.is_talking = has_hidden_voice;
  for (int step = 0; step < 30; ++step) {
    harness.GetEngine().SetUtilization(harness.GetTime(), 1);
    harness.RunFor(100ms);
  }
  return listener.recording.mixes.back().refusal.value().oldest_age;
}

TEST(HiddenVoiceKnownIssueTest, RefusalDoesNotRevealAHiddenVoice) {
  const CompactDelay expected = MeasureRefusedAge(false);
  const CompactDelay actual = MeasureRefusedAge(true);
  ExpectKnownFailure([&] { EXPECT_EQ(actual, expected); });
}

}  // namespace
}  // namespace localemix
