// The vector types and helpers of the SIMD loops. Include it after <hwy/highway.h>.

// Highway includes this file once for each instruction set.
#if defined(LOCALEMIX_DSP_SIMD_LANES_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef LOCALEMIX_DSP_SIMD_LANES_INL_H
#undef LOCALEMIX_DSP_SIMD_LANES_INL_H
#else
#define LOCALEMIX_DSP_SIMD_LANES_INL_H
#endif

#include <hwy/highway.h>

#include <bit>
#include <cstring>

#include "dsp/kernel.h"

HWY_BEFORE_NAMESPACE();
namespace localemix::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

inline constexpr hn::CappedTag<float, kMaxLanes> kTag;
inline constexpr hn::RebindToSigned<decltype(kTag)> kWordTag;
inline constexpr size_t kLanes = hn::MaxLanes(kTag);
using Vector = hn::Vec<decltype(kTag)>;
using Words = hn::Vec<decltype(kWordTag)>;
using Mask = hn::Mask<decltype(kTag)>;

HWY_INLINE Vector Splat(float value) { return hn::Set(kTag, value); }

template <typename Tag>
HWY_INLINE uint64_t GetBits(Tag tag, hn::Mask<Tag> mask) {
  std::array<uint8_t, 8> bytes;
  hn::StoreMaskBits(tag, mask, bytes.data());
  // A load that is wider than the store would stall.
  hwy::UnsignedFromSize<(hn::MaxLanes(Tag{}) + 7) / 8> bits;
  std::memcpy(&bits, bytes.data(), sizeof(bits));
  return bits;
}

HWY_INLINE uint64_t GetBits(Mask mask) { return GetBits(kTag, mask); }

// Uses the lowest kLanes of `bits`.
HWY_INLINE Mask MakeMask(uint64_t bits) {
  return hn::LoadMaskBits(kTag, std::bit_cast<std::array<uint8_t, 8>>(bits).data());
}

HWY_INLINE float FindMaxLane(Vector values) { return hn::GetLane(hn::MaxOfLanes(kTag, values)); }

}  // namespace localemix::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
