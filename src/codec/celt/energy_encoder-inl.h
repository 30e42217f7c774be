// Quantizes and codes the band energies (RFC 6716, section 4.3.2). One unit of energy is 6 dB.

#if defined(LOCALEMIX_CODEC_CELT_ENERGY_ENCODER_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef LOCALEMIX_CODEC_CELT_ENERGY_ENCODER_INL_H_
#undef LOCALEMIX_CODEC_CELT_ENERGY_ENCODER_INL_H_
#else
#define LOCALEMIX_CODEC_CELT_ENERGY_ENCODER_INL_H_
#endif

#include "codec/celt/allocation-inl.h"
#include "codec/celt/range_encoder-inl.h"

HWY_BEFORE_NAMESPACE();
namespace localemix::celt::HWY_NAMESPACE {

using BandEnergies = Floats[kBandCount][2];

// The bits that the energies and boosts leave. They pay for all flags before the shapes, so the
// format's variants for an exhausted packet are never needed.
inline constexpr int kReservedBits = 32;

class EnergyEncoder {
 public:
  // `decoded` holds the energies of the previous packet, and receives those of this one.
  HWY_INLINE EnergyEncoder(const FrameFormat& format, const BandEnergies& energies,
                           BandEnergies& decoded, RangeEncoder& coder)
      : format_(format), energies_(energies), decoded_(decoded), coder_(coder) {}

  // Lanes of `is_intra` do not depend on the previous packet.
  HWY_NOINLINE void EncodeCoarse(Mask is_intra) {
    const int model = format_.size_shift - 1;
    const LaplaceModel& intra = kIntraModels[model];
    const LaplaceModel& inter = kInterModels[model];
    const Floats alpha = is_intra ? 0 : Broadcast(kInterAlphas[model]);
    const Floats retention = is_intra ? 1 - kIntraBeta : Broadcast(1 - kInterBetas[model]);
    coder_.EncodeFlag(Broadcast(-1), is_intra, Broadcast(3));
    Floats trends[2] = {};
    for (int band = 0; band < format_.band_count; ++band) {
      const Ints zero_frequency = is_intra ? Broadcast(intra.zero_probabilities[band] << 7)
                                           : Broadcast(inter.zero_probabilities[band] << 7);
      const Ints decay =
          is_intra ? Broadcast(intra.decays[band] << 6) : Broadcast(inter.decays[band] << 6);
      // A residual costs at most 15 bits, and a residual of 0 about 2.
      const Ints spare_bits =
          coder_.CountRemainingBits() - kReservedBits - 4 * (format_.band_count - band);
      // The branch keeps the prediction independent of the range coder, so the two overlap.
      Ints limit = Broadcast(kMaxResidual);
      if (IsAnyTrue(spare_bits < 30)) [[unlikely]]
        limit = spare_bits < 30 ? (spare_bits >= 8) & 1 : limit;
      for (int channel = 0; channel < 2; ++channel) {
        Floats& decoded = decoded_[band][channel];
        const Floats prediction = alpha * Max(decoded, -9.0F) + trends[channel];
        const Ints rounded = ToInts(energies_[band][channel] - prediction + 256.5F) - 256;
        const Ints residual = Clamp(rounded, -limit, limit);
        EncodeLaplace(residual, zero_frequency, decay);
        decoded = prediction + ToFloats(residual);
        trends[channel] += retention * ToFloats(residual);
      }
    }
  }

  HWY_NOINLINE void EncodeFine(const Allocation& allocation) {
    for (int band = 0; band < format_.band_count; ++band) {
      const Ints bit_count = allocation.fine_bits[band];
      coder_.WriteRawBits(RefineBand(band, Ints{}, bit_count), 2 * bit_count);
    }
  }

  // Spends the bits that the shapes have left.
  HWY_NOINLINE void EncodeFinalBits(const Allocation& allocation) {
    constexpr int kBandsPerWrite = 12;
    for (const int low_priority : {0, -1}) {
      for (int first = 0; first < format_.band_count; first += kBandsPerWrite) {
        const Ints available = coder_.CountRemainingBits();
        if (!IsAnyTrue(available >= 2)) return;
        Ints bits{};
        Ints bit_count{};
        for (int band = first; band < std::min(first + kBandsPerWrite, format_.band_count);
             ++band) {
          const Mask is_refined = (bit_count + 2 <= available) &
                                  (allocation.fine_bits[band] < kMaxFineBits) &
                                  (allocation.has_low_priority[band] == low_priority);
          bits |= RefineBand(band, allocation.fine_bits[band], is_refined & 1) << bit_count;
          bit_count += is_refined & 2;
        }
        coder_.WriteRawBits(bits, bit_count);
      }
    }
  }

 private:
  // Every model can represent this magnitude.
  static constexpr int kMaxResidual = 16;

  // Values are ordered 0, -1, 1, -2, 2 and so on. Their frequencies decay towards 1.
  HWY_INLINE void EncodeLaplace(Ints value, Ints zero_frequency, Ints decay) {
    const Ints magnitude = Abs(value);
    Ints low = zero_frequency;
    Ints surplus = (32768 - 2 * kMaxResidual - zero_frequency) * (16384 - decay) >> 15;
    // Three steps cost less than one mispredicted branch.
    int step = 1;
    do {
      for (const int end = step + 3; step < end; ++step) {
        low = magnitude > step ? low + 2 * surplus + 2 : low;
        surplus = magnitude > step ? surplus * decay >> 14 : surplus;
      }
    } while (IsAnyTrue(magnitude > step));
    low = value > 0 ? low + surplus + 1 : low;
    coder_.EncodeBinarySymbol(Broadcast(-1), value == 0 ? 0 : low,
                              value == 0 ? low : low + surplus + 1, Broadcast(15));
  }

  // Adds `bit_count` bits of precision to `known_bits` in both channels. Returns their code.
  HWY_INLINE Ints RefineBand(int band, Ints known_bits, Ints bit_count) {
    const Floats scale = ToFloats(1 << (known_bits + bit_count));
    const Floats step = 1 / scale;
    const Floats center = 0.5F * ToFloats(1 << bit_count);
    Ints codes[2];
    for (int channel = 0; channel < 2; ++channel) {
      const Floats error = energies_[band][channel] - decoded_[band][channel];
      codes[channel] = Clamp(ToInts(error * scale + center), 0, (1 << bit_count) - 1);
      decoded_[band][channel] += (ToFloats(codes[channel]) + 0.5F - center) * step;
    }
    return codes[0] | codes[1] << bit_count;
  }

  FrameFormat format_;
  const BandEnergies& energies_;
  BandEnergies& decoded_;
  RangeEncoder& coder_;
};

}  // namespace localemix::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
