// The exact integer arithmetic by which encoder and decoder agree on the budget of each partition
// (RFC 6716, sections 4.1.6 and 4.3.4). tables.h defines the units.

#if defined(LOCALEMIX_CODEC_CELT_BUDGET_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef LOCALEMIX_CODEC_CELT_BUDGET_INL_H_
#undef LOCALEMIX_CODEC_CELT_BUDGET_INL_H_
#else
#define LOCALEMIX_CODEC_CELT_BUDGET_INL_H_
#endif

#include "codec/celt/lanes-inl.h"
#include "codec/celt/tables.h"

HWY_BEFORE_NAMESPACE();
namespace localemix::celt::HWY_NAMESPACE {

// The part of a range coder that is equal in encoder and decoder.
struct RangeState {
  Uints range;
  Ints bit_count;  // Of the bytes shifted out and the raw bits, plus 33.

  static HWY_INLINE RangeState MakeInitial() { return {Broadcast(1U << 31), Broadcast(33)}; }

  // Shifts `range`, which is at least 2^8, by whole bytes until it exceeds 2^23. Returns the shift.
  HWY_INLINE Ints Normalize() {
    const Ints last = Ints(range - 1);
    const Ints shift = last < 1 << 15 ? 16 : last < 1 << 23 ? 8 : Ints{};
    range <<= Uints(shift);
    bit_count += shift;
    return shift;
  }

  // The RFC's ec_tell().
  HWY_INLINE Ints CountUsedBits() const {
    return bit_count + 118 - (Ints(ToFloats(Ints(range >> 8))) >> 23);
  }

  // The RFC's ec_tell_frac().
  HWY_INLINE Ints GetUsedBudget() const {
    // The largest 16-bit mantissas whose logarithms are below 1/8, 2/8 and so on.
    static constexpr int32_t kLimits[16] = {35733, 38967, 42495, 46340, 50535, 55109, 60097, 65535};
    const Ints float_bits = Ints(ToFloats(Ints(range >> 8)));
    const Ints mantissa = (float_bits >> 8 & 0x7FFF) | 0x8000;
    const Ints estimate = float_bits >> 20;
    return (bit_count + 118) * kBitCost - estimate + (mantissa > LookUp(kLimits, 8, estimate & 7));
  }
};

// The budget of the shape of `band`, in lanes where it is coded. `balance` is what earlier bands
// left unused, and `remaining` what the packet has left, less 1.
HWY_INLINE Ints GetBandBudget(int band, Ints coded_band_count, Ints allocated, Ints balance,
                              Ints remaining) {
  const Ints share = DivideSmall(balance, Clamp(coded_band_count - band, 1, 3));
  return band < coded_band_count ? Clamp(Min(allocated + share, remaining + 1), 0, 16383) : 0;
}

struct CodebookChoice {
  Ints pulse_count;
  Uints vector_count;
};

// Selects the codebook whose cost is nearest to `budget` and at most `remaining`, and subtracts
// that cost from `remaining`. Lanes outside `is_active` get 0 pulses.
HWY_INLINE CodebookChoice SelectCodebook(const Codebooks& codebooks, Mask is_active, Ints budget,
                                         Ints& remaining) {
  const int32_t* costs = codebooks.costs.data();
  const int level_count = codebooks.max_level + 1;
  budget = Max(budget & is_active, 0);
  Ints level{};
  for (int first = 0; first < codebooks.max_level; first += 8) {
    const auto count_pair = [&](int offset) HWY_ATTR {
      const int32_t* midpoints = &codebooks.midpoints[first + offset];
      return (Uints(midpoints[0] - budget) >> 31) + (Uints(midpoints[1] - budget) >> 31);
    };
    level += Ints((count_pair(0) + count_pair(2)) + (count_pair(4) + count_pair(6)));
  }
  Ints cost = LookUp(costs, level_count, level);
  const Ints max_cost = Max(remaining, 0);
  while (IsAnyTrue(cost > max_cost)) {
    level += cost > max_cost;
    cost = LookUp(costs, level_count, level);
  }
  remaining -= cost;
  return {level < 16 ? level : (8 + (level & 7)) << (level >> 3) >> 1,
          Uints(LookUp(codebooks.vector_counts.data(), level_count, level))};
}

// An angle divides the energy between two halves, or between mid and side.
inline constexpr int kRightAngle = 16384;

// The number of steps from 0 to kRightAngle: even, or 1 if no angle is coded. `size` and
// `size_shift` are those of each half.
HWY_INLINE Ints CountAngleSteps(int band, int size, int size_shift, int channel_count,
                                Ints budget) {
  // 2^(14 + index / 8).
  static constexpr int32_t kPowers[16] = {16384, 17866, 19483, 21247, 23170, 25267, 27554, 30048};
  const bool is_stereo_pair = channel_count == 2 && size == 2;
  const int log_size = kLogBandWidths[band] + size_shift * kBitCost;
  const int offset = (log_size >> 1) - (is_stereo_pair ? 16 : 4);
  const int degrees = 2 * size - (is_stereo_pair ? 2 : 1);
  const Ints share = DivideSmall(budget + degrees * offset, Broadcast(degrees));
  const Ints cost = Clamp(Min(share, budget - log_size - 4 * kBitCost), 0, 8 * kBitCost);
  const Ints step_count = LookUp(kPowers, 8, cost & 7) >> (14 - (cost >> 3));
  return cost < kBitCost / 2 ? 1 : (step_count + 1) & ~1;
}

template <typename Factor>
HWY_INLINE Ints MultiplyQ15(Ints values, Factor factor) {
  return (values * factor + 16384) >> 15;
}

// In Q15, for an `angle` strictly between 0 and kRightAngle.
HWY_INLINE Ints ComputeCosine(Ints angle) {
  const Ints square = (angle * angle + 4096) >> 13;
  return 32768 - square +
         MultiplyQ15(square, MultiplyQ15(square, MultiplyQ15(square, -626) + 8277) - 7651);
}

// log2(`gain`) in Q11, plus a constant.
HWY_INLINE Ints ComputeLogGain(Ints gain) {
  const Ints float_bits = Ints(ToFloats(gain));
  const Ints mantissa = (float_bits >> 9 & 0x3FFF) | 0x4000;
  return (float_bits >> 23) * 2048 + MultiplyQ15(mantissa, MultiplyQ15(mantissa, -2597) + 7932);
}

// By how much the budget of the second half should exceed that of the first. Each has `size` bins.
HWY_INLINE Ints ComputeBudgetDifference(Ints angle, int size) {
  constexpr int kSmallestStep = kRightAngle / 256;
  const Ints inner = Clamp(angle, kSmallestStep, kRightAngle - kSmallestStep);
  const Ints log_tangent =
      ComputeLogGain(ComputeCosine(kRightAngle - inner)) - ComputeLogGain(ComputeCosine(inner));
  const Ints difference = MultiplyQ15(log_tangent, (size - 1) << 7);
  return angle == 0 ? -16384 : angle == kRightAngle ? 16384 : difference;
}

// What the half that is coded last gains, when the other one has left `unused` of its budget.
HWY_INLINE Ints GetRebalancedBudget(Ints unused, Ints angle) {
  return (angle & (kRightAngle - 1)) != 0 ? Max(unused - 3 * kBitCost, 0) : 0;
}

}  // namespace localemix::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
