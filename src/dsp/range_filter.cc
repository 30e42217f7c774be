#include "dsp/range_filter.h"

#include <bit>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "dsp/range_filter.cc"
#include <hwy/foreach_target.h>  // Compiles this file once for each instruction set.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace localemix::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::CappedTag<float, kMaxLanes> kTag;
constexpr size_t kLanes = hn::MaxLanes(kTag);
constexpr hn::RebindToUnsigned<decltype(kTag)> kIndexTag;
using Vector = hn::Vec<decltype(kTag)>;
using Mask = hn::Mask<decltype(kTag)>;

Vector Splat(float value) { return hn::Set(kTag, value); }

HWY_INLINE Vector ComputeSquares(const PositionArrays& positions, size_t index, Vector3 origin) {
  const Vector x = hn::Load(kTag, &positions.x[index]) - Splat(origin.x);
  const Vector y = hn::Load(kTag, &positions.y[index]) - Splat(origin.y);
  const Vector z = hn::Load(kTag, &positions.z[index]) - Splat(origin.z);
  return hn::MulAdd(x, x, hn::MulAdd(y, y, z * z));
}

HWY_INLINE Mask LoadHeardMask(const ColumnVolumes& volumes, size_t index) {
  return hn::Load(kTag, &volumes.volumes[index]) > hn::Zero(kTag);
}

// Returns the lanes whose frames may be required, or within RangeQuery::frame_radius.
HWY_INLINE Mask FindUnrefutedLanes(const RangeArrays& ranges, const RangeQuery& query,
                                   size_t index) {
  const Vector ages = hn::Load(kTag, &ranges.capture_ages[index]);
  const Vector radii = Splat(query.witness_range) + hn::Load(kTag, &ranges.frame_margins[index]);
  Mask is_unrefuted = radii > hn::Zero(kTag);
  for (const RangeWitness& witness : query.witnesses) {
    const Vector excess = hn::Max(ages - Splat(witness.max_age), Splat(witness.min_age) - ages);
    const Vector radius =
        radii + hn::IfThenElseZero(excess > hn::Zero(kTag), excess * Splat(witness.speed));
    is_unrefuted = hn::And(is_unrefuted, ComputeSquares(ranges.frame_positions, index,
                                                        witness.position) <= radius * radius);
  }
  if (query.frame_radius < 0) return is_unrefuted;
  return hn::Or(is_unrefuted, ComputeSquares(ranges.frame_positions, index, query.center) <=
                                  Splat(query.frame_radius * query.frame_radius));
}

// Appends the columns of `mask`, whose first lane is `index`, and returns the new end.
HWY_INLINE uint32_t* AppendColumns(Mask mask, size_t index, uint32_t* end) {
  alignas(64) static constexpr uint32_t kLaneIndices[] = {0, 1, 2,  3,  4,  5,  6,  7,
                                                          8, 9, 10, 11, 12, 13, 14, 15};
  const auto columns = hn::Load(kIndexTag, kLaneIndices) + hn::Set(kIndexTag, index);
  if constexpr (kLanes == kMaxLanes) {
    hn::StoreU(hn::Compress(columns, hn::RebindMask(kIndexTag, mask)), kIndexTag, end);
    return end + hn::CountTrue(kTag, mask);
  }
  // Narrower targets emulate Compress slowly, and a sorted scene has few partial masks.
  if (hn::AllTrue(kTag, mask)) {
    hn::StoreU(columns, kIndexTag, end);
    return end + kLanes;
  }
  std::array<uint8_t, 8> bytes{};
  hn::StoreMaskBits(kTag, mask, bytes.data());
  for (uint32_t bits = bytes[0]; bits != 0; bits &= bits - 1)
    *end++ = index + std::countr_zero(bits);
  return end;
}

size_t ClassifyColumnsImpl(const RangeArrays& ranges, RangeQuery query, ColumnVolumes& result,
                           uint32_t* remaining) {
  uint32_t* end = remaining;
  for (size_t index = 0; index < result.column_count; index += kLanes) {
    const Vector distance = hn::Sqrt(ComputeSquares(ranges.positions, index, query.center));
    const Mask is_near = hn::And(
        distance <= Splat(query.notice_radius) + hn::Load(kTag, &ranges.notice_margins[index]),
        hn::FirstN(kTag, std::min(result.column_count - index, kLanes)));
    Mask is_heard = hn::And(
        is_near, distance + hn::Load(kTag, &ranges.stale_margins[index]) <= Splat(query.range));
    const auto tags = hn::LoadU(kIndexTag, &ranges.tags[index]);
    for (const uint32_t tag : query.excluded_tags) {
      is_heard = hn::AndNot(hn::RebindMask(kTag, tags == hn::Set(kIndexTag, tag)), is_heard);
    }
    hn::Store(distance, kTag, &result.distances[index]);
    hn::Store(hn::IfThenElseZero(is_heard, Splat(1)), kTag, &result.volumes[index]);
    Mask is_remaining = hn::AndNot(is_heard, is_near);
    if (hn::AllFalse(kTag, is_remaining)) continue;
    is_remaining = hn::And(is_remaining, hn::Or(distance <= Splat(query.outer_range),
                                                FindUnrefutedLanes(ranges, query, index)));
    end = AppendColumns(is_remaining, index, end);
  }
  return end - remaining;
}

size_t ListHeardColumnsImpl(const ColumnVolumes& volumes, float radius, uint32_t* columns) {
  uint32_t* end = columns;
  for (size_t index = 0; index < volumes.column_count; index += kLanes) {
    end = AppendColumns(hn::And(LoadHeardMask(volumes, index),
                                hn::Load(kTag, &volumes.distances[index]) <= Splat(radius)),
                        index, end);
  }
  return end - columns;
}

float FindMaxDistanceImpl(const ColumnVolumes& volumes, const AlignedSamples& margins,
                          float limit) {
  Vector maxima = hn::Zero(kTag);
  for (size_t index = 0; index < volumes.column_count; index += kLanes) {
    const Vector sums = hn::Load(kTag, &volumes.distances[index]) + hn::Load(kTag, &margins[index]);
    maxima = hn::Max(
        maxima,
        hn::IfThenElseZero(hn::And(LoadHeardMask(volumes, index), sums <= Splat(limit)), sums));
  }
  return hn::GetLane(hn::MaxOfLanes(kTag, maxima));
}

std::array<float, 3> FindHeardMaximaImpl(const ColumnVolumes& volumes,
                                         const std::array<AlignedSamples, 3>& arrays) {
  Vector maxima[3] = {Splat(-INFINITY), Splat(-INFINITY), Splat(-INFINITY)};
  for (size_t index = 0; index < volumes.column_count; index += kLanes) {
    const Mask is_heard = LoadHeardMask(volumes, index);
#pragma GCC unroll 3
    for (size_t row = 0; row < arrays.size(); ++row) {
      maxima[row] = hn::IfThenElse(
          is_heard, hn::Max(maxima[row], hn::Load(kTag, &arrays[row][index])), maxima[row]);
    }
  }
  std::array<float, 3> result{};
  for (size_t row = 0; row < arrays.size(); ++row)
    result[row] = hn::GetLane(hn::MaxOfLanes(kTag, maxima[row]));
  return result;
}

size_t MuteColumnsBeyondImpl(const AlignedSamples& margins, float radius, ColumnVolumes& volumes) {
  size_t count = 0;
  for (size_t index = 0; index < volumes.column_count; index += kLanes) {
    const Mask is_beyond =
        hn::Load(kTag, &volumes.distances[index]) - hn::Load(kTag, &margins[index]) > Splat(radius);
    count += hn::CountTrue(kTag, hn::And(is_beyond, LoadHeardMask(volumes, index)));
    float* values = &volumes.volumes[index];
    hn::Store(hn::IfThenZeroElse(is_beyond, hn::Load(kTag, values)), kTag, values);
  }
  return count;
}

// The bit patterns have the order of the values. Unlike std::nth_element, this mispredicts no
// branch.
float FindRankedValueImpl(const AlignedSamples& values, size_t count) {
  const hn::RebindToSigned<decltype(kTag)> tag;
  int32_t bits = 0;
  for (int32_t bit = 1 << 30; bit > 0; bit >>= 1) {
    size_t lower_count = 0;
    for (size_t index = 0; index < values.size(); index += kLanes) {
      lower_count += hn::CountTrue(
          tag, hn::BitCast(tag, hn::Load(kTag, &values[index])) < hn::Set(tag, bits + bit));
    }
    bits += lower_count < count ? bit : 0;
  }
  return std::bit_cast<float>(bits);
}

}  // namespace
}  // namespace localemix::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace localemix {

HWY_EXPORT(ClassifyColumnsImpl);
HWY_EXPORT(ListHeardColumnsImpl);
HWY_EXPORT(FindMaxDistanceImpl);
HWY_EXPORT(FindHeardMaximaImpl);
HWY_EXPORT(MuteColumnsBeyondImpl);
HWY_EXPORT(FindRankedValueImpl);

size_t ClassifyColumns(const RangeArrays& ranges, const RangeQuery& query, ColumnVolumes& result,
                       uint32_t* remaining) {
  return HWY_DYNAMIC_DISPATCH(ClassifyColumnsImpl)(ranges, query, result, remaining);
}

size_t ListHeardColumns(const ColumnVolumes& volumes, float radius, uint32_t* columns) {
  return HWY_DYNAMIC_DISPATCH(ListHeardColumnsImpl)(volumes, radius, columns);
}

float FindMaxDistance(const ColumnVolumes& volumes, const AlignedSamples& margins, float limit) {
  return HWY_DYNAMIC_DISPATCH(FindMaxDistanceImpl)(volumes, margins, limit);
}

std::array<float, 3> FindHeardMaxima(const ColumnVolumes& volumes,
                                     const std::array<AlignedSamples, 3>& arrays) {
  return HWY_DYNAMIC_DISPATCH(FindHeardMaximaImpl)(volumes, arrays);
}

size_t MuteColumnsBeyond(const AlignedSamples& margins, float radius, ColumnVolumes& volumes) {
  return HWY_DYNAMIC_DISPATCH(MuteColumnsBeyondImpl)(margins, radius, volumes);
}

float FindRankedValue(const AlignedSamples& values, size_t count) {
  return HWY_DYNAMIC_DISPATCH(FindRankedValueImpl)(values, count);
}

}  // namespace localemix
#endif
