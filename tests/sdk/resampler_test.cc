#include "sdk/resampler.h"

#include <gtest/gtest.h>

#include "tests/sdk/test_signals.h"

namespace localemix {
namespace {

// Returns the error of a resampled tone in dB, against the ideal tone times `expected_gain`.
double MeasureError(double input_rate, double output_rate, double frequency, float expected_gain) {
  const double step = input_rate / output_rate;
  Resampler resampler(1, step);
  const double delay = resampler.GetLag() / input_rate;
  std::vector<float> output(4000);
  std::span<float> remainder = output;
  for (size_t index = 0; !remainder.empty(); index += 101) {
    resampler.AppendInput(MakeTone(frequency, input_rate, index, 101));
    remainder = resampler.ProduceOutput(step, remainder);
  }
  for (size_t index = 0; index < output.size(); ++index) {
    output[index] -=
        expected_gain * SampleTone(frequency, static_cast<double>(index) / output_rate - delay);
  }
  return 20 *
         std::log10(MeasureRms(std::span(output).subspan(200)) * std::sqrt(2) / kToneAmplitude);
}

TEST(ResamplerTest, PreservesPassBand) {
  for (const double rate : {16000.0, 22050.0, 44100.0, 48000.0, 47990.4}) {
    for (const double frequency : {100.0, 1000.0, 0.37 * rate}) {
      EXPECT_LT(MeasureError(rate, 48000, frequency, 1), -60) << rate << " " << frequency;
      EXPECT_LT(MeasureError(48000, rate, frequency, 1), -60) << rate << " " << frequency;
    }
  }
}

TEST(ResamplerTest, SuppressesAliases) {
  for (const double frequency : {8500.0, 12000.0, 20000.0}) {
    EXPECT_LT(MeasureError(48000, 16000, frequency, 0), -65) << frequency;
  }
}

}  // namespace
}  // namespace localemix
