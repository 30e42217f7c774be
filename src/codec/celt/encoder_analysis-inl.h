// The choices that the format leaves to an encoder. journal/batch-encoder.md has their effects.

#if defined(LOCALEMIX_CODEC_CELT_ENCODER_ANALYSIS_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef LOCALEMIX_CODEC_CELT_ENCODER_ANALYSIS_INL_H_
#undef LOCALEMIX_CODEC_CELT_ENCODER_ANALYSIS_INL_H_
#else
#define LOCALEMIX_CODEC_CELT_ENCODER_ANALYSIS_INL_H_
#endif

#include "codec/celt/encoder_transform-inl.h"
#include "codec/celt/energy_encoder-inl.h"

HWY_BEFORE_NAMESPACE();
namespace localemix::celt::HWY_NAMESPACE {

// For positive, normal `values`. The error is below 1e-4.
HWY_INLINE Floats ComputeLog2(Floats values) {
  const Ints exponent = (Ints(values) - __builtin_bit_cast(int32_t, 0.70710678F)) >> 23;
  const auto mantissa = Floats(Ints(values) - exponent * (1 << 23));
  const Floats ratio = (mantissa - 1) / (mantissa + 1);
  return ToFloats(exponent) + ratio * (2.8853901F + 0.9617967F * ratio * ratio);
}

// Fills `energies`, and returns the lanes that are silent. A silent channel has no direction to
// preserve, so its correlation in `spectrum` becomes 1.
HWY_INLINE Mask ComputeEnergies(const FrameFormat& format, StereoSpectrum& spectrum,
                                BandEnergies& energies) {
  constexpr float kMinEnergy = -14;  // About 120 dB below full scale.
  Mask is_silent = Broadcast(-1);
  for (int band = 0; band < format.band_count; ++band) {
    for (int channel = 0; channel < 2; ++channel) {
      const Floats energy = ComputeLog2(spectrum.norms[band][channel]) - kMeanEnergies[band];
      energies[band][channel] = Max(energy, kMinEnergy);
      spectrum.correlations[band] = energy < kMinEnergy ? 1 : spectrum.correlations[band];
      is_silent &= energy < kMinEnergy;
    }
  }
  return is_silent;
}

// Fills `prominences` with the energy by which each band exceeds its surroundings.
HWY_INLINE void ComputeProminences(int band_count, const BandEnergies& energies,
                                   Floats (&prominences)[kBandCount]) {
  // The baseline is the highest curve below the levels that has at most these slopes for each band.
  constexpr float kMaxRise = 1.5;
  constexpr float kMaxFall = 2;
  constexpr float kDynamicRange = 12;
  Floats levels[kBandCount];
  Floats peak = energies[0][0];
  for (int band = 0; band < band_count; ++band) {
    levels[band] = Max(energies[band][0], energies[band][1]);
    peak = Max(peak, levels[band]);
  }
  Floats baselines[kBandCount];
  Floats baseline = peak;
  for (int band = 0; band < band_count; ++band)
    baselines[band] = baseline = Min(baseline + kMaxRise, Max(levels[band], peak - kDynamicRange));
  for (int band = band_count - 1; band >= 0; --band) {
    baseline = Min(baseline + kMaxFall, baselines[band]);
    // A band between two loud neighbours is no peak.
    const Floats neighbour =
        Min(levels[std::abs(band - 1)], levels[band + 1 < band_count ? band + 1 : band - 1]);
    prominences[band] = levels[band] - Max(baseline, neighbour - 1);
  }
}

// Gives further budget to prominent bands, whose noise would leak into their quiet neighbours. The
// sum of `boosts` is at most `max_total`.
HWY_INLINE void ChooseBoosts(const FrameFormat& format, const BandEnergies& energies,
                             Ints max_total, Ints (&boosts)[kBandCount]) {
  constexpr float kMinProminence = 0.5;
  constexpr float kMaxBitsPerBin = 4;
  Floats prominences[kBandCount];
  ComputeProminences(format.band_count, energies, prominences);
  Floats budgets[kBandCount];
  Floats total = Broadcast(1.0F);
  for (int band = 0; band < format.band_count; ++band) {
    // A tone fills few bins, so a wide band needs fewer bits for each.
    const int width = GetBandWidth(band);
    const float weight = width == 1 ? 1.25F : width == 2 ? 0.75F : 0.25F;
    const Floats bits = Clamp((prominences[band] - kMinProminence) * weight, 0.0F, kMaxBitsPerBin);
    total += budgets[band] = bits * static_cast<float>(2 * format.GetBandSize(band) * kBitCost);
  }
  const Floats scale = Min(ToFloats(max_total) / total, 1.0F);
  for (int band = 0; band < format.band_count; ++band) boosts[band] = ToInts(budgets[band] * scale);
}

// A higher trim moves bits to the low bands, which suits a falling spectrum.
HWY_INLINE Ints ChooseTrim(const FrameFormat& format, const BandEnergies& energies) {
  constexpr float kFlatTrims[] = {5, 5.4, 5.8};  // By size_shift - 1. The result is rounded down.
  constexpr float kTrimPerSlope = 9;
  Floats slope{};  // The least-squares fit of the energy against the band.
  const auto count = static_cast<float>(format.band_count);
  for (int band = 0; band < format.band_count; ++band)
    slope += (energies[band][0] + energies[band][1]) * (static_cast<float>(2 * band + 1) - count);
  slope *= 3 / (count * count * count - count);
  return ToInts(kFlatTrims[format.size_shift - 1] - Clamp(kTrimPerSlope * slope, -2.0F, 2.0F));
}

// From this band on, the channels share one shape and differ only in energy. It is never below 1.6
// kHz, up to which the ears compare phase.
HWY_INLINE Ints ChooseIntensityBand(const FrameFormat& format, Ints byte_counts) {
  constexpr int kOverheadBytes = 12;
  const Ints bytes_per_20_ms = (byte_counts - kOverheadBytes) << (3 - format.size_shift);
  return Max((bytes_per_20_ms >> 4) + 6, 8);
}

}  // namespace localemix::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
