#include "sdk/resampler.h"

#include <speex/speex_resampler.h>

#include <algorithm>
#include <cmath>

#include "base/result.h"

namespace localemix {
namespace {

// speexdsp reduces a ratio, and rounds its phase to the new denominator. A prime one never changes.
constexpr uint32_t kSpeedDenominator = 32749;

}  // namespace

Resampler::Resampler(size_t channel_count, int input_rate, int output_rate)
    : state_(speex_resampler_init(channel_count, input_rate, output_rate,
                                  SPEEX_RESAMPLER_QUALITY_VOIP, nullptr),
             speex_resampler_destroy),
      channel_count_(channel_count),
      input_rate_(input_rate),
      step_(static_cast<double>(input_rate) / output_rate) {
  LOCALEMIX_CHECK(state_ != nullptr);
}

void Resampler::SetSpeed(double speed) {
  // An even numerator cannot equal the denominator.
  const auto numerator = static_cast<uint32_t>(2 * std::lround(speed * kSpeedDenominator / 2));
  LOCALEMIX_CHECK(speex_resampler_set_rate_frac(state_.get(), numerator, kSpeedDenominator,
                                                input_rate_, input_rate_) == RESAMPLER_ERR_SUCCESS);
  step_ = speed;
}

void Resampler::ConvertSamples(std::span<const float>& input, std::span<float>& output) {
  auto input_count = static_cast<spx_uint32_t>(input.size() / channel_count_);
  auto output_count = static_cast<spx_uint32_t>(output.size() / channel_count_);
  speex_resampler_process_interleaved_float(state_.get(), input.data(), &input_count, output.data(),
                                            &output_count);
  input = input.subspan(input_count * channel_count_);
  output = output.subspan(output_count * channel_count_);
}

void Resampler::DiscardSignal() {
  // speex_resampler_reset_mem of speexdsp 1.2 misses the history of the second channel.
  unused_input_size_ = 0;
  const size_t history_size = 2 * channel_count_ * speex_resampler_get_input_latency(state_.get());
  decltype(pulled_input_) discarded;
  for (size_t size = 0; size < history_size + pulled_input_.size();) {
    PullSamples(discarded, [&](std::span<float> input) {
      std::ranges::fill(input, 0.0F);
      size += input.size();
    });
  }
}

Duration Resampler::GetDelay() const {
  return Duration(1s) * speex_resampler_get_input_latency(state_.get()) / input_rate_;
}

size_t Resampler::EstimateInputSize(size_t output_size) const {
  const size_t frame_count =
      static_cast<size_t>(step_ * static_cast<double>(output_size)) / channel_count_;
  return channel_count_ * std::clamp<size_t>(frame_count, 1, pulled_input_.size() / channel_count_);
}

}  // namespace localemix
