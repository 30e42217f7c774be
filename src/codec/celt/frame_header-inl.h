// Decodes the symbols of a mono 20 ms frame that precede its bit allocation (RFC 6716, table 56).

#if defined(LOCALEMIX_CODEC_CELT_FRAME_HEADER_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef LOCALEMIX_CODEC_CELT_FRAME_HEADER_INL_H_
#undef LOCALEMIX_CODEC_CELT_FRAME_HEADER_INL_H_
#else
#define LOCALEMIX_CODEC_CELT_FRAME_HEADER_INL_H_
#endif

#include "codec/celt/allocation-inl.h"
#include "codec/celt/range_decoder-inl.h"

HWY_BEFORE_NAMESPACE();
namespace localemix::celt::HWY_NAMESPACE {

inline constexpr FrameFormat kVoiceFormat{.channel_count = 1, .size_shift = 3};
inline constexpr int kShortBlockCount = 1 << kVoiceFormat.size_shift;

struct FrameHeader {
  Mask is_predicted;  // From an earlier frame, by the post-filter or in its energies.
  Mask is_audible;    // Neither silent nor predicted. Other lanes have no bits left.
  Mask is_transient;
  Floats energies[kBandCount];          // log2 of the amplitude, without the band's mean.
  Ints resolution_changes[kBandCount];  // tf_change in the RFC.
  Ints spread;
  AllocationRequest allocation_request;  // Without its budget.
};

HWY_INLINE Mask DecodeOptionalFlag(RangeDecoder& decoder, int cost, int required_bits) {
  return decoder.DecodeFlag(decoder.GetRemainingBits() >= required_bits, Broadcast(cost));
}

inline void DecodeFrameFlags(RangeDecoder& decoder, FrameHeader& header) {
  const Mask is_empty = decoder.GetRemainingBits() <= 0;
  const Mask is_silent = is_empty | DecodeOptionalFlag(decoder, 15, 1);
  decoder.DiscardRemainingBits(is_silent & ~is_empty);
  const Mask has_post_filter = DecodeOptionalFlag(decoder, 1, 16);
  const Mask is_transient = DecodeOptionalFlag(decoder, 3, 3);
  header.is_audible = DecodeOptionalFlag(decoder, 3, 3) & ~has_post_filter;
  header.is_predicted = ~(is_silent | header.is_audible);
  header.is_transient = is_transient & header.is_audible;
  decoder.DiscardRemainingBits(header.is_predicted);
}

// The symbols are in the order 0, -1, 1, -2, 2. Their frequencies decay geometrically down to 1.
inline Ints DecodeLaplace(RangeDecoder& decoder, Mask is_active, int zero_frequency, int decay) {
  constexpr int kTotal = 1 << 15;
  const Ints frequency = decoder.PeekFrequency(Broadcast(kTotal));
  Ints magnitude{};
  Ints low{};
  Ints width = Broadcast(zero_frequency);
  int pair_low = zero_frequency;
  int excess_width = (kTotal - 32 - zero_frequency) * (kTotal / 2 - decay) >> 15;
  for (Mask is_reached = is_active & (frequency >= pair_low); IsAnyTrue(is_reached);
       is_reached = is_active & (frequency >= pair_low)) {
    const Ints skipped_count = excess_width == 0 ? (frequency - pair_low) >> 1 : Ints{};
    magnitude = is_reached ? magnitude + skipped_count + 1 : magnitude;
    low = is_reached ? skipped_count * 2 + pair_low : low;
    width = is_reached ? Ints{} + (excess_width + 1) : width;
    if (excess_width == 0) break;
    pair_low += 2 * (excess_width + 1);
    excess_width = excess_width * decay >> 14;
  }
  const Mask is_positive = frequency >= low + width;
  low = is_positive ? low + width : low;
  decoder.ConsumeSymbol(is_active, low, low + width);
  return is_positive ? magnitude : -magnitude;
}

// Section 4.3.2.1. Cheaper codes replace the Laplace code as the bits run out.
inline void DecodeCoarseEnergies(RangeDecoder& decoder, FrameHeader& header) {
  static constexpr int kShortCodeBounds[] = {0, 2, 3, 4};
  const LaplaceModel& model = kIntraModels[kVoiceFormat.size_shift - 1];
  Floats prediction{};
  for (int band = 0; band < kBandCount; ++band) {
    const Ints remaining_bits = decoder.GetRemainingBits();
    const Mask has_laplace = remaining_bits >= 15;
    Ints residual = DecodeLaplace(decoder, has_laplace, model.zero_probabilities[band] << 7,
                                  model.decays[band] << 6);
    if (IsAnyTrue(header.is_audible & ~has_laplace)) {
      const Mask has_short_code = ~has_laplace & (remaining_bits >= 2);
      const Ints symbol = decoder.DecodeSymbol(has_short_code, kShortCodeBounds);
      const Mask is_negative = decoder.DecodeFlag(remaining_bits == 1, Broadcast(1));
      residual = has_short_code ? (symbol == 2 ? Broadcast(1) : -symbol) : residual;
      residual = (is_negative | (remaining_bits <= 0)) ? -1 : residual;
    }
    const Floats step = ToFloats(residual);
    header.energies[band] = prediction + step;
    prediction = header.energies[band] - step * kIntraBeta;
  }
}

// Section 4.3.4.5.
inline void DecodeResolutionChanges(RangeDecoder& decoder, FrameHeader& header) {
  const auto select_by_blocks = [&](int long_value, int short_value) HWY_ATTR {
    return header.is_transient ? Broadcast(short_value) : Broadcast(long_value);
  };
  Ints cost = select_by_blocks(4, 2);
  const Mask has_table_flag = decoder.GetRemainingBits() > cost;
  const Ints reserved_bits = has_table_flag ? Broadcast(1) : Ints{};
  Ints column{};
  for (Ints& change : header.resolution_changes) {
    const Mask has_flag = decoder.GetRemainingBits() >= cost + reserved_bits;
    change = column = decoder.DecodeFlag(has_flag, cost) ? column ^ 1 : column;
    cost = select_by_blocks(5, 4);
  }
  // The flag is omitted where both tables give the same changes.
  Mask has_effect = header.is_transient;
  for (const Ints& change : header.resolution_changes) has_effect = has_effect | (change != 0);
  const Mask is_second_table = decoder.DecodeFlag(has_table_flag & has_effect, Broadcast(1));
  for (Ints& change : header.resolution_changes) {
    change = is_second_table ? (change == 0 ? select_by_blocks(0, 1) : select_by_blocks(-3, -1))
             : change == 0   ? select_by_blocks(0, 3)
                             : select_by_blocks(-2, 0);
  }
}

// Section 4.3.3.
inline void DecodeBoostsAndTrim(RangeDecoder& decoder, FrameHeader& header) {
  Ints total_budget = decoder.GetTotalBudget();
  Ints first_cost = Broadcast(6);
  for (int band = 0; band < kBandCount; ++band) {
    const int quantum = kVoiceFormat.GetBoostStep(band);
    const int cap = kVoiceFormat.GetBandCap(band);
    Ints boost{};
    Ints cost = first_cost;
    for (Mask is_boosted = header.is_audible; IsAnyTrue(is_boosted); cost = Broadcast(1)) {
      const Mask has_room = decoder.GetUsedBudget() + cost * kBitCost < total_budget;
      is_boosted = decoder.DecodeFlag(is_boosted & has_room & (boost < cap), cost);
      boost = is_boosted ? boost + quantum : boost;
      total_budget = is_boosted ? total_budget - quantum : total_budget;
    }
    header.allocation_request.boosts[band] = boost;
    first_cost = ((boost > 0) & (first_cost > 2)) ? first_cost - 1 : first_cost;
  }
  const Mask has_trim =
      header.is_audible & (decoder.GetUsedBudget() + 6 * kBitCost <= total_budget);
  header.allocation_request.trim =
      has_trim ? decoder.DecodeSymbol(has_trim, {kTrimDistribution, 12}) : Broadcast(5);
}

HWY_NOINLINE inline void DecodeFrameHeader(RangeDecoder& decoder, FrameHeader& header) {
  DecodeFrameFlags(decoder, header);
  DecodeCoarseEnergies(decoder, header);
  DecodeResolutionChanges(decoder, header);
  const Mask has_spread = decoder.GetRemainingBits() >= 4;
  header.spread =
      has_spread ? decoder.DecodeSymbol(has_spread, {kSpreadDistribution, 5}) : Broadcast(2);
  DecodeBoostsAndTrim(decoder, header);
}

}  // namespace localemix::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
