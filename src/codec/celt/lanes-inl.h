// Vectors with one stream in each lane. They are the vector types of GCC and Clang, so operators
// accept scalars, a comparison yields a Mask, and `mask ? a : b` selects in each lane. Highway
// supplies the dispatch and the operations that have no operator.

#if defined(LOCALEMIX_CODEC_CELT_LANES_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef LOCALEMIX_CODEC_CELT_LANES_INL_H_
#undef LOCALEMIX_CODEC_CELT_LANES_INL_H_
#else
#define LOCALEMIX_CODEC_CELT_LANES_INL_H_
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <cmath>
#include <cstdint>

HWY_BEFORE_NAMESPACE();
namespace localemix::celt::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

// Highway's scalar target gets 4 lanes too, which the compiler maps to what the machine has.
inline constexpr hn::CappedTag<int32_t, 16> kIntTag;
inline constexpr hn::CappedTag<float, 16> kFloatTag;
inline constexpr int kLaneCount = std::max<int>(4, hn::MaxLanes(kIntTag));

using Floats = float __attribute__((vector_size(4 * kLaneCount)));
using Ints = int32_t __attribute__((vector_size(4 * kLaneCount)));
using Uints = uint32_t __attribute__((vector_size(4 * kLaneCount)));
using Mask = Ints;  // -1 for true, 0 for false.

HWY_INLINE Ints Broadcast(int32_t value) { return value - Ints{}; }
HWY_INLINE Uints Broadcast(uint32_t value) { return value - Uints{}; }
HWY_INLINE Floats Broadcast(float value) { return value - Floats{}; }

HWY_INLINE Floats ToFloats(Ints values) { return __builtin_convertvector(values, Floats); }
// Rounds towards zero.
HWY_INLINE Ints ToInts(Floats values) { return __builtin_convertvector(values, Ints); }

// `bound` is a vector or a scalar.
template <typename Vector, typename Bound>
HWY_INLINE Vector Min(Vector values, Bound bound) {
  const Vector bounds = bound - Vector{};
  return values < bounds ? values : bounds;
}

template <typename Vector, typename Bound>
HWY_INLINE Vector Max(Vector values, Bound bound) {
  const Vector bounds = bound - Vector{};
  return values > bounds ? values : bounds;
}

template <typename Vector, typename Lower, typename Upper>
HWY_INLINE Vector Clamp(Vector values, Lower lower, Upper upper) {
  return Max(Min(values, upper), lower);
}

HWY_INLINE Ints Abs(Ints values) { return values < 0 ? -values : values; }
HWY_INLINE Floats Abs(Floats values) { return Floats(Ints(values) & INT32_MAX); }

HWY_INLINE Ints IncrementIf(Mask mask, Ints values) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
  return mask ? values + 1 : values;
#else
  return values - mask;
#endif
}

// Like std::bit_width, for `values` from 0 to 2^24.
HWY_INLINE Ints GetBitWidth(Ints values) { return Max((Ints(ToFloats(values)) >> 23) - 126, 0); }

// Rounds towards zero. Exact for magnitudes below 2^23.
HWY_INLINE Ints DivideSmall(Ints dividend, Ints divisor) {
  return ToInts(ToFloats(dividend) / ToFloats(divisor));
}

// Exact for a `dividend` up to 2^31 and a `divisor` from 2 to 2^31 - 1.
HWY_INLINE Uints DivideLarge(Uints dividend, Ints divisor) {
  using Doubles = double __attribute__((vector_size(8 * kLaneCount)));
  // Negation makes 2^31 fit a signed integer, whose conversion is faster.
  return Uints(__builtin_convertvector(__builtin_convertvector(Ints(-dividend), Doubles) /
                                           __builtin_convertvector(-divisor, Doubles),
                                       Ints));
}

#if HWY_TARGET == HWY_SCALAR

HWY_INLINE bool IsAnyTrue(Mask mask) { return (mask[0] | mask[1] | mask[2] | mask[3]) != 0; }

HWY_INLINE int GetMaxOfLanes(Ints values) {
  return std::max({values[0], values[1], values[2], values[3]});
}

HWY_INLINE Floats Sqrt(Floats values) {
  for (int lane = 0; lane < kLaneCount; ++lane) values[lane] = std::sqrt(values[lane]);
  return values;
}

#else

using NativeInts = hn::Vec<decltype(kIntTag)>;
using NativeFloats = hn::Vec<decltype(kFloatTag)>;

HWY_INLINE NativeInts ToNative(Ints values) { return __builtin_bit_cast(NativeInts, values); }
HWY_INLINE NativeFloats ToNative(Floats values) { return __builtin_bit_cast(NativeFloats, values); }
HWY_INLINE Ints FromNative(NativeInts values) { return __builtin_bit_cast(Ints, values); }
HWY_INLINE Floats FromNative(NativeFloats values) { return __builtin_bit_cast(Floats, values); }

HWY_INLINE bool IsAnyTrue(Mask mask) {
  return !hn::AllFalse(kIntTag, hn::MaskFromVec(ToNative(mask)));
}

HWY_INLINE int GetMaxOfLanes(Ints values) {
  return hn::GetLane(hn::MaxOfLanes(kIntTag, ToNative(values)));
}

HWY_INLINE Floats Sqrt(Floats values) { return FromNative(hn::Sqrt(ToNative(values))); }

#endif

// Call before returning to code without AVX, which otherwise runs at half speed. GCC 12 omits this
// instruction on some paths.
HWY_INLINE void ClearUpperLanes() {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX2
  _mm256_zeroupper();
#endif
}

// Returns table[index] for an `index` below `count` in every lane. `Entry` has 32 bits, and `table`
// is padded to a multiple of 16 entries.
template <typename Entry>
HWY_INLINE Ints LookUp(const Entry* table, [[maybe_unused]] int count, Ints index) {
  static_assert(sizeof(Entry) == 4);
  const auto* entries = reinterpret_cast<const int32_t*>(table);
  Ints result{};
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX2
  // A gather costs as much as 20 permutations.
  const auto permutation = hn::IndicesFromVec(kIntTag, ToNative(index & (kLaneCount - 1)));
  result = FromNative(hn::TableLookupLanes(hn::LoadU(kIntTag, entries), permutation));
  for (int offset = kLaneCount; offset < count; offset += kLaneCount) {
    const NativeInts block = hn::LoadU(kIntTag, entries + offset);
    result = index >= offset ? FromNative(hn::TableLookupLanes(block, permutation)) : result;
  }
#else
  for (int lane = 0; lane < kLaneCount; ++lane) result[lane] = entries[index[lane]];
#endif
  return result;
}

}  // namespace localemix::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
