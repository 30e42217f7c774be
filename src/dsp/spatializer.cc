#include "dsp/spatializer.h"

#include <numbers>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "dsp/spatializer.cc"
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

constexpr float kPanDepth = 0.6F;  // The ears differ by 12 dB for a voice at the side.
// A voice fades over the last tenth of the range, so that leaving the range makes no click.
constexpr float kEdgeShare = 0.1F;
constexpr float kEdgeGain = 0.05F;
constexpr float kMinRampedChange = 0.02F;  // 0.17 dB.

struct Offsets {
  Vector x;
  Vector y;
  Vector squared_distance;
};

struct StereoVector {
  Vector left;
  Vector right;
};

Vector Splat(float value) { return hn::Set(kTag, value); }

HWY_INLINE Offsets LoadOffsets(const PositionArrays& positions, size_t index, Vector3 origin) {
  const Vector x = hn::Load(kTag, &positions.x[index]) - Splat(origin.x);
  const Vector y = hn::Load(kTag, &positions.y[index]) - Splat(origin.y);
  const Vector z = hn::Load(kTag, &positions.z[index]) - Splat(origin.z);
  return {x, y, hn::MulAdd(x, x, hn::MulAdd(y, y, z * z))};
}

// Falls linearly from 1 to `floor` over the last `width` metres of `range`.
HWY_INLINE Vector FadeToEdge(Vector distance, float range, float width, float floor) {
  const Vector share = (Splat(range) - distance) * Splat((1 - floor) / width);
  return hn::Clamp(share + Splat(floor), Splat(floor), Splat(1));
}

HWY_INLINE Vector Attenuate(WorldSettings world, Vector distance) {
  const float range = world.hearing_range;
  if (world.curve == AttenuationCurve::kLinear) {
    const float width = std::max(range - world.reference_distance, range * kEdgeShare);
    return FadeToEdge(distance, range, width, kEdgeGain * kEdgeGain);
  }
  const Vector reference = Splat(world.reference_distance);
  const Vector inverse = reference / hn::Max(distance, reference);
  const Vector gain = inverse * FadeToEdge(distance, range, range * kEdgeShare, kEdgeGain);
  return world.curve == AttenuationCurve::kInverse ? gain : gain * hn::Sqrt(inverse);
}

HWY_INLINE StereoVector ComputeStereoGains(WorldSettings world, Head head,
                                           const PositionArrays& positions, size_t index,
                                           Vector volume) {
  const Offsets offsets = LoadOffsets(positions, index, head.position);
  const Vector distance = hn::Sqrt(offsets.squared_distance);
  // The pan is `lateral / base`.
  const Vector lateral =
      offsets.x * Splat(kPanDepth * head.right_x) + offsets.y * Splat(kPanDepth * head.right_y);
  const Vector base = hn::Max(distance, Splat(kMinPanDistance));
  const Vector scale = volume * Attenuate(world, distance) /
                       hn::Sqrt(Splat(2) * hn::MulAdd(lateral, lateral, base * base));
  return {scale * (base - lateral), scale * (base + lateral)};
}

// Appends the columns of `mask`, whose first lane is `index`, and returns the new end.
HWY_INLINE uint32_t* AppendColumns(Mask mask, size_t index, uint32_t* end) {
  alignas(64) static constexpr uint32_t kLaneIndices[] = {0, 1, 2,  3,  4,  5,  6,  7,
                                                          8, 9, 10, 11, 12, 13, 14, 15};
  const auto columns = hn::Load(kIndexTag, kLaneIndices) + hn::Set(kIndexTag, index);
  hn::StoreU(hn::Compress(columns, hn::RebindMask(kIndexTag, mask)), kIndexTag, end);
  return end + hn::CountTrue(kTag, mask);
}

void ResetGains(size_t column_count, SparseGains& gains) {
  gains.blocks.assign(
      RoundUp(column_count, SparseGains::kBlockColumns) / SparseGains::kBlockColumns, {});
  gains.size = 0;
  if (gains.left.size() >= column_count) return;
  gains.left.resize(RoundUp(column_count, kMaxLanes));
  gains.right.resize(gains.left.size());
}

HWY_INLINE void AppendGains(StereoVector values, Mask mask, size_t index, SparseGains& gains) {
  std::array<uint8_t, 8> bits{};
  hn::StoreMaskBits(kTag, mask, bits.data());
  const size_t size = gains.size;
  SparseGains::Block& block = gains.blocks[index / SparseGains::kBlockColumns];
  if (block.column_mask == 0) block.offset = size;
  block.column_mask |= static_cast<uint64_t>(bits[0] | bits[1] << 8)
                       << index % SparseGains::kBlockColumns;
  hn::StoreU(hn::Compress(values.left, mask), kTag, &gains.left[size]);
  hn::StoreU(hn::Compress(values.right, mask), kTag, &gains.right[size]);
  gains.size = size + hn::CountTrue(kTag, mask);
}

size_t ClassifyColumnsImpl(const RangeArrays& ranges, RangeQuery query, ColumnVolumes& result,
                           uint32_t* remaining) {
  uint32_t* end = remaining;
  for (size_t index = 0; index < result.column_count; index += kLanes) {
    const Vector distance =
        hn::Sqrt(LoadOffsets(ranges.positions, index, query.center).squared_distance);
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
    end = AppendColumns(hn::AndNot(is_heard, is_near), index, end);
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

HWY_INLINE Vector LoadVolumes(const Snapshot& snapshot, size_t index, Vector steady_volumes) {
  return snapshot.volumes.empty() ? steady_volumes : hn::Load(kTag, &snapshot.volumes[index]);
}

void ComputeGainsImpl(WorldSettings world, Snapshot current, Snapshot previous,
                      const ColumnVolumes& volumes, RampRule rule, SparseGains& gains,
                      SparseGains& changes) {
  ResetGains(volumes.column_count, gains);
  ResetGains(volumes.column_count, changes);
  const Vector masking_gain =
      rule == RampRule::kCrowd
          ? Attenuate(world, Splat(world.hearing_range / 2)) * Splat(std::numbers::sqrt2_v<float>)
          : hn::Zero(kTag);
  for (size_t index = 0; index < volumes.column_count; index += kLanes) {
    const Vector volume = hn::Load(kTag, &volumes.volumes[index]);
    const Mask is_heard = volume > hn::Zero(kTag);
    if (hn::AllFalse(kTag, is_heard)) continue;
    const StereoVector now = ComputeStereoGains(world, current.head, current.positions, index,
                                                LoadVolumes(current, index, volume));
    const StereoVector before = ComputeStereoGains(world, previous.head, previous.positions, index,
                                                   LoadVolumes(previous, index, volume));
    AppendGains(now, is_heard, index, gains);
    const StereoVector change{before.left - now.left, before.right - now.right};
    const Mask is_audible = hn::Abs(change.left) + hn::Abs(change.right) >
                            Splat(kMinRampedChange) * hn::Max(now.left + now.right, masking_gain);
    if (!hn::AllFalse(kTag, is_audible)) AppendGains(change, is_audible, index, changes);
  }
}

}  // namespace
}  // namespace localemix::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace localemix {

HWY_EXPORT(ClassifyColumnsImpl);
HWY_EXPORT(ListHeardColumnsImpl);
HWY_EXPORT(ComputeGainsImpl);

size_t ClassifyColumns(const RangeArrays& ranges, const RangeQuery& query, ColumnVolumes& result,
                       uint32_t* remaining) {
  return HWY_DYNAMIC_DISPATCH(ClassifyColumnsImpl)(ranges, query, result, remaining);
}

size_t ListHeardColumns(const ColumnVolumes& volumes, float radius, uint32_t* columns) {
  return HWY_DYNAMIC_DISPATCH(ListHeardColumnsImpl)(volumes, radius, columns);
}

void ComputeGains(const WorldSettings& world, const Snapshot& current, const Snapshot& previous,
                  const ColumnVolumes& volumes, RampRule rule, SparseGains& gains,
                  SparseGains& changes) {
  HWY_DYNAMIC_DISPATCH(ComputeGainsImpl)(world, current, previous, volumes, rule, gains, changes);
}

}  // namespace localemix
#endif
