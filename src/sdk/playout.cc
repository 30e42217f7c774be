#include "sdk/playout.h"

#include <algorithm>
#include <cmath>

#include "sdk/playout_timeline.h"

namespace localemix {

Playout::Playout(int sample_rate) : clock_(DeviceKind::kOutput, sample_rate) {
  time_scaler_.SetSpeed(1);
  if (sample_rate != kSampleRate)
    rate_converter_.emplace(kOutputChannels, kSampleRate, sample_rate);
}

void Playout::PullSamples(TimePoint now, std::span<float> output) {
  if (output.empty()) return;
  StartBlock(now, output.size() / kOutputChannels);
  ConvertSamples(output);
  for (float& sample : output) sample = std::clamp(sample, -1.0F, 1.0F);
}

void Playout::AddMonoSamples(TimePoint now, float start_gain, float end_gain,
                             std::span<float> output) {
  if (output.empty()) return;
  StartBlock(now, output.size());
  const float gain_step = (end_gain - start_gain) / static_cast<float>(output.size());
  std::array<float, kOutputChannels * kSlotSamples> buffer;
  for (size_t start = 0; start < output.size(); start += kSlotSamples) {
    const size_t length = std::min(kSlotSamples, output.size() - start);
    ConvertSamples(std::span(buffer).first(kOutputChannels * length));
    for (size_t index = 0; index < length; ++index) {
      const float gain = start_gain + gain_step * static_cast<float>(start + index);
      output[start + index] += gain * buffer[kOutputChannels * index];
    }
  }
}

void Playout::StartBlock(TimePoint now, size_t frame_count) {
  const DeviceClock::Block block = clock_.PlaceBlock(now - kPlayoutMargin, frame_count);
  if (block.follows_pause) DiscardSignal();
  position_ = static_cast<double>(ToSampleIndex(clock_.GetBlockEnd())) - block.length;
  position_step_ = block.rate;
}

void Playout::ConvertSamples(std::span<float> output) {
  if (rate_converter_) {
    rate_converter_->PullSamples(output, [&](std::span<float> input) { ProduceSamples(input); });
  } else {
    ProduceSamples(output);
  }
}

void Playout::ProduceSamples(std::span<float> output) {
  while (!output.empty()) {
    const size_t length = std::min(output.size() / kOutputChannels, kSlotSamples);
    renderer_.SetPosition(std::llround(position_));
    time_scaler_.SetSpeed(renderer_.GetSpeed());
    time_scaler_.PullSamples(output.first(kOutputChannels * length),
                             [&](std::span<float> input) { renderer_.RenderSamples(input); });
    position_ += position_step_ * static_cast<double>(length);
    output = output.subspan(kOutputChannels * length);
  }
}

void Playout::DiscardSignal() {
  renderer_.DiscardSignal();
  time_scaler_.DiscardSignal();
  if (rate_converter_) rate_converter_->DiscardSignal();
}

}  // namespace localemix
