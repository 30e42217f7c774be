#pragma once

// Measures of the samples that a listener hears.

#include <vector>

namespace localemix {

inline constexpr double kTestToneHertz = 620;

// One channel.
struct Recording {
  std::vector<float> samples;
  int sample_rate = 0;
};

// What a recording of the test tone may do without a glitch.
enum class ToneLevel { kConstant, kVariable };

// Returns the time in seconds of each glitch: 5 ms that differ from the best-fitting test tone by
// more than -15 dB of the recording's usual level. With kConstant, that tone has the usual level,
// so that a dropout counts too. Glitches within 100 ms count once. Silence is a glitch.
std::vector<double> FindGlitches(const Recording& recording,
                                 ToneLevel level = ToneLevel::kConstant);

// The percentage of the time in which the test tone is 20 dB below its usual level.
double MeasureSilencePercent(const Recording& recording);

// The amplitude at `frequency` in each window of 5 ms. Windows start 2.5 ms apart.
std::vector<double> MeasureAmplitudes(const Recording& recording, double frequency);

}  // namespace localemix
