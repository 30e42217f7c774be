#include "sdk/splice.h"

#include <algorithm>
#include <numeric>

namespace localemix {
namespace {

constexpr size_t kOverlapLength = kSlotSamples;
// A mismatch of -13 dB. The energy offset lets silence match at every lag.
constexpr float kMinSimilarity = 0.975F;
constexpr float kEnergyOffset = 1e-7F;

float ComputeDotProduct(std::span<const float> left, std::span<const float> right) {
  return std::transform_reduce(left.begin(), left.end(), right.begin(), kEnergyOffset);
}

}  // namespace

void CrossFade(std::span<const float> source, std::span<float> target) {
  const size_t length = std::min(source.size(), target.size()) / kOutputChannels;
  for (size_t index = 0; index < kOutputChannels * length; ++index) {
    const size_t remaining_length = length - index / kOutputChannels;
    const float weight = static_cast<float>(remaining_length) / static_cast<float>(length);
    target[index] += weight * (source[index] - target[index]);
  }
}

size_t SplicePitchPeriods(std::span<float> samples, size_t max_length) {
  const size_t length = samples.size() / kOutputChannels;
  if (length < 2 * kOverlapLength) return 0;
  const auto get_window = [&](size_t lag) {
    return samples.subspan(kOutputChannels * lag, kOutputChannels * kOverlapLength);
  };
  const size_t max_lag = std::min({max_length, kMaxPitchPeriod, length - kOverlapLength});
  const std::span<const float> first = get_window(0);
  const float first_energy = ComputeDotProduct(first, first);
  size_t best_lag = 0;
  float best_similarity = -1;
  for (size_t lag = max_lag; lag >= kOverlapLength; --lag) {
    const std::span<const float> window = get_window(lag);
    const float similarity =
        2 * ComputeDotProduct(first, window) / (first_energy + ComputeDotProduct(window, window));
    if (similarity <= best_similarity) continue;
    best_similarity = similarity;
    best_lag = lag;
  }
  if (best_similarity < kMinSimilarity && max_lag < kMaxPitchPeriod) return 0;
  CrossFade(first, get_window(best_lag));
  return best_lag;
}

}  // namespace localemix
