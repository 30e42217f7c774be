// Codes the direction of each band (RFC 6716, section 4.3.4), with long blocks and no spreading.
//
// Each lane has its own tree of partitions, and all lanes traverse the union of the trees under
// masks. Where a lane must code its second half first, the halves are exchanged in that lane.

#if defined(LOCALEMIX_CODEC_CELT_SHAPE_ENCODER_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef LOCALEMIX_CODEC_CELT_SHAPE_ENCODER_INL_H_
#undef LOCALEMIX_CODEC_CELT_SHAPE_ENCODER_INL_H_
#else
#define LOCALEMIX_CODEC_CELT_SHAPE_ENCODER_INL_H_
#endif

#include "codec/celt/encoder_transform-inl.h"
#include "codec/celt/pulse_search-inl.h"
#include "codec/celt/range_encoder-inl.h"

HWY_BEFORE_NAMESPACE();
namespace localemix::celt::HWY_NAMESPACE {

class ShapeEncoder {
 public:
  HWY_INLINE ShapeEncoder(const FrameFormat& format, RangeEncoder& coder)
      : format_(format), coder_(coder) {}

  // Overwrites the bins of `spectrum`.
  HWY_NOINLINE void EncodeBands(const Allocation& allocation, StereoSpectrum& spectrum) {
    // What the packet would have left if every band used exactly its allocation.
    Ints planned = coder_.GetRemainingBudget() - allocation.balance;
    const int band_count = GetMaxOfLanes(allocation.coded_band_count);
    for (band_ = 0; band_ < band_count; ++band_) {
      const Ints available = coder_.GetRemainingBudget();
      const Ints allocated = allocation.shape_budgets[band_];
      remaining_ = available - 1;
      const Ints budget = GetBandBudget(band_, allocation.coded_band_count, allocated,
                                        available - planned, remaining_);
      EncodeStereoBand(spectrum, band_ >= allocation.intensity_band, budget);
      planned -= allocated;
    }
  }

 private:
  // The budgets of two halves, in the order of coding.
  struct Split {
    Ints angle;
    Mask is_reversed;
    Ints larger_budget;
    Ints smaller_budget;
  };

  // `contrast` is the difference of the halves' energies divided by their sum, which is the cosine
  // of twice the angle. The arc cosine is formula 4.4.45 of Abramowitz and Stegun, divided by pi.
  static HWY_INLINE Ints QuantizeAngle(Floats contrast, Ints step_count) {
    const Floats cosine = Min(Abs(contrast), 1.0F);
    const Floats fraction =
        Sqrt(1 - cosine) *
        (0.4999785F + cosine * (-0.0675181F + cosine * (0.0236380F - cosine * 0.0059617F)));
    return ToInts((contrast < 0 ? 1 - fraction : fraction) * ToFloats(step_count) + 0.5F);
  }

  static HWY_INLINE Split SplitBudget(Ints step, Ints step_count, int size, Ints budget) {
    const Ints angle = DivideSmall(step * kRightAngle, step_count);
    const Ints first = Clamp((budget - ComputeBudgetDifference(angle, size)) >> 1, 0, budget);
    const Ints second = budget - first;
    return {angle, first < second, Max(first, second), Min(first, second)};
  }

  // Charges what was coded since the packet had `available` left. Returns that cost.
  HWY_INLINE Ints ChargeSymbols(Ints available) {
    const Ints cost = available - coder_.GetRemainingBudget();
    remaining_ -= cost;
    return cost;
  }

  HWY_INLINE void EncodeStereoAngle(int size, Ints step, Ints step_count) {
    if (size == 2)
      return coder_.EncodeUniform(Uints(step), Uints(step_count > 1 ? step_count + 1 : 1));
    // The angles up to 45 degrees are 3 times as probable as the others.
    const Ints probable_count = (step_count >> 1) + 1;
    coder_.EncodeSymbol(step_count > 1, step + 2 * Min(step, probable_count),
                        step + 1 + 2 * Min(step + 1, probable_count),
                        step_count + 1 + 2 * probable_count);
  }

  HWY_INLINE void EncodeStereoBand(StereoSpectrum& spectrum, Mask is_intensity, Ints budget) {
    const int size = format_.GetBandSize(band_);
    Floats* first = spectrum.left + format_.GetBandStart(band_);
    Floats* second = spectrum.right + format_.GetBandStart(band_);
    const Floats correlation = spectrum.correlations[band_];

    Ints step_count = Broadcast(1);
    Ints step{};
    const bool has_angle = IsAnyTrue(~is_intensity);
    if (has_angle) {
      step_count = is_intensity ? 1 : CountAngleSteps(band_, size, format_.size_shift, 2, budget);
      step = step_count > 1 ? QuantizeAngle(correlation, step_count) : 0;
      EncodeStereoAngle(size, step, step_count);
    }
    const Mask has_inversion_flag = (step_count == 1) & (Min(budget, remaining_) > 2 * kBitCost);
    const Mask is_inverted = has_inversion_flag & (correlation < 0);
    if (IsAnyTrue(has_inversion_flag))
      coder_.EncodeFlag(has_inversion_flag, is_inverted, Broadcast(2));
    budget -= ChargeSymbols(remaining_ + 1);

    Split split{.is_reversed = 2 * step > step_count, .larger_budget = budget};
    if (has_angle && size > 2) split = SplitBudget(step, step_count, size, budget);

    // Without a side, the louder channel has more weight in the mid.
    const Floats left_gain = step > 0 ? 1 / spectrum.norms[band_][0] : 1;
    const Floats right_gain = step > 0 ? 1 / spectrum.norms[band_][1] : ToFloats(is_inverted | 1);
    const Floats signed_gain = split.is_reversed ? -left_gain : left_gain;
    for (int bin = 0; bin < size; ++bin) {
      const Floats left = first[bin] * signed_gain;
      const Floats right = second[bin] * right_gain;
      first[bin] = right + left;
      second[bin] = right - left;
    }
    if (size > 2) return EncodeHalves(first, second, size, format_.size_shift, split);

    // In two dimensions the halves are orthogonal, so a sign describes the second.
    const Mask has_sign = (step > 0) & (step < step_count);
    coder_.WriteRawBits(has_sign & (first[0] * second[1] < first[1] * second[0]) & 1, has_sign & 1);
    remaining_ -= has_sign & kBitCost;
    EncodeVector(first, size, budget - (has_sign & kBitCost));
  }

  HWY_INLINE void EncodeHalves(Floats* first, Floats* second, int size, int size_shift,
                               const Split& split) {
    const Ints available = remaining_;
    EncodePartition(first, size, size_shift, split.larger_budget);
    const Ints unused = split.larger_budget - (available - remaining_);
    const Ints budget = split.smaller_budget + GetRebalancedBudget(unused, split.angle);
    if (IsAnyTrue(budget > 0)) EncodePartition(second, size, size_shift, budget);
  }

  // Lanes with a `budget` of 0 code nothing.
  HWY_NOINLINE void EncodePartition(Floats* values, int size, int size_shift, Ints budget) {
    const Mask is_split = budget > kCodebooks[size].split_threshold;
    if (size <= 2 || size_shift < 0 || !IsAnyTrue(is_split))
      return EncodeVector(values, size, budget);
    if (IsAnyTrue((budget & ~is_split) > 0)) EncodeVector(values, size, budget & ~is_split);

    size /= 2;
    --size_shift;
    Floats* second = values + size;
    const Split split = EncodeSplitAngle(values, size, size_shift, budget & is_split);
    for (int bin = 0; bin < size; ++bin) {
      const Floats value = values[bin];
      values[bin] = split.is_reversed ? second[bin] : value;
      second[bin] = split.is_reversed ? value : second[bin];
    }
    EncodeHalves(values, second, size, size_shift, split);
  }

  // `values` holds two halves of `size` bins.
  HWY_INLINE Split EncodeSplitAngle(const Floats* values, int size, int size_shift, Ints budget) {
    Floats first_energy = Broadcast(1e-20F);
    Floats second_energy = first_energy;
    for (int bin = 0; bin < size; ++bin) {
      first_energy += values[bin] * values[bin];
      second_energy += values[size + bin] * values[size + bin];
    }
    const Floats contrast = (first_energy - second_energy) / (first_energy + second_energy);
    const Ints step_count = CountAngleSteps(band_, size, size_shift, 1, budget);
    const Ints step = step_count > 1 ? QuantizeAngle(contrast, step_count) : 0;

    // The distribution is a triangle.
    const Ints peak = (step_count >> 1) + 1;
    const Ints frequency = Min(step, step_count - step) + 1;
    const Ints tail = frequency * (frequency + 1) >> 1;
    const Ints low = step < peak ? tail - frequency : peak * peak - tail;
    const Ints available = coder_.GetRemainingBudget();
    coder_.EncodeSymbol(step_count > 1, low, low + frequency, peak * peak);
    return SplitBudget(step, step_count, size, budget - ChargeSymbols(available));
  }

  HWY_NOINLINE void EncodeVector(const Floats* values, int size, Ints budget) {
    const CodebookChoice choice =
        SelectCodebook(kCodebooks[size], Broadcast(-1), budget, remaining_);
    if (!IsAnyTrue(choice.pulse_count > 0)) return;
    coder_.EncodeUniform(QuantizeVector(values, size, choice.pulse_count), choice.vector_count);
  }

  Ints remaining_{};  // The packet's budget, less 1, by the costs of the codebooks.
  FrameFormat format_;
  int band_ = 0;
  RangeEncoder& coder_;
};

}  // namespace localemix::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
