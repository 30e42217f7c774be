#include "sdk/capture.h"

#include <algorithm>
#include <cmath>

namespace localemix {

Capture::Capture(int sample_rate, MicrophoneQueue& queue)
    : queue_(queue),
      step_(static_cast<double>(sample_rate) / kSampleRate),
      clock_(sample_rate),
      resampler_(1, step_) {}

bool Capture::PushSamples(TimePoint now, std::span<const float> samples) {
  if (samples.empty()) return true;
  const bool is_finite = std::all_of(samples.begin(), samples.end(),
                                     [](float sample) { return std::isfinite(sample); });
  clock_.PlaceBlock(now, samples.size());
  while (!samples.empty()) {
    std::array<float, Resampler::kMaxInputFrames> chunk;
    const size_t count = std::min(samples.size(), chunk.size());
    for (size_t index = 0; index < count; ++index) {
      chunk[index] = is_finite ? std::clamp(samples[index], -1.0F, 1.0F) : 0;
    }
    resampler_.AppendInput({chunk.data(), count});
    samples = samples.subspan(count);
    ProduceFrames(samples.size());
  }
  return is_finite;
}

void Capture::ProduceFrames(size_t remaining_count) {
  while (true) {
    missing_count_ =
        resampler_.ProduceOutput(step_, std::span(frame_.samples).last(missing_count_)).size();
    if (missing_count_ > 0) return;
    const double lag = (resampler_.GetLag() + static_cast<double>(remaining_count)) / step_;
    frame_.capture_time = clock_.GetBlockEnd() - FromSamples(lag) - kFrameDuration;
    queue_.TryPush(frame_);
    missing_count_ = kFrameSamples;
  }
}

}  // namespace localemix
