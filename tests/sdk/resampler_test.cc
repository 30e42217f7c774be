#include "sdk/resampler.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include "tests/sdk/test_signals.h"

namespace localemix {
namespace {

// Returns the error of a resampled tone in dB, against the ideal tone times `expected_gain`.
double MeasureError(int input_rate, int output_rate, double frequency, float expected_gain) {
  Resampler resampler(1, input_rate, output_rate);
  const double delay = std::round(ToSeconds(resampler.GetDelay()) * input_rate) / input_rate;
  std::vector<float> output(4000);
  size_t input_index = 0;
  resampler.PullSamples(output, [&](std::span<float> input) {
    for (float& sample : input)
      sample = SampleTone(frequency, static_cast<double>(input_index++) / input_rate);
  });
  for (size_t index = 0; index < output.size(); ++index) {
    output[index] -=
        expected_gain * SampleTone(frequency, static_cast<double>(index) / output_rate - delay);
  }
  return 20 *
         std::log10(MeasureRms(std::span(output).subspan(400)) * std::sqrt(2) / kToneAmplitude);
}

TEST(ResamplerTest, PreservesPassBand) {
  for (const int rate : {8000, 16000, 22050, 44100, 47990, 48000, 96000, 192000}) {
    for (const double frequency : {100.0, 1000.0, 0.37 * std::min(rate, 48000)}) {
      EXPECT_LT(MeasureError(rate, 48000, frequency, 1), -60) << rate << " " << frequency;
      EXPECT_LT(MeasureError(48000, rate, frequency, 1), -60) << rate << " " << frequency;
    }
  }
}

TEST(ResamplerTest, ChangesSpeedWithoutPhaseStep) {
  constexpr double kFrequency = 6000;
  Resampler resampler(1, 48000, 48000);
  std::vector<float> output(12000);
  double input_index = 0;
  for (size_t block = 0; block < output.size() / 100; ++block) {
    resampler.SetSpeed(0.994 + 0.001 * static_cast<double>(block % 13));
    resampler.PullSamples(std::span(output).subspan(100 * block, 100), [&](std::span<float> input) {
      for (float& sample : input) sample = SampleTone(kFrequency, input_index++ / 48000);
    });
  }
  const double factor = 2 * std::cos(2 * std::numbers::pi * kFrequency / 48000);
  for (size_t index = 100; index < output.size(); ++index)
    ASSERT_NEAR(output[index], factor * output[index - 1] - output[index - 2], 0.005) << index;
}

// RealTimeSafetyDeathTest cannot intercept the allocations of a shared library.
TEST(ResamplerTest, ChangesSpeedWithoutAllocation) {
  Resampler resampler(2, 48000, 48000);
  resampler.SetSpeed(1);
  const size_t allocated_size = mallinfo2().uordblks;
  for (int step = -10; step <= 10; ++step) resampler.SetSpeed(1 + 0.001 * step);
  EXPECT_EQ(mallinfo2().uordblks, allocated_size);
}

TEST(ResamplerTest, SuppressesAliases) {
  for (const double frequency : {8500.0, 12000.0, 20000.0}) {
    EXPECT_LT(MeasureError(48000, 16000, frequency, 0), -65) << frequency;
  }
}

}  // namespace
}  // namespace localemix
