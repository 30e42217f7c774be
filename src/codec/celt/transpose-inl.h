// Moves values between one array for each lane and one vector for each index.

#if defined(LOCALEMIX_CODEC_CELT_TRANSPOSE_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef LOCALEMIX_CODEC_CELT_TRANSPOSE_INL_H_
#undef LOCALEMIX_CODEC_CELT_TRANSPOSE_INL_H_
#else
#define LOCALEMIX_CODEC_CELT_TRANSPOSE_INL_H_
#endif

#include <utility>

#include "codec/celt/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace localemix::celt::HWY_NAMESPACE {

using UnalignedFloats [[gnu::aligned(4), gnu::may_alias]] = Floats;

inline constexpr std::make_integer_sequence<int, kLaneCount> kLaneIndices;

template <int kStride, int kRowCount, int... kLanes>
HWY_INLINE void ExchangeBlocks(Floats (&rows)[kRowCount],
                               std::integer_sequence<int, kLanes...> lanes) {
  constexpr int kRowStride = kStride * kRowCount / kLaneCount;
#pragma GCC unroll 16
  for (int row = 0; row < kRowCount; ++row) {
    if ((row & kRowStride) != 0) continue;
    const Floats first = rows[row];
    const Floats second = rows[row | kRowStride];
    rows[row] = __builtin_shufflevector(
        first, second, ((kLanes & kStride) / kStride * kLaneCount + (kLanes & ~kStride))...);
    rows[row | kRowStride] = __builtin_shufflevector(
        first, second, ((kLanes & kStride) / kStride * kLaneCount + (kLanes | kStride))...);
  }
  if constexpr (kRowStride > 1) ExchangeBlocks<kStride / 2>(rows, lanes);
}

// Each element of the matrix is kLaneCount / kRowCount adjacent lanes.
template <int kRowCount>
HWY_INLINE void TransposeSquare(Floats (&rows)[kRowCount]) {
  ExchangeBlocks<kLaneCount / 2>(rows, kLaneIndices);
}

// Sets vectors[index][lane] to arrays[lane][index]. `count` is a multiple of kLaneCount.
inline void LoadLanes(const float* const* arrays, int count, Floats* vectors) {
  for (int index = 0; index < count; index += kLaneCount) {
    Floats rows[kLaneCount];
#pragma GCC unroll 16
    for (int lane = 0; lane < kLaneCount; ++lane)
      rows[lane] = *reinterpret_cast<const UnalignedFloats*>(arrays[lane] + index);
    TransposeSquare(rows);
#pragma GCC unroll 16
    for (int lane = 0; lane < kLaneCount; ++lane) vectors[index + lane] = rows[lane];
  }
}

// Sets arrays[lane][offset + index] to vectors[index][lane], for each index below kLaneCount.
HWY_INLINE void StoreTile(const Floats* vectors, float* const* arrays, int offset) {
  Floats rows[kLaneCount];
#pragma GCC unroll 16
  for (int lane = 0; lane < kLaneCount; ++lane) rows[lane] = vectors[lane];
  TransposeSquare(rows);
#pragma GCC unroll 16
  for (int lane = 0; lane < kLaneCount; ++lane)
    *reinterpret_cast<UnalignedFloats*>(arrays[lane] + offset) = rows[lane];
}

// The inverse of LoadLanes.
inline void StoreLanes(const Floats* vectors, int count, float* const* arrays) {
  for (int index = 0; index < count; index += kLaneCount) StoreTile(vectors + index, arrays, index);
}

}  // namespace localemix::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
