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
