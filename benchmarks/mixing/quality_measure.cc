#include "benchmarks/mixing/quality_measure.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <valarray>

#include "protocol/media.h"

namespace localemix {
namespace {

constexpr size_t kSpeechBandCount = 18;  // Up to 8 kHz.
constexpr size_t kEnvelopeFrames = 20;
constexpr double kMaxErrorDb = 20;
constexpr double kLoudnessExponent = 0.3;
constexpr double kMinPower = 1e-14;

// Three cascaded second-order sections, a third of an octave wide together.
class BandFilter {
 public:
  explicit BandFilter(size_t band) {
    constexpr double kSectionOctaves = 0.65;
    const double hertz = 8000 * std::exp2((static_cast<double>(band) + 1 - kSpeechBandCount) / 3);
    const double omega = 2 * std::numbers::pi * hertz / kSampleRate;
    const double alpha = std::sin(omega) * std::sinh(std::numbers::ln2 / 2 * kSectionOctaves *
                                                     omega / std::sin(omega));
    b0_ = alpha / (1 + alpha);
    a1_ = -2 * std::cos(omega) / (1 + alpha);
    a2_ = (1 - alpha) / (1 + alpha);
  }

  double FilterSample(double sample) {
    for (auto& [first, second] : states_) {
      const double output = b0_ * sample + first;
      first = second - a1_ * output;
      second = -b0_ * sample - a2_ * output;
      sample = output;
    }
    return sample;
  }

 private:
  double b0_;
  double a1_;
  double a2_;
  std::array<std::pair<double, double>, 3> states_{};
};

struct WeightedMean {
  double sum = 0;
  double weight = 0;

  void AddValue(double value, double value_weight) {
    sum += value * value_weight;
    weight += value_weight;
  }
  double GetMean() const { return sum / weight; }
};

double GetErrorDb(double ratio) { return std::min(std::abs(10 * std::log10(ratio)), kMaxErrorDb); }

double CorrelateEnvelopes(const double* first_powers, const double* second_powers) {
  std::valarray<double> first = std::sqrt(std::valarray(first_powers, kEnvelopeFrames));
  std::valarray<double> second = std::sqrt(std::valarray(second_powers, kEnvelopeFrames));
  first -= first.sum() / kEnvelopeFrames;
  second -= second.sum() / kEnvelopeFrames;
  return (first * second).sum() / std::sqrt((first * first).sum() * (second * second).sum());
}

}  // namespace

BandPowers ComputeBandPowers(std::span<const float> samples) {
  const size_t frame_count = samples.size() / 2 / kFrameSamples;
  BandPowers powers;
  for (size_t channel = 0; channel < 2; ++channel) {
    for (size_t band = 0; band < powers[channel].size(); ++band) {
      BandFilter filter(band);
      powers[channel][band].assign(frame_count, kMinPower);
      for (size_t index = 0; index < frame_count * kFrameSamples; ++index) {
        const double sample = filter.FilterSample(samples[2 * index + channel]);
        powers[channel][band][index / kFrameSamples] += sample * sample / kFrameSamples;
      }
    }
  }
  return powers;
}

double MeasureSignalToNoiseDb(const BandPowers& original, const BandPowers& error) {
  WeightedMean mean;
  for (size_t channel = 0; channel < 2; ++channel) {
    for (size_t band = 0; band < kSpeechBandCount; ++band) {
      for (size_t frame = 0; frame < error[channel][band].size(); ++frame) {
        const double power = original[channel][band][frame];
        const double ratio_db = 10 * std::log10(power / error[channel][band][frame]);
        mean.AddValue(std::max(ratio_db, -kMaxErrorDb), std::pow(power, kLoudnessExponent));
      }
    }
  }
  return mean.GetMean();
}

Quality MeasureQuality(const BandPowers& original, const BandPowers& decoded) {
  const size_t frame_count = std::min(original[0][0].size(), decoded[0][0].size());
  WeightedMean correlation;
  WeightedMean level_error;
  WeightedMean interaural_error;
  for (size_t channel = 0; channel < 2; ++channel) {
    for (size_t band = 0; band < original[channel].size(); ++band) {
      const std::vector<double>& expected = original[channel][band];
      const std::vector<double>& actual = decoded[channel][band];
      for (size_t frame = 0; frame + kEnvelopeFrames <= frame_count; ++frame) {
        const double weight = std::pow(expected[frame], kLoudnessExponent);
        const double ratio = actual[frame] / expected[frame];
        level_error.AddValue(GetErrorDb(ratio), weight);
        if (band >= kSpeechBandCount) continue;
        const double other_ratio =
            decoded[1 - channel][band][frame] / original[1 - channel][band][frame];
        interaural_error.AddValue(GetErrorDb(ratio / other_ratio), weight);
        const double value = CorrelateEnvelopes(&expected[frame], &actual[frame]);
        // Digital silence has no envelope.
        if (expected[frame] > 2 * kMinPower) correlation.AddValue(std::isnan(value) ? 0 : value, 1);
      }
    }
  }
  return {correlation.GetMean(), level_error.GetMean(), interaural_error.GetMean()};
}

}  // namespace localemix
