#include "tests/sound/sound_sources.h"

#include <filesystem>
#include <set>
#include <sndfile.hh>

#include "base/result.h"
#include "sdk/resampler.h"
#include "sdk/sample_time.h"
#include "tests/sdk/test_signals.h"

namespace localemix {
namespace {

size_t CountSamples(Duration duration) { return static_cast<size_t>(ToSamples(duration)); }

Signal ScaleToLevel(Signal signal, double level_db) {
  const auto gain = static_cast<float>(std::pow(10, level_db / 20) / MeasureRms(signal));
  for (float& sample : signal) sample *= gain;
  return signal;
}

void AppendRecording(SndfileHandle& file, Signal& signal) {
  const size_t sample_count = file.frames() * kSampleRate / file.samplerate();
  signal.resize(signal.size() + sample_count);
  std::vector<float> channels(file.channels());
  Resampler(1, file.samplerate(), kSampleRate)
      .PullSamples(std::span(signal).last(sample_count), [&](std::span<float> input) {
        for (float& sample : input) sample = file.readf(channels.data(), 1) == 1 ? channels[0] : 0;
      });
}

}  // namespace

Signal LoadWords(const std::string& language, Duration duration, double level_db) {
  const std::filesystem::directory_iterator directory("/usr/share/ktuberling/sounds/" + language);
  Signal signal;
  for (const auto& path : std::set<std::filesystem::path>(begin(directory), end(directory))) {
    if (signal.size() >= CountSamples(duration)) break;
    if (SndfileHandle file(path.c_str()); file.error() == 0) AppendRecording(file, signal);
  }
  LOCALEMIX_CHECK(signal.size() >= CountSamples(duration));
  signal.resize(CountSamples(duration));
  return ScaleToLevel(std::move(signal), level_db);
}

Signal MakeSungNote(double hertz, Duration duration, double level_db) {
  Signal signal(CountSamples(duration));
  double warped_seconds = 0;
  for (size_t index = 0; index < signal.size(); ++index) {
    const double vibrato = 0.04 * SampleTone(5.5, static_cast<double>(index) / kSampleRate);
    warped_seconds += (1 + vibrato) / kSampleRate;
    for (const float harmonic : {1.0F, 2.0F, 3.0F, 4.0F})
      signal[index] += SampleTone(harmonic * hertz, warped_seconds) / harmonic;
  }
  return ScaleToLevel(std::move(signal), level_db);
}

Signal MakeLowPassNoise(double cutoff_hertz, int order, Duration duration, double level_db) {
  Random random(1);
  const double weight = 1 - std::exp(-2 * std::numbers::pi * cutoff_hertz / kSampleRate);
  std::vector<double> states(order);
  Signal signal(CountSamples(duration));
  for (float& sample : signal) {
    double value = random.DrawFraction() - 0.5;
    for (double& state : states) value = state += weight * (value - state);
    sample = static_cast<float>(value);
  }
  return ScaleToLevel(std::move(signal), level_db);
}

Signal MakeTyping(Duration decay, Duration duration) {
  Random random(2);
  Signal signal(CountSamples(duration));
  const auto add_click = [&](Duration time, double amplitude) {
    const double hertz = 200 * std::pow(15, random.DrawFraction());
    const size_t start = CountSamples(time);
    const size_t end = std::min(CountSamples(time + 8 * decay), signal.size());
    for (size_t index = start; index < end; ++index) {
      const auto age = static_cast<double>(index - start);
      const double value = random.DrawFraction() - 0.5 + SampleTone(hertz, age / kSampleRate);
      signal[index] += static_cast<float>(amplitude * std::exp(-age / ToSamples(decay)) * value);
    }
  };
  for (Duration time{}; time < duration;
       time += FromMilliseconds(80 + 130 * random.DrawFraction())) {
    const double amplitude = 0.05 + 0.1 * random.DrawFraction();
    add_click(time, amplitude);
    add_click(time + FromMilliseconds(50 + 50 * random.DrawFraction()), amplitude / 3);
  }
  return signal;
}

Signal AddReverberation(const Signal& signal, Duration decay_time, double level_db) {
  Random random(3);
  Signal echoes(signal.size());
  for (int count = 0; count < 100; ++count) {
    const double fraction = 0.01 + 0.7 * random.DrawFraction();
    const auto delay = static_cast<size_t>(fraction * ToSamples(decay_time));
    const auto gain =
        static_cast<float>(std::copysign(std::pow(1e-3, fraction), random.DrawFraction() - 0.5));
    for (size_t index = delay; index < signal.size(); ++index)
      echoes[index] += gain * signal[index - delay];
  }
  return AddSignal(signal,
                   ScaleToLevel(std::move(echoes), level_db + 20 * std::log10(MeasureRms(signal))));
}

Signal AddSignal(Signal signal, const Signal& addend, Duration start) {
  size_t index = CountSamples(start);
  for (const float sample : addend) signal.at(index++) += sample;
  return signal;
}

}  // namespace localemix
