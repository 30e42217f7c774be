// The pyramid vector quantizer of the encoder (RFC 6716, sections 4.3.4.2 and 5.3.8).

#if defined(LOCALEMIX_CODEC_CELT_PULSE_SEARCH_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef LOCALEMIX_CODEC_CELT_PULSE_SEARCH_INL_H_
#undef LOCALEMIX_CODEC_CELT_PULSE_SEARCH_INL_H_
#else
#define LOCALEMIX_CODEC_CELT_PULSE_SEARCH_INL_H_
#endif

#include "codec/celt/lanes-inl.h"
#include "codec/celt/tables.h"

HWY_BEFORE_NAMESPACE();
namespace localemix::celt::HWY_NAMESPACE {

// Sums and maxima over the bins have this many accumulators, because latency limits them.
inline constexpr int kAccumulatorCount = 4;

// Returns `combine` of what `accumulate(accumulator, bin)` collects over all bins.
template <typename Vector, typename Accumulate, typename Combine>
HWY_INLINE Vector ReduceBins(int size, const Accumulate& accumulate, const Combine& combine) {
  Vector accumulators[kAccumulatorCount] = {};
  int bin = 0;
#pragma GCC unroll 4
  for (; bin + kAccumulatorCount <= size; bin += kAccumulatorCount) {
#pragma GCC unroll 4
    for (int index = 0; index < kAccumulatorCount; ++index)
      accumulate(accumulators[index], bin + index);
  }
  for (; bin < size; ++bin) accumulate(accumulators[0], bin);
  return combine(combine(accumulators[0], accumulators[1]),
                 combine(accumulators[2], accumulators[3]));
}

// Divides `pulse_count` among `pulses`, nearly in proportion to the magnitudes of `values`.
template <int kCapacity>
HWY_INLINE void SearchPulses(const Floats* values, int size, Ints pulse_count,
                             Floats (&pulses)[kCapacity]) {
  const auto add = [](Floats first, Floats second) HWY_ATTR { return first + second; };
  const auto max = [](Ints first, Ints second) HWY_ATTR { return Max(first, second); };
  Floats magnitudes[kCapacity];
  const auto sum = ReduceBins<Floats>(
      size,
      [&](Floats& partial_sum, int bin)
          HWY_ATTR { partial_sum += magnitudes[bin] = Abs(values[bin]) + 1e-12F; },
      add);

  // Rounding down assigns at most `pulse_count`.
  const Floats scale = (ToFloats(pulse_count) + 0.9F) / sum;
  Ints unassigned = pulse_count;
  Floats correlation{};
  // With this offset, `slope` below gives the exact choice for the second pulse.
  Floats energy = Broadcast(0.7F);
  for (int bin = 0; bin < size; ++bin) {
    const Ints count = ToInts(magnitudes[bin] * scale);
    unassigned -= count;
    pulses[bin] = ToFloats(count);
    correlation += pulses[bin] * magnitudes[bin];
    energy += pulses[bin] * pulses[bin];
  }

  // Each pass adds a pulse to the bin with the largest residual. A residual's lowest byte is
  // replaced by its bin, so that one integer maximum yields both.
  for (int pass_count = GetMaxOfLanes(unassigned), pass = 0; pass < pass_count; ++pass) {
    const Floats slope = correlation / energy;
    const auto best = ReduceBins<Ints>(
        size,
        [&](Ints& largest, int bin) HWY_ATTR {
          largest = Max(largest,
                        (Ints(magnitudes[bin] - slope * pulses[bin]) & ~0xFF) | kBinIndices[bin]);
        },
        max);
    const Ints best_bin = unassigned > pass ? best & 0xFF : -1;
    const auto previous = ReduceBins<Floats>(
        size,
        [&](Floats& selected, int bin) HWY_ATTR {
          const Mask is_best = best_bin == kBinIndices[bin];
          selected = is_best ? pulses[bin] : selected;
          pulses[bin] = is_best ? pulses[bin] + 1 : pulses[bin];
        },
        add);
    correlation += Floats(best) + slope * previous;
    energy += 2 * previous + 1;
  }
}

// Returns the index in their codebook of `pulses` with the signs of `values`.
HWY_INLINE Uints ComputeCodebookIndex(const Floats* values, const Floats* pulses, int size,
                                      int max_pulse_count) {
  Ints tail_count = ToInts(pulses[size - 1]);
  Uints index = Uints((values[size - 1] * pulses[size - 1] < 0) & 1);
  for (int bin = size - 2; bin >= 0; --bin) {
    const uint32_t* offsets = kIndexOffsets.GetRow(size - bin);
    index += Uints(LookUp(offsets, max_pulse_count + 2, tail_count));
    tail_count += ToInts(pulses[bin]);
    const auto sign_offset = Uints(LookUp(offsets, max_pulse_count + 2, tail_count + 1));
    index = values[bin] * pulses[bin] < 0 ? index + sign_offset : index;
  }
  return index;
}

// A kFixedSize other than 0 replaces `size`, which keeps the vectors in registers.
template <int kFixedSize>
HWY_NOINLINE Uints QuantizeVectorOfSize(const Floats* values, int size, Ints pulse_count) {
  if (kFixedSize > 0) size = kFixedSize;
  Floats pulses[kFixedSize > 0 ? kFixedSize : kMaxBandSize];
  SearchPulses(values, size, pulse_count, pulses);
  // A constant bound removes the loops from the common case.
  constexpr int kFewPulses = 14;
  if (!IsAnyTrue(pulse_count > kFewPulses))
    return ComputeCodebookIndex(values, pulses, size, kFewPulses);
  return ComputeCodebookIndex(values, pulses, size, GetMaxOfLanes(pulse_count));
}

// Returns the index of a vector of `pulse_count` pulses whose direction is near that of `values`.
HWY_INLINE Uints QuantizeVector(const Floats* values, int size, Ints pulse_count) {
  if (size == 2) return QuantizeVectorOfSize<2>(values, size, pulse_count);
  if (size == 4) return QuantizeVectorOfSize<4>(values, size, pulse_count);
  if (size == 8) return QuantizeVectorOfSize<8>(values, size, pulse_count);
  if (size == 16) return QuantizeVectorOfSize<16>(values, size, pulse_count);
  return QuantizeVectorOfSize<0>(values, size, pulse_count);
}

}  // namespace localemix::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
