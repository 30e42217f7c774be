#include "sdk/voice_features.h"

#include <numeric>

namespace localemix {
namespace {

constexpr size_t kBlocksPerFrame = 4;
constexpr size_t kBlockSamples = kFrameSamples / kBlocksPerFrame;
constexpr double kFramesPerNoisePeriod = 75;
constexpr double kSmoothingWeight = 0.3;
constexpr double kNoiseMargin = 6.3;      // 8 dB.
constexpr double kMinThreshold = 3.2e-7;  // -65 dBFS. Anything quieter is never voice.
// A sustained frame is within 4 dB of a peak level that decays by 1 dB in each frame.
constexpr double kMinSustainedShare = 0.4;
constexpr double kPeakDecay = 0.8;
constexpr double kMaxSteadyRatio = 2;     // 3 dB.
constexpr double kMaxShareOfPeak = 0.1;   // -10 dB.
constexpr double kMinNoteToHumRatio = 4;  // 6 dB.

}  // namespace

float MeasurePower(FrameSamples frame) {
  return std::transform_reduce(frame.begin(), frame.end(), frame.begin(), 0.0F) / kFrameSamples;
}

void BandMeter::MeasureFrame(FrameSamples frame) {
  std::array<double, kBlocksPerFrame> block_powers{};
  for (size_t index = 0; index < frame.size(); ++index) {
    const double sample = filter_.FilterSample(frame[index]);
    block_powers[index / kBlockSamples] += sample * sample / kBlockSamples;
  }
  power_ = std::reduce(block_powers.begin(), block_powers.end()) / kBlocksPerFrame;
  if (!noise_power_) noise_power_.emplace(smoothed_power_ = power_);
  const double threshold = std::max(kNoiseMargin * noise_power_->GetMinimum(), kMinThreshold);
  is_active_ = std::ranges::max(block_powers) > threshold;
  has_steady_level_below_peak_ = false;
  for (const double power : block_powers) {
    std::shift_left(recent_powers_.begin(), recent_powers_.end(), 1);
    recent_powers_.back() = (std::exchange(last_block_power_, power) + power) / 2;
    const auto [lowest, highest] = std::ranges::minmax(recent_powers_);
    has_steady_level_below_peak_ |= lowest > threshold && highest < kMaxSteadyRatio * lowest &&
                                    highest < kMaxShareOfPeak * recent_peak_power_;
  }
  recent_peak_power_ = std::max(kPeakDecay * recent_peak_power_, power_);
  const bool is_sustained = is_active_ && power_ >= kMinSustainedShare * recent_peak_power_;
  sustained_frame_count_ = is_sustained ? sustained_frame_count_ + 1 : 0;
}

void BandMeter::UpdateNoiseFloor() {
  // The cap lets a short pause between words reveal the floor.
  smoothed_power_ =
      std::min(std::lerp(smoothed_power_, power_, kSmoothingWeight), kNoiseMargin / 2 * power_);
  noise_power_->AddValue(1 / kFramesPerNoisePeriod, smoothed_power_);
}

bool HumMeter::ExceedsHum(double power) {
  constexpr size_t kFrameCountPerEntry = 1s / kFrameDuration;
  recent_powers_[++frame_count_ % recent_powers_.size()] = power;
  const double held_power = std::ranges::max(recent_powers_);
  double& minimum = min_powers_[frame_count_ / kFrameCountPerEntry % min_powers_.size()];
  minimum = frame_count_ % kFrameCountPerEntry == 0 ? held_power : std::min(minimum, held_power);
  return power > kMinNoteToHumRatio * std::ranges::min(min_powers_);
}

double PeriodicityMeter::MeasureFrame(FrameSamples frame) {
  const std::span current = std::span(history_).last<kFrameSize>();
  std::ranges::copy(current, history_.begin());
  std::ranges::fill(current, 0);
  for (size_t index = 0; index < frame.size(); ++index)
    current[index / kDecimation] += filter_.FilterSample(frame[index]);

  const auto correlate = [](const double* left, const double* right) {
    return std::transform_reduce(left, left + kFrameSize, right, 0.0);
  };
  const double energy = correlate(current.data(), current.data()) + kMinThreshold;
  double periodicity = 0;
  // Every pitch from 60 Hz has a multiple of its period among these lags. The resonance of a
  // keystroke has decayed by the shortest one.
  for (size_t lag = kFrameSize / 4; lag <= kFrameSize * 5 / 6; ++lag) {
    const double* earlier = current.data() - lag;
    periodicity = std::max(periodicity, 2 * correlate(current.data(), earlier) /
                                            (energy + correlate(earlier, earlier)));
  }
  return periodicity;
}

}  // namespace localemix
