#include <gmock/gmock.h>

#include "tests/mixing/engine_harness.h"

namespace localemix {
namespace {

TEST(BacklogTeleportTest, ReportsTheFramesOfASpeakerWhoTeleportsDuringTheHandover) {
  EngineHarness harness;
  MixEngine& successor = harness.AddEngine(0ms);
  Player& listener = harness.AddListener();
  Player& speaker = harness.AddSpeaker({1, 0, 0});
  harness.RunFor(1s);
  const ResumePoint point = harness.GetEngine().StopMixing(harness.GetTime(), listener.GetIndex());
  harness.RunFor(150ms);
  const int near_frame_count = speaker.frame_count;
  speaker.pose.position = {5000, 0, 0};
  speaker.spurt_length = 0;
  harness.RunFor(100ms);
  successor.StartMixing(harness.GetTime(), listener.GetIndex(), point, 400ms);
  harness.Drain();
  EXPECT_THAT(listener.ListUnexplainedFrames(speaker, near_frame_count), testing::IsEmpty());
}

}  // namespace
}  // namespace localemix
