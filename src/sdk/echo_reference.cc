#include "sdk/echo_reference.h"

#include <algorithm>
#include <cmath>

namespace localemix {

EchoReference::EchoReference(int sample_rate) : resampler_(1, sample_rate, kSampleRate) {}

bool EchoReference::PushSamples(TimePoint now, std::span<const float> samples) {
  const bool is_finite =
      std::ranges::all_of(samples, [](float sample) { return std::isfinite(sample); });
  chunk_.time = now - FromSamples(static_cast<double>(filled_count_));
  while (!samples.empty()) {
    std::array<float, kSlotSamples> buffer{};
    std::span<const float> mono(buffer.data(), std::min(samples.size() / 2, buffer.size()));
    for (size_t index = 0; is_finite && index < mono.size(); ++index)
      buffer[index] = std::clamp(samples[2 * index] / 2 + samples[2 * index + 1] / 2, -1.0F, 1.0F);
    samples = samples.subspan(2 * mono.size());
    while (!mono.empty()) {
      std::span<float> unfilled = std::span(chunk_.samples).subspan(filled_count_);
      resampler_.ConvertSamples(mono, unfilled);
      filled_count_ = (kProcessingChunkSamples - unfilled.size()) % kProcessingChunkSamples;
      if (!unfilled.empty()) continue;
      queue_.TryPush(chunk_);
      chunk_.time += kProcessingChunkDuration;
    }
  }
  return is_finite;
}

}  // namespace localemix
