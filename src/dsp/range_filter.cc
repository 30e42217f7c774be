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

HWY_INLINE Vector ComputeDistances(const PositionArrays& positions, size_t index, Vector3 origin) {
  const Vector x = hn::Load(kTag, &positions.x[index]) - Splat(origin.x);
  const Vector y = hn::Load(kTag, &positions.y[index]) - Splat(origin.y);
  const Vector z = hn::Load(kTag, &positions.z[index]) - Splat(origin.z);
  return hn::Sqrt(hn::MulAdd(x, x, hn::MulAdd(y, y, z * z)));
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
    const Vector distance = ComputeDistances(ranges.positions, index, query.center);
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
    const Mask is_remaining = hn::AndNot(is_heard, is_near);
    if (!hn::AllFalse(kTag, is_remaining)) end = AppendColumns(is_remaining, index, end);
  }
  return end - remaining;
}

size_t ListHeardColumnsImpl(const ColumnVolumes& volumes, float radius, uint32_t* columns) {
  uint32_t* end = columns;
  for (size_t index = 0; index < volumes.column_count; index += kLanes) {
    end = AppendColumns(hn::And(hn::Load(kTag, &volumes.volumes[index]) > hn::Zero(kTag),
                                hn::Load(kTag, &volumes.distances[index]) <= Splat(radius)),
                        index, end);
  }
  return end - columns;
}

}  // namespace
}  // namespace localemix::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace localemix {

HWY_EXPORT(ClassifyColumnsImpl);
HWY_EXPORT(ListHeardColumnsImpl);

size_t ClassifyColumns(const RangeArrays& ranges, const RangeQuery& query, ColumnVolumes& result,
                       uint32_t* remaining) {
  return HWY_DYNAMIC_DISPATCH(ClassifyColumnsImpl)(ranges, query, result, remaining);
}

size_t ListHeardColumns(const ColumnVolumes& volumes, float radius, uint32_t* columns) {
  return HWY_DYNAMIC_DISPATCH(ListHeardColumnsImpl)(volumes, radius, columns);
}

}  // namespace localemix
#endif
