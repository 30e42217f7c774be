#pragma once

#include <array>
#include <memory>
#include <span>

#include "base/time.h"

struct SpeexResamplerState_;  // NOLINT(readability-identifier-naming): declared by speexdsp.

namespace localemix {

// A streaming resampler on speexdsp. Samples are interleaved, and a frame holds one sample of each
// channel. Only the constructor allocates.
class Resampler {
 public:
  Resampler(size_t channel_count, int input_rate, int output_rate);

  // Consumes `speed` input frames for each output frame. Only for a resampler between equal rates,
  // and a `speed` within 1% of 1, which keeps the filter's size. The first call allocates.
  void SetSpeed(double speed);

  // Converts until `input` is exhausted or `output` is full. Removes the used prefix from both.
  void ConvertSamples(std::span<const float>& input, std::span<float>& output);

  // Fills `output`. Calls `fill_input(std::span<float>)` for about as much input as that needs.
  template <typename Function>
  void PullSamples(std::span<float> output, const Function& fill_input) {
    while (!output.empty()) {
      if (unused_input_size_ == 0) {
        unused_input_size_ = EstimateInputSize(output.size());
        fill_input(std::span(pulled_input_).last(unused_input_size_));
      }
      std::span<const float> input = std::span(pulled_input_).last(unused_input_size_);
      ConvertSamples(input, output);
      unused_input_size_ = input.size();
    }
  }

  // Replaces all input so far by silence.
  void DiscardSignal();
  // The group delay of the filter.
  Duration GetDelay() const;

 private:
  size_t EstimateInputSize(size_t output_size) const;

  std::unique_ptr<SpeexResamplerState_, void (*)(SpeexResamplerState_*)> state_;
  size_t channel_count_;
  int input_rate_;
  double step_;  // Input frames for each output frame.
  std::array<float, 240> pulled_input_{};
  size_t unused_input_size_ = 0;  // At the end of `pulled_input_`.
};

}  // namespace localemix
