// Turns a leaf of a PartitionTree into coefficients: from its pulses, or from noise.

#if defined(LOCALEMIX_CODEC_CELT_LEAF_SYNTHESIS_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef LOCALEMIX_CODEC_CELT_LEAF_SYNTHESIS_INL_H_
#undef LOCALEMIX_CODEC_CELT_LEAF_SYNTHESIS_INL_H_
#else
#define LOCALEMIX_CODEC_CELT_LEAF_SYNTHESIS_INL_H_
#endif

#include "codec/celt/block_layout-inl.h"
#include "codec/celt/partition_decoder-inl.h"

HWY_BEFORE_NAMESPACE();
namespace localemix::celt::HWY_NAMESPACE {

// The format's linear congruential generator.
HWY_INLINE Uints AdvanceSeed(Uints seed, int step_count = 1) {
  uint32_t multiplier = 1664525;
  uint32_t increment = 1013904223;
  for (; step_count > 0; step_count /= 2) {
    if (step_count % 2 == 1) seed = seed * multiplier + increment;
    increment *= multiplier + 1;
    multiplier *= multiplier;
  }
  return seed;
}

HWY_INLINE Floats ApplyRandomSign(Uints seed, Floats magnitude) {
  return (seed & 0x8000U) != 0 ? magnitude : -magnitude;
}

// Scales `values` to the Euclidean norm `norm`.
inline void NormalizeValues(std::span<Floats> values, Mask is_active, Floats norm) {
  Floats energy = Broadcast(1e-15F);
  for (const Floats& value : values) energy += value * value;
  const Floats scale = is_active ? norm / Sqrt(energy) : 1.0F;
  for (Floats& value : values) value *= scale;
}

// Lanes that fold keep their `values`, which come from a lower band, and add a dither to them.
HWY_NOINLINE inline void SynthesizeNoise(std::span<Floats> values, Mask is_active, Mask is_folding,
                                         Uints& final_seed, Floats norm) {
  Uints seed = final_seed;
  for (Floats& value : values) {
    seed = AdvanceSeed(seed);
    const Floats folded = value + ApplyRandomSign(seed, Broadcast(1.0F / 256));
    value = is_active ? (is_folding ? folded : ToFloats(Ints(seed) >> 20)) : value;
  }
  final_seed = is_active ? seed : final_seed;
  NormalizeValues(values, is_active, norm);
}

// Section 4.3.4.2. Reads the values of a vector from its codeword, first to last. U(size, k) counts
// the codewords that start with a positive value and leave less than k pulses.
class CodewordReader {
 public:
  HWY_INLINE CodewordReader(Uints codeword, Ints pulse_count)
      : codeword_(codeword), count_(pulse_count) {}

  // `size` values remain, and at most `max_count` pulses.
  HWY_INLINE Floats ReadValue(int size, int max_count) {
    const uint32_t* offsets = kIndexOffsets.GetRow(size);
    const Mask is_negative = ReadSign(Uints(LookUp(offsets, max_count + 2, count_ + 1)));
    // Even and odd candidates form separate chains of dependencies.
    Ints odd_count{};
    Ints even_count{};
#pragma GCC unroll 4
    for (int candidate = 1; candidate <= max_count; candidate += 2) {
      odd_count = IncrementIf(codeword_ >= offsets[candidate], odd_count);
      even_count = IncrementIf(codeword_ >= offsets[candidate + 1], even_count);
    }
    const Ints next_count = odd_count + even_count;
    return ConsumeValue(is_negative, next_count, LookUp(offsets, max_count + 1, next_count));
  }

  // The last values have the most pulses to search, but U(3, k) = 2k(k - 1) + 1 and
  // U(2, k) = 2k - 1 have inverses.
  HWY_INLINE Floats ReadThirdLastValue() {
    const Mask is_negative = ReadSign(Uints(2 * count_ * (count_ + 1) + 1));
    const Floats root = Sqrt(Max(ToFloats(Ints(codeword_)) * 0.5F - 0.125F, 0.0F));
    const Ints next_count = ToInts(root + 0.5F);
    return ConsumeValue(is_negative, next_count,
                        2 * next_count * (next_count - 1) + Min(next_count, 1));
  }
  HWY_INLINE Floats ReadSecondLastValue() {
    const Mask is_negative = ReadSign(Uints(2 * count_ + 1));
    const Ints next_count = Ints(codeword_ + 1) >> 1;
    return ConsumeValue(is_negative, next_count, Max(2 * next_count - 1, 0));
  }
  HWY_INLINE Floats ReadLastValue() { return ConsumeValue(codeword_ != 0, Ints{}, Ints{}); }

  HWY_INLINE Floats GetEnergy() const { return energy_; }  // Of the values so far.

 private:
  HWY_INLINE Mask ReadSign(Uints negative_offset) {
    const Mask is_negative = codeword_ >= negative_offset;
    // A difference that wraps around exceeds `codeword_`.
    codeword_ = Min(codeword_, codeword_ - negative_offset);
    return is_negative;
  }
  HWY_INLINE Floats ConsumeValue(Mask is_negative, Ints next_count, Ints offset) {
    const Floats magnitude = ToFloats(count_ - next_count);
    codeword_ -= Uints(offset);
    count_ = next_count;
    energy_ += magnitude * magnitude;
    return Floats(Ints(magnitude) | (is_negative & INT32_MIN));
  }

  Uints codeword_;
  Ints count_;
  Floats energy_{};
};

// Fills `pulses` from the leaf's codeword, and returns the sum of their squares.
HWY_NOINLINE inline Floats ExpandCodeword(const PartitionTree::Leaf& leaf, Floats* pulses) {
  CodewordReader reader(leaf.codeword, leaf.pulse_count);
  const int size = leaf.size;
  const auto read_values = [&](int max_count) HWY_ATTR __attribute__((always_inline)) {
    for (int remaining = size; remaining > 3; --remaining)
      *pulses++ = reader.ReadValue(remaining, max_count);
  };
  // A constant bound removes the inner loops from the long vectors.
  if (const int max_count = GetMaxOfLanes(leaf.pulse_count); max_count <= 6) {
    read_values(6);
  } else if (max_count <= 14) {
    read_values(14);
  } else {
    read_values(max_count);
  }
  if (size >= 3) *pulses++ = reader.ReadThirdLastValue();
  if (size >= 2) *pulses++ = reader.ReadSecondLastValue();
  *pulses = reader.ReadLastValue();
  return reader.GetEnergy();
}

struct Rotation {
  Floats cosine;
  Floats sine;

  HWY_INLINE Rotation RestrictTo(Mask is_active) const {
    return {(is_active ? cosine : 1.0F), (is_active ? sine : Floats{})};
  }
  HWY_INLINE void RotatePair(Floats& first, Floats& second) const {
    const Floats rotated = cosine * first - sine * second;
    second = sine * first + cosine * second;
    first = rotated;
  }
};

// Section 4.3.4.3. `blocks` holds the block of each of `values`.
HWY_INLINE void SpreadPulses(const PartitionTree::Leaf& leaf, Ints spread, const Ints* blocks,
                             Floats* HWY_RESTRICT values) {
  const int size = leaf.size;
  const Mask is_active = (leaf.pulse_count > 0) & (leaf.pulse_count * 2 < size) & (spread > 0);
  if (!IsAnyTrue(is_active)) return;
  const Floats ratio =
      static_cast<float>(size) / ToFloats((20 - spread * 5) * leaf.pulse_count + size);
  const Floats angle = ratio * ratio * 0.785398163F;
  const Floats square = angle * angle;
  const Floats sine =
      angle *
      (1.0F + square * (-1.0F / 6 + square * (1.0F / 120 +
                                              square * (-1.0F / 5040 + square * (1.0F / 362880)))));
  const Rotation rotation{Sqrt(1.0F - sine * sine), sine};

  for (int block_count = 1; size >= 8 * block_count; block_count *= 2) {
    const Mask has_block_count = is_active & (leaf.block_count == block_count);
    if (!IsAnyTrue(has_block_count)) continue;
    const Rotation complement =
        Rotation{rotation.sine, rotation.cosine}.RestrictTo(has_block_count);
    const int block_size = size / block_count;
    const int stride = static_cast<int>(std::lrint(std::sqrt(static_cast<float>(block_size))));
    for (Floats* block = values; block < values + size; block += block_size) {
      for (int index = 0; index < block_size - stride; ++index)
        complement.RotatePair(block[index], block[index + stride]);
      for (int index = block_size - 2 * stride - 1; index >= 0; --index)
        complement.RotatePair(block[index], block[index + stride]);
    }
  }
  // Each pass is one chain of dependencies, so its running value stays in a register.
  Floats carry = values[0];
  for (int index = 0; index < size - 1; ++index) {
    const auto [cosine, sine] =
        rotation.RestrictTo(is_active & (blocks[index] == blocks[index + 1]));
    const Floats next = values[index + 1];
    values[index] = cosine * carry - sine * next;
    carry = sine * carry + cosine * next;
  }
  values[size - 1] = carry;
  carry = values[size - 2];
  for (int index = size - 3; index >= 0; --index) {
    const auto [cosine, sine] =
        rotation.RestrictTo(is_active & (blocks[index] == blocks[index + 2]));
    const Floats next = values[index];
    values[index + 1] = cosine * carry + sine * next;
    carry = -sine * carry + cosine * next;
  }
  values[0] = carry;
}

// Fills `values` in the lanes that have pulses, and returns the leaf's block mask.
HWY_NOINLINE inline Ints SynthesizePulses(const PartitionTree::Leaf& leaf, Ints spread,
                                          Floats* values) {
  Floats pulses[kMaxBandSize];
  Ints blocks[kMaxBandSize];
  const Floats scale = leaf.gain / Sqrt(Max(ExpandCodeword(leaf, pulses), 1.0F));
  const Floats blocks_per_value = ToFloats(leaf.block_count) / static_cast<float>(leaf.size);
  Ints block_mask{};
  for (int index = 0; index < leaf.size; ++index) {
    blocks[index] = ToInts(blocks_per_value * (static_cast<float>(index) + 0.5F));
    block_mask |= pulses[index] != 0 ? Broadcast(1) << blocks[index] : Ints{};
  }
  SpreadPulses(leaf, spread, blocks, pulses);
  const Mask has_pulses = leaf.pulse_count > 0;
  for (int index = 0; index < leaf.size; ++index)
    values[index] = has_pulses ? pulses[index] * scale : values[index];
  return block_mask;
}

// Fills `values` in the leaf's lanes, and returns its block mask.
HWY_INLINE Ints SynthesizeLeaf(const PartitionTree::Leaf& leaf, Ints spread, Mask is_folding,
                               Uints& seed, Floats* values) {
  const Mask is_silent = leaf.is_active & ((leaf.pulse_count | leaf.fill_mask) == 0);
  if (IsAnyTrue(is_silent)) {
    for (Floats& value : std::span(values, leaf.size)) value = is_silent ? 0.0F : value;
  }
  const Mask has_noise = leaf.fill_mask != 0;
  if (IsAnyTrue(has_noise))
    SynthesizeNoise(std::span(values, leaf.size), has_noise, is_folding, seed, leaf.gain);
  const Ints noise_mask =
      is_folding ? leaf.fill_mask : has_noise & ((Broadcast(1) << leaf.block_count) - 1);
  return IsAnyTrue(leaf.pulse_count > 0) ? noise_mask | SynthesizePulses(leaf, spread, values)
                                         : noise_mask;
}

}  // namespace localemix::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
