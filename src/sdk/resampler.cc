#include "sdk/resampler.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>
#include <numeric>

#include "base/result.h"

namespace localemix {
namespace {

constexpr size_t kPhaseCount = 64;   // Positions between two phases are interpolated linearly.
constexpr size_t kLaneCount = 8;     // Independent sums, which the compiler vectorizes.
constexpr double kKernelWidth = 32;  // In frames of the lower of the two rates.
constexpr double kCutoff = 0.9;      // Relative to that rate's Nyquist frequency.
constexpr double kKaiserBeta = 7;    // About 70 dB of stop-band attenuation.

size_t ChooseTapCount(double step) {
  return kLaneCount *
         static_cast<size_t>(std::ceil(kKernelWidth * std::max(step, 1.0) / kLaneCount));
}

std::vector<float> MakeKernels(size_t tap_count, double step) {
  const double cutoff = kCutoff / std::max(step, 1.0);
  const double half_width = static_cast<double>(tap_count) / 2;
  const double scale = cutoff / std::cyl_bessel_i(0, kKaiserBeta);
  std::vector<float> kernels;
  for (size_t phase = 0; phase <= kPhaseCount; ++phase) {
    for (size_t tap = 0; tap < tap_count; ++tap) {
      const double distance =
          static_cast<double>(tap + 1) - half_width - static_cast<double>(phase) / kPhaseCount;
      const double angle = std::numbers::pi * cutoff * distance;
      const double sinc = angle == 0 ? 1 : std::sin(angle) / angle;
      const double window =
          std::cyl_bessel_i(0, kKaiserBeta * std::sqrt(1 - std::pow(distance / half_width, 2)));
      kernels.push_back(static_cast<float>(scale * sinc * window));
    }
  }
  return kernels;
}

float ComputeDotProduct(const float* samples, const float* kernel, size_t tap_count) {
  std::array<float, kLaneCount> sums{};
  for (size_t tap = 0; tap < tap_count; tap += kLaneCount) {
    for (size_t lane = 0; lane < kLaneCount; ++lane)
      sums[lane] += samples[tap + lane] * kernel[tap + lane];
  }
  return std::reduce(sums.begin(), sums.end());
}

}  // namespace

Resampler::Resampler(size_t channel_count, double nominal_step)
    : tap_count_(ChooseTapCount(nominal_step)),
      kernels_(MakeKernels(tap_count_, nominal_step)),
      channels_(channel_count, std::vector<float>(tap_count_ + kMaxInputFrames)),
      frame_count_(tap_count_ - 1) {}

void Resampler::AppendInput(std::span<const float> input) {
  const auto consumed_count = static_cast<size_t>(offset_);
  const size_t kept_count = frame_count_ - consumed_count;
  const size_t new_count = input.size() / channels_.size();
  for (size_t channel = 0; channel < channels_.size(); ++channel) {
    float* const samples = channels_[channel].data();
    LOCALEMIX_CHECK(kept_count + new_count <= channels_[channel].size());
    std::shift_left(samples, samples + frame_count_, static_cast<ptrdiff_t>(consumed_count));
    for (size_t frame = 0; frame < new_count; ++frame) {
      samples[kept_count + frame] = input[frame * channels_.size() + channel];
    }
  }
  frame_count_ = kept_count + new_count;
  offset_ -= static_cast<double>(consumed_count);
}

std::span<float> Resampler::ProduceOutput(double step, std::span<float> output) {
  for (; !output.empty(); output = output.subspan(channels_.size()), offset_ += step) {
    const auto first_frame = static_cast<size_t>(offset_);
    if (first_frame + tap_count_ > frame_count_) break;
    const double phase = (offset_ - static_cast<double>(first_frame)) * kPhaseCount;
    const auto phase_index = static_cast<size_t>(phase);
    const auto weight = static_cast<float>(phase - static_cast<double>(phase_index));
    const float* const kernel = &kernels_[phase_index * tap_count_];
    for (size_t channel = 0; channel < channels_.size(); ++channel) {
      const float* const samples = &channels_[channel][first_frame];
      output[channel] = (1 - weight) * ComputeDotProduct(samples, kernel, tap_count_) +
                        weight * ComputeDotProduct(samples, kernel + tap_count_, tap_count_);
    }
  }
  return output;
}

size_t Resampler::CountMissingFrames(double step, size_t output_frame_count) const {
  const double last_offset = offset_ + step * static_cast<double>(output_frame_count - 1);
  return std::max(static_cast<size_t>(last_offset) + tap_count_, frame_count_) - frame_count_;
}

double Resampler::GetLag() const {
  return static_cast<double>(frame_count_ + 1) - offset_ - static_cast<double>(tap_count_) / 2;
}

}  // namespace localemix
