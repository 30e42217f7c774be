#include "benchmarks/mixing/test_signals.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>
#include <random>

namespace localemix {
namespace {

constexpr int kSeconds = 20;
constexpr double kMaxHertz = 10000;

// A decaying sinusoid. Times are in seconds.
struct Partial {
  double start = 0;
  double duration = 0;
  double attack_time = 0;
  double decay_time = INFINITY;
  double hertz = 0;
  double amplitude = 0;
  double pan = 0;  // From -1 (left) to 1.
  double phase = 0;
};

class Synthesizer {
 public:
  explicit Synthesizer(int sample_rate)
      : sample_rate_(sample_rate), samples_(2 * kSeconds * sample_rate) {}

  double DrawUniform(double low, double high) {
    return std::uniform_real_distribution(low, high)(random_);
  }

  void AddPartial(const Partial& partial) {
    for (size_t channel = 0; channel < 2; ++channel) {
      const double proximity = channel == 0 ? -partial.pan : partial.pan;
      const double start = partial.start + 3e-4 * (1 - proximity);
      const double gain = partial.amplitude * (0.6 + 0.4 * proximity);
      for (auto index = static_cast<size_t>(std::ceil(start * sample_rate_));; ++index) {
        const double time = static_cast<double>(index) / sample_rate_ - start;
        if (time > partial.duration || 2 * index >= samples_.size()) break;
        const double ramp = std::min(time, partial.duration - time) / partial.attack_time;
        samples_[2 * index + channel] += static_cast<float>(
            gain * std::min(ramp, 1.0) * std::exp(-time / partial.decay_time) *
            std::sin(2 * std::numbers::pi * (partial.hertz * time + partial.phase)));
      }
    }
  }

  void AddClick(double start, double amplitude) {
    Partial partial{.start = start,
                    .duration = 0.02,
                    .attack_time = 3e-4,
                    .decay_time = 2e-3,
                    .amplitude = amplitude / 8,
                    .pan = DrawUniform(-1, 1)};
    for (int count = 0; count < 64; ++count) {
      partial.hertz = DrawUniform(100, 0.9 * kMaxHertz);
      partial.phase = DrawUniform(0, 1);
      AddPartial(partial);
    }
  }

  // `degree` counts the notes of a pentatonic scale from 55 Hz.
  void AddNote(double start, double duration, int degree, double pan) {
    constexpr std::array kSemitones = {0, 3, 5, 7, 10};
    const int semitones = degree / 5 * 12 + kSemitones[degree % 5];
    const double hertz = 55 * std::exp2(semitones / 12.0);
    for (int harmonic = 1; harmonic <= 16 && harmonic * hertz < kMaxHertz; ++harmonic) {
      AddPartial({.start = start,
                  .duration = duration,
                  .attack_time = 5e-3,
                  .decay_time = duration / std::sqrt(harmonic),
                  .hertz = harmonic * hertz,
                  .amplitude = 0.1 / harmonic,
                  .pan = pan,
                  .phase = DrawUniform(0, 1)});
    }
  }

  std::vector<float> TakeSamples() { return std::move(samples_); }

 private:
  int sample_rate_;
  std::vector<float> samples_;
  std::mt19937 random_{1};
};

}  // namespace

std::vector<float> SynthesizeTones(int sample_rate) {
  Synthesizer synthesizer(sample_rate);
  for (int second = 0; second < kSeconds; ++second) {
    synthesizer.AddPartial({.start = 1.0 * second,
                            .duration = 1,
                            .attack_time = 0.5,
                            .hertz = 150 * std::pow(50, second / (kSeconds - 1.0)),
                            .amplitude = 0.5,
                            .pan = synthesizer.DrawUniform(-1, 1)});
  }
  return synthesizer.TakeSamples();
}

std::vector<float> SynthesizeImpulses(int sample_rate) {
  Synthesizer synthesizer(sample_rate);
  for (int index = 0; index < 8 * kSeconds; ++index)
    synthesizer.AddClick((index + synthesizer.DrawUniform(0, 0.5)) / 8, 0.3);
  return synthesizer.TakeSamples();
}

std::vector<float> SynthesizeMusic(int sample_rate) {
  Synthesizer synthesizer(sample_rate);
  for (int beat = 0; beat < 4 * kSeconds; ++beat) {
    const double start = beat / 4.0;
    const auto degree = static_cast<int>(synthesizer.DrawUniform(0, 7));
    synthesizer.AddNote(start, 0.4, degree + 15, 0.6);
    if (beat % 2 == 1) synthesizer.AddClick(start, 0.15);
    if (beat % 4 != 0) continue;
    synthesizer.AddNote(start, 1, degree, 0);
    for (const int interval : {7, 9, 11}) synthesizer.AddNote(start, 1, degree + interval, -0.6);
  }
  return synthesizer.TakeSamples();
}

}  // namespace localemix
