#include <gmock/gmock.h>

#include "tests/mixing/engine_harness.h"

namespace localemix {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class FrameWaitTest : public testing::Test {
 protected:
  // `hold_time` is the part of `delay` that a forwarding mixer causes.
  Player& AddSpeaker(Duration delay, Duration hold_time) {
    Player& speaker = harness.AddSpeaker({1, 0, 0});
    speaker.get_delays = MakeConstantDelay(delay);
    speaker.corrupt_frame = [hold_time](VoiceFrame& frame) { frame.hold_time = hold_time; };
    return speaker;
  }

  EngineHarness harness;
  Player& listener = harness.AddListener();
};

TEST_F(FrameWaitTest, StalePoseIsInvalidOnlyIfAForwardingMixerHasHeldIt) {
  const Player& distant = AddSpeaker(250ms, 0ms);
  const Player& fresh = AddSpeaker(120ms, 100ms);
  const Player& held = AddSpeaker(250ms, 100ms);
  harness.RunFor(1s);
  harness.Drain();
  EXPECT_THAT(listener.ListHeardFrames(distant), SizeIs(50));
  EXPECT_THAT(listener.ListHeardFrames(fresh), SizeIs(50));
  EXPECT_THAT(listener.ListHeardFrames(held), IsEmpty());
  EXPECT_THAT(listener.ListUnexplainedFrames(held, 50), IsEmpty());
}

TEST_F(FrameWaitTest, StaleEndOfSpurtIsMixedOnlyWhileConfirmationsArrive) {
  std::array<VoiceFrame, 2> markers;
  const auto add_speaker = [&](VoiceFrame& marker) -> Player& {
    Player& speaker = AddSpeaker(250ms, 0ms);
    speaker.corrupt_frame = [&marker](VoiceFrame& frame) {
      frame.path = {SiteId{}};
      frame.confirmed_sites = kAllSites;
      frame.lead.required = ToCompactDelay(40ms);
      marker = frame;
      marker.payload = {};
    };
    return speaker;
  };
  Player& confirmed = add_speaker(markers[0]);
  Player& stalled = add_speaker(markers[1]);
  harness.RunFor(1s);
  confirmed.is_talking = stalled.is_talking = false;
  for (int index = 0; index < 50; ++index) {
    markers[0].capture_time = harness.GetTime();
    harness.GetEngine().InsertFrame(harness.GetTime(), markers[0]);
    harness.RunFor(10ms);
  }
  harness.Drain();
  EXPECT_THAT(listener.ListHeardFrames(confirmed), SizeIs(50));
  EXPECT_THAT(listener.ListHeardFrames(stalled), SizeIs(testing::AnyOf(47, 48, 49)));
  EXPECT_THAT(listener.ListUnexplainedFrames(stalled, 50), IsEmpty());
}

TEST_F(FrameWaitTest, OvertakenFrameIsAConfirmation) {
  Player& speaker = harness.AddSpeaker({1, 0, 0});
  // A frame arrives every 20 ms, but each odd one arrives before its predecessor.
  speaker.get_delays = [](int index) {
    return std::vector<Duration>{index % 2 == 0 ? 290ms : 250ms};
  };
  speaker.corrupt_frame = [](VoiceFrame& frame) {
    frame.path = {SiteId{}};
    frame.confirmed_sites = kAllSites;
    frame.lead.required = ToCompactDelay(frame.sequence % 2 == 0 ? 0ms : 40ms);
  };
  harness.RunFor(2s);
  const std::vector<int> heard_frames = listener.ListHeardFrames(speaker);
  EXPECT_THAT(heard_frames, testing::IsSupersetOf(MakeRange(0, 80)));
}

// Each frame arrives through site 0, whose mixer holds it, and then through site 1.
TEST_F(FrameWaitTest, StalePoseNeedsACopyOfItsFrameOnAConfirmedRoute) {
  constexpr uint32_t kUncopiedSequence = 20;
  std::deque<std::pair<VoiceFrame, Bytes>> copies;
  Player& speaker = AddSpeaker(250ms, 0ms);
  speaker.corrupt_frame = [&](VoiceFrame& frame) {
    frame.lead.required = ToCompactDelay(40ms);
    frame.path = {SiteId{1}};
    if (frame.sequence != kUncopiedSequence)
      copies.emplace_back(frame, Bytes(frame.payload.begin(), frame.payload.end()));
    frame.path = {SiteId{0}};
    frame.hold_time = 100ms;
  };
  for (int step = 0; step < 300; ++step) {
    harness.RunFor(5ms);
    if (copies.empty() || harness.GetTime() < copies.front().first.capture_time + 280ms) continue;
    auto& [frame, payload] = copies.front();
    frame.payload = payload;
    harness.GetEngine().InsertFrame(harness.GetTime(), frame);
    copies.pop_front();
  }
  const std::vector<int> heard_frames = listener.ListHeardFrames(speaker);
  EXPECT_THAT(heard_frames, testing::IsSupersetOf(MakeRange(0, kUncopiedSequence)));
  EXPECT_THAT(heard_frames, testing::Not(testing::Contains(kUncopiedSequence)));
  EXPECT_THAT(heard_frames, testing::IsSupersetOf(MakeRange(kUncopiedSequence + 1, 50)));
}

// The relay fails after the last frame, so it would not deliver a teleport marker.
TEST_F(FrameWaitTest, SlowerCopyFromTheSameIngressIsNoConfirmation) {
  const auto add_speaker = [&](const std::vector<Duration>& delays) -> const Player& {
    Player& speaker = harness.AddSpeaker({1, 0, 0});
    speaker.get_delays = [delays](int) { return delays; };
    speaker.corrupt_frame = [](VoiceFrame& frame) {
      frame.path = {SiteId{}};
      frame.confirmed_sites = kAllSites;
      frame.lead.required = ToCompactDelay(100ms);
    };
    return speaker;
  };
  const Player& uncopied = add_speaker({250ms});
  const Player& copied = add_speaker({250ms, 350ms});
  harness.RunFor(1s);
  harness.Drain();
  ASSERT_THAT(listener.ListHeardFrames(uncopied), SizeIs(testing::AnyOf(44, 45, 46)));
  EXPECT_EQ(listener.ListHeardFrames(copied), listener.ListHeardFrames(uncopied));
  EXPECT_THAT(listener.ListUnexplainedFrames(copied, 50), IsEmpty());
}

TEST_F(FrameWaitTest, FrameUsesTheNewestPoseBeforeATeleport) {
  VoiceFrame marker;
  Player& speaker = AddSpeaker(120ms, 0ms);
  speaker.corrupt_frame = [&](VoiceFrame& frame) {
    frame.lead.required = ToCompactDelay(130ms);
    if (frame.sequence == 49) marker = frame;
    if (frame.sequence > 49) frame.pose.pose.position.x = 500;
  };
  harness.RunFor(1130ms);
  marker.payload = {};
  harness.GetEngine().InsertFrame(harness.GetTime(), marker);
  harness.Drain();
  // Each frame is mixed about 270 ms after its pose, so that of frame 49 is fresh until frame 45.
  EXPECT_EQ(listener.ListHeardFrames(speaker), MakeRange(0, 46));
}

// No confirmation follows the speech, as if a teleport and its marker were lost.
TEST_F(FrameWaitTest, BacklogOmitsAndReportsUnconfirmedStalePoses) {
  for (const float max_speed : {10.0F, 0.0F}) {
    Player& speaker = AddSpeaker(10ms, 0ms);
    speaker.max_speed = max_speed;
    harness.GetEngine().PauseMixing(listener.GetIndex());
    harness.RunFor(100ms);
    speaker.is_talking = false;
    harness.RunFor(250ms);
    harness.GetEngine().ResumeMixing(harness.GetTime(), listener.GetIndex(), 400ms);
    listener.recording.notices.clear();
    harness.Drain();
    EXPECT_THAT(listener.ListHeardFrames(speaker), IsEmpty());
    EXPECT_THAT(listener.recording.notices, testing::Not(IsEmpty()));
  }
}

TEST_F(FrameWaitTest, BacklogUsesTheFreshPoseOfAConfirmation) {
  VoiceFrame marker;
  Player& speaker = AddSpeaker(10ms, 0ms);
  speaker.corrupt_frame = [&](VoiceFrame& frame) { marker = frame; };
  harness.GetEngine().PauseMixing(listener.GetIndex());
  harness.RunFor(100ms);
  speaker.is_talking = false;
  harness.RunFor(150ms);
  marker.payload = {};
  marker.confirmed_sites = kAllSites;
  marker.capture_time = marker.pose.time = harness.GetTime();
  harness.GetEngine().InsertFrame(harness.GetTime(), marker);
  harness.RunFor(100ms);
  harness.GetEngine().ResumeMixing(harness.GetTime(), listener.GetIndex(), 400ms);
  harness.Drain();
  EXPECT_THAT(listener.ListHeardFrames(speaker), SizeIs(5));
}

TEST_F(FrameWaitTest, RouteDelayIsNoWait) {
  const Player& speaker = AddSpeaker(600ms, 0ms);
  harness.RunFor(1s);
  harness.Drain();
  EXPECT_THAT(listener.ListHeardFrames(speaker), SizeIs(50));
  for (const Mix& mix : listener.recording.mixes) EXPECT_LT(FromCompactDelay(mix.max_wait), 60ms);
}

TEST_F(FrameWaitTest, BacklogOmitsAndReportsExpiredFrames) {
  const Player& speaker = AddSpeaker(10ms, 0ms);
  harness.GetEngine().PauseMixing(listener.GetIndex());
  harness.RunFor(600ms);
  const TimePoint resume_time = harness.GetTime();
  harness.GetEngine().ResumeMixing(resume_time, listener.GetIndex(), 600ms);
  harness.Drain();
  const Duration max_age =
      resume_time - speaker.GetCaptureTime(listener.ListHeardFrames(speaker).at(0));
  EXPECT_THAT(max_age, testing::AllOf(testing::Gt(400ms), testing::Le(kMaxFrameWait)));
  EXPECT_THAT(listener.ListUnexplainedFrames(speaker, 30), IsEmpty());
}

}  // namespace
}  // namespace localemix
