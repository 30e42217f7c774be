#include "sdk/voice_detector.h"

#include <cmath>
#include <numbers>

#include "sdk/sample_time.h"

namespace localemix {
namespace {

constexpr size_t kBlocksPerFrame = 4;
constexpr size_t kBlockSamples = kFrameSamples / kBlocksPerFrame;
constexpr Duration kHangover = 300ms;
constexpr double kNoisePeriod = ToSamples(1500ms);
constexpr double kNoiseMargin = 6.3;      // 8 dB.
constexpr double kMinThreshold = 3.2e-7;  // -65 dBFS. Anything quieter is never voice.
constexpr double kMaxThreshold = 1e-3;    // -30 dBFS. A sustained note never becomes noise.

}  // namespace

bool VoiceDetector::DetectVoice(std::span<const float, kFrameSamples> frame) {
  const bool is_voiced = voiced_band_.DetectActivity(frame);
  const bool is_unvoiced = unvoiced_band_.DetectActivity(frame);
  remaining_hangover_ = is_voiced || is_unvoiced
                            ? kHangover
                            : std::max<Duration>(remaining_hangover_ - kFrameDuration, 0us);
  return remaining_hangover_ > 0us;
}

VoiceDetector::Band::Band(float cutoff_hz)
    : feedback_(1 / (1 + 2 * std::numbers::pi_v<float> * cutoff_hz / kSampleRate)) {}

bool VoiceDetector::Band::DetectActivity(std::span<const float> frame) {
  double mean_power = 0;
  double peak_power = 0;
  for (size_t block = 0; block < kBlocksPerFrame; ++block) {
    const double power = MeasurePower(frame.subspan(block * kBlockSamples, kBlockSamples));
    mean_power += power / kBlocksPerFrame;
    peak_power = std::max(peak_power, power);
  }
  noise_power_.AddValue(kFrameSamples / kNoisePeriod, mean_power);
  return peak_power >
         std::clamp(kNoiseMargin * noise_power_.GetMinimum(), kMinThreshold, kMaxThreshold);
}

double VoiceDetector::Band::MeasurePower(std::span<const float> block) {
  // Keeps the filter out of slow subnormal arithmetic during digital silence.
  constexpr float kBias = 1e-15F;
  double energy = 0;
  for (const float sample : block) {
    last_output_ = feedback_ * (last_output_ + sample - last_input_) + kBias;
    last_input_ = sample;
    energy += last_output_ * last_output_;
  }
  return energy / kBlockSamples;
}

}  // namespace localemix
