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

// Gives further budget to bands that are louder than their surroundings, because the noise of such
// a band leaks into its neighbours. The sum of `boosts` is at most `max_total`.
HWY_INLINE void ChooseBoosts(const FrameFormat& format, const BandEnergies& energies,
                             Ints max_total, Ints (&boosts)[kBandCount]) {
  constexpr float kMaxSlope = 1.5F;  // From one band to the next.
  constexpr float kMaxBitsPerBin = 4.0F;
  constexpr float kDynamicRange = 12.0F;
  Floats levels[kBandCount];
  Floats peak = Broadcast(-100.0F);
  for (int band = 0; band < format.band_count; ++band) {
    levels[band] = Max(energies[band][0], energies[band][1]);
    peak = Max(peak, levels[band]);
  }
  Floats baselines[kBandCount];
  Floats baseline = peak;
  for (int band = 0; band < format.band_count; ++band)
    baselines[band] = baseline = Min(baseline + kMaxSlope, Max(levels[band], peak - kDynamicRange));
  Floats budgets[kBandCount];
  Floats total = Broadcast(1.0F);
  for (int band = format.band_count - 1; band >= 0; --band) {
    baseline = Min(baseline + 2.0F, baselines[band]);
    const float weight = band < 8 ? 1.0F : band < 12 ? 0.5F : 0.25F;
    const Floats bits_per_bin =
        Clamp((levels[band] - baseline - 0.5F) * weight, 0.0F, kMaxBitsPerBin);
    total += budgets[band] =
        bits_per_bin * static_cast<float>(2 * format.GetBandSize(band) * kBitCost);
  }
  const Floats scale = Min(ToFloats(max_total) / total, 1.0F);
  for (int band = 0; band < format.band_count; ++band) boosts[band] = ToInts(budgets[band] * scale);
}

// A higher trim moves bits to the low bands. They need fewer if their channels are alike, or if the
// spectrum rises.
HWY_INLINE Ints ChooseTrim(const FrameFormat& format, const BandEnergies& energies,
                           const StereoSpectrum& spectrum) {
  constexpr int kLowBandCount = 8;
  Floats correlation{};
  for (int band = 0; band < kLowBandCount; ++band)
    correlation += spectrum.correlations[band] * (1.0F / kLowBandCount);
  const Floats stereo_saving = -ComputeLog2(Max(1 - correlation * correlation, 0.025F));
  Floats slope{};  // The least-squares fit of the energy against the band.
  const auto count = static_cast<float>(format.band_count);
  for (int band = 0; band < format.band_count; ++band)
    slope += (energies[band][0] + energies[band][1]) * (static_cast<float>(2 * band + 1) - count);
  slope *= 3 / (count * count * count - count);
  const Floats trim = 4.3F - 0.75F * stereo_saving - Clamp(9.0F * slope, -2.0F, 2.0F);
  return Clamp(ToInts(trim), 0, 10);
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
