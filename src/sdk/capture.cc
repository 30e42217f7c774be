#include "sdk/capture.h"

#include <algorithm>
#include <cmath>

namespace localemix {

Capture::Capture(int sample_rate, MicrophoneQueue& queue)
    : queue_(queue), sample_rate_(sample_rate), timeline_(sample_rate), dc_filter_(sample_rate) {
  if (sample_rate != kSampleRate)
    resampler_delay_ = resampler_.emplace(1, sample_rate, kSampleRate).GetDelay();
}

bool Capture::PushSamples(TimePoint now, std::span<const float> samples) {
  if (samples.empty()) return true;
  const bool is_finite = std::all_of(samples.begin(), samples.end(),
                                     [](float sample) { return std::isfinite(sample); });
  const bool follows_pause = timeline_.AddBlock(now, samples.size());
  sample_count_ += std::ssize(samples);
  bounds_.AddBlock(now,
                   FromSamples(static_cast<double>(sample_count_) * kSampleRate / sample_rate_),
                   follows_pause);
  if (follows_pause) {
    stale_count_ = filled_count_ + static_cast<size_t>(ToSamples(resampler_delay_));
    dc_filter_.Reset();
  }
  while (!samples.empty()) {
    std::array<float, kSlotSamples> buffer{};
    const std::span chunk(buffer.data(), std::min(samples.size(), buffer.size()));
    if (is_finite) {
      for (size_t index = 0; index < chunk.size(); ++index)
        chunk[index] = std::clamp(samples[index], -1.0F, 1.0F);
      dc_filter_.FilterSamples(chunk);
    }
    AppendSamples(chunk);
    samples = samples.subspan(chunk.size());
  }
  return is_finite;
}

void Capture::TightenBounds(MicrophoneFrame& frame) const {
  frame.max_time_error = std::min(
      frame.max_time_error, bounds_.GetLatestOrigin() + frame.device_time - frame.capture_time);
}

void Capture::AppendSamples(std::span<const float> samples) {
  while (!samples.empty()) {
    std::span<float> unfilled = std::span(frame_.samples).subspan(filled_count_);
    if (resampler_) {
      resampler_->ConvertSamples(samples, unfilled);
    } else {
      const size_t count = std::min(samples.size(), unfilled.size());
      std::copy_n(samples.begin(), count, unfilled.begin());
      samples = samples.subspan(count);
      unfilled = unfilled.subspan(count);
    }
    filled_count_ = kFrameSamples - unfilled.size();
    if (unfilled.empty()) FinishFrame();
  }
}

void Capture::FinishFrame() {
  const size_t silenced_count = std::min(stale_count_, kFrameSamples);
  std::fill_n(frame_.samples.begin(), silenced_count, 0.0F);
  stale_count_ -= silenced_count;
  filled_count_ = 0;
  frame_.device_time = frame_count_++ * kFrameDuration - resampler_delay_;
  const std::optional<FrameStamp> stamp = timeline_.TakeFrame();
  if (!stamp) return;
  frame_.capture_time = stamp->capture_time - resampler_delay_;
  frame_.sequence = stamp->sequence;
  frame_.send_time = stamp->send_time;
  const TimePoint estimated_origin = frame_.capture_time - frame_.device_time;
  frame_.min_time_error = std::min(bounds_.GetEarliestOrigin() - estimated_origin, 0us);
  frame_.max_time_error = bounds_.GetLatestOrigin() - estimated_origin;
  queue_.TryPush(frame_);
}

}  // namespace localemix
