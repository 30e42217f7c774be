#pragma once

#include <array>
#include <span>
#include <vector>

namespace localemix {

// The power of each 20 ms frame, indexed by channel, then by third-octave band from 160 Hz to 16
// kHz.
using BandPowers = std::array<std::array<std::vector<double>, 21>, 2>;

// `samples` are interleaved stereo at 48 kHz.
BandPowers ComputeBandPowers(std::span<const float> samples);

struct Quality {
  double envelope_correlation = 0;  // Over 400 ms in each band up to 8 kHz, as in STOI.
  double level_error_db = 0;        // In all bands, weighted by loudness.
  double interaural_error_db = 0;   // Of the level difference, up to 8 kHz, with the same weights.

  // The margins are explained in journal/mix-encoder-settings.md.
  bool IsEqualTo(const Quality& reference) const {
    return envelope_correlation >= reference.envelope_correlation - 0.01 &&
           level_error_db <= reference.level_error_db + 0.5 &&
           interaural_error_db <= reference.interaural_error_db + 0.5;
  }
};

// The mean ratio of `original` to `error` in the bands up to 8 kHz, weighted by loudness. Unlike
// Quality, it notices noise that replaces a tone of the same level.
double MeasureSignalToNoiseDb(const BandPowers& original, const BandPowers& error);

Quality MeasureQuality(const BandPowers& original, const BandPowers& decoded);

}  // namespace localemix
