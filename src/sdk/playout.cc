#include "sdk/playout.h"

#include <algorithm>

namespace localemix {
namespace {

// Covers the error of the DeviceClock, and a mix's way from the socket into the queue.
constexpr Duration kSafetyMargin = 250us;

}  // namespace

Playout::Playout(int sample_rate)
    : clock_(sample_rate),
      resampler_(kOutputChannels, static_cast<double>(kSampleRate) / sample_rate) {}

void Playout::PullSamples(TimePoint now, std::span<float> output) {
  if (output.empty()) return;
  const size_t frame_count = output.size() / kOutputChannels;
  const DeviceClock::Block block = clock_.PlaceBlock(now - kSafetyMargin, frame_count);
  renderer_.ShiftPosition(block.jump);
  const double step = block.length / static_cast<double>(frame_count);

  std::span<float> remainder = resampler_.ProduceOutput(step, output);
  while (!remainder.empty()) {
    const size_t missing_count =
        resampler_.CountMissingFrames(step, remainder.size() / kOutputChannels);
    std::array<float, kOutputChannels * Resampler::kMaxInputFrames> buffer;
    const std::span<float> input(buffer.data(),
                                 std::min(kOutputChannels * missing_count, buffer.size()));
    renderer_.RenderSamples(input);
    resampler_.AppendInput(input);
    remainder = resampler_.ProduceOutput(step, remainder);
  }
  for (float& sample : output) sample = std::clamp(sample, -1.0F, 1.0F);
}

}  // namespace localemix
