#include <gmock/gmock.h>

#include "tests/mixing/engine_harness.h"

namespace localemix {
namespace {

// The parameter is the number of speakers.
class CatchUpTest : public testing::TestWithParam<size_t> {};

TEST_P(CatchUpTest, MixReportsThatTwoFramesStartInIt) {
  int shared_mix_count = 0;
  for (Duration stall = 0ms; stall <= 100ms; stall += 10ms) {
    EngineHarness harness;
    Player& listener = harness.AddListener();
    Player& speaker = harness.AddSpeaker({});
    for (size_t index = 1; index < GetParam(); ++index) harness.AddSpeaker({});
    speaker.get_delays = [&](int index) {
      const Duration wait = index < 25 ? 0us : stall - (index - 25) * kFrameDuration;
      return std::vector{10ms + std::max(wait, 0us)};
    };
    harness.RunFor(1500ms);
    const std::vector<PlayedFrame>& frames = listener.recording.frames[speaker.id];
    const bool has_shared_mix =
        std::ranges::adjacent_find(frames, {}, &PlayedFrame::mix_start) != frames.end();
    shared_mix_count += has_shared_mix ? 1 : 0;
    EXPECT_EQ(std::ranges::any_of(listener.recording.mixes, &Mix::follows_cut), has_shared_mix)
        << "stall " << stall / 1ms;
  }
  EXPECT_GT(shared_mix_count, 0);
}

INSTANTIATE_TEST_SUITE_P(SpeakerCounts, CatchUpTest, testing::Values(2, kMaxUncrowdedVoices + 2));

}  // namespace
}  // namespace localemix
