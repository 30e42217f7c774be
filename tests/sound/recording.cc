#include "tests/sound/recording.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>
#include <span>

#include "base/result.h"

namespace localemix {
namespace {

constexpr double kWindowSeconds = 0.005;
constexpr double kMaxResidualDb = -15;
constexpr double kGlitchSeconds = 0.1;
constexpr double kMinAmplitude = 1e-3;

struct ToneFit {
  double seconds = 0;
  double amplitude = 0;
  double residual_power = 0;
};

double ComputeInnerProduct(std::span<const double> left, std::span<const double> right) {
  return std::inner_product(left.begin(), left.end(), right.begin(), 0.0);
}

// Fits a sine and a cosine to each window by least squares.
std::vector<ToneFit> FitTone(const Recording& recording, double frequency) {
  const auto size = static_cast<size_t>(kWindowSeconds * recording.sample_rate);
  LOCALEMIX_CHECK(recording.samples.size() >= size);
  std::vector<double> sine(size);
  std::vector<double> cosine(size);
  for (size_t index = 0; index < size; ++index) {
    const double angle =
        2 * std::numbers::pi * frequency * static_cast<double>(index) / recording.sample_rate;
    sine[index] = std::sin(angle);
    cosine[index] = std::cos(angle);
  }
  const double sine_energy = ComputeInnerProduct(sine, sine);
  const double cosine_energy = ComputeInnerProduct(cosine, cosine);
  const double cross_energy = ComputeInnerProduct(sine, cosine);
  const double determinant = sine_energy * cosine_energy - cross_energy * cross_energy;

  std::vector<ToneFit> fits;
  std::vector<double> window(size);
  for (size_t start = 0; start + size <= recording.samples.size(); start += size / 2) {
    std::copy_n(&recording.samples[start], size, window.begin());
    const double sine_part = ComputeInnerProduct(window, sine);
    const double cosine_part = ComputeInnerProduct(window, cosine);
    const double sine_gain = (sine_part * cosine_energy - cosine_part * cross_energy) / determinant;
    const double cosine_gain = (cosine_part * sine_energy - sine_part * cross_energy) / determinant;
    const double residual_energy =
        ComputeInnerProduct(window, window) - sine_gain * sine_part - cosine_gain * cosine_part;
    fits.push_back({static_cast<double>(start) / recording.sample_rate,
                    std::hypot(sine_gain, cosine_gain),
                    residual_energy / static_cast<double>(size)});
  }
  return fits;
}

// The upper quartile.
double FindUsualAmplitude(std::vector<ToneFit> fits) {
  std::ranges::sort(fits, {}, &ToneFit::amplitude);
  return std::max(fits[fits.size() * 3 / 4].amplitude, kMinAmplitude);
}

}  // namespace

std::vector<double> FindGlitches(const Recording& recording, ToneLevel level) {
  const std::vector<ToneFit> fits = FitTone(recording, kTestToneHertz);
  const double amplitude = FindUsualAmplitude(fits);
  const double max_power = amplitude * amplitude / 2 * std::pow(10, kMaxResidualDb / 10);
  std::vector<double> times;
  for (const ToneFit& fit : fits) {
    const double level_error = level == ToneLevel::kConstant ? fit.amplitude - amplitude : 0;
    if (fit.residual_power + level_error * level_error / 2 <= max_power) continue;
    if (times.empty() || fit.seconds > times.back() + kGlitchSeconds) times.push_back(fit.seconds);
  }
  return times;
}

double MeasureSilencePercent(const Recording& recording) {
  const std::vector<ToneFit> fits = FitTone(recording, kTestToneHertz);
  const double threshold = FindUsualAmplitude(fits) / 10;
  const auto silent_count =
      std::ranges::count_if(fits, [&](const ToneFit& fit) { return fit.amplitude < threshold; });
  return 100 * static_cast<double>(silent_count) / static_cast<double>(fits.size());
}

std::vector<double> MeasureAmplitudes(const Recording& recording, double frequency) {
  std::vector<double> amplitudes;
  for (const ToneFit& fit : FitTone(recording, frequency)) amplitudes.push_back(fit.amplitude);
  return amplitudes;
}

}  // namespace localemix
