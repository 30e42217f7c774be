#pragma once

// Seeded microphone signals at kSampleRate. A level is the RMS in dBFS.

#include <array>
#include <string>
#include <vector>

#include "base/time.h"

namespace localemix {

using Signal = std::vector<float>;

// Each has its own speaker in the Debian package ktuberling-data.
inline constexpr std::array kSpeechLanguages = {"da", "de", "el", "en", "gl", "lt", "ru", "uk"};

// Recorded words, one after another. Aborts if the package is not installed.
Signal LoadWords(const std::string& language, Duration duration, double level_db);
// Harmonics with a vibrato of a third of a semitone.
Signal MakeSungNote(double hertz, Duration duration, double level_db);
// White noise through `order` first-order low-pass filters.
Signal MakeLowPassNoise(double cutoff_hertz, int order, Duration duration, double level_db);
// About seven keys a second. Each press and release is noise and a resonance, with a peak near
// -20 dBFS and the time constant `decay`.
Signal MakeTyping(Duration decay, Duration duration);

// Adds echoes that decay by 60 dB in `decay_time`. `level_db` is their power relative to `signal`.
Signal AddReverberation(const Signal& signal, Duration decay_time, double level_db);
// Adds `addend` from `start` on. It must fit.
Signal AddSignal(Signal signal, const Signal& addend, Duration start = {});

}  // namespace localemix
