#include "mixing/spatializer.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "mixing/spatializer.cc"
#include <hwy/foreach_target.h>  // Compiles this file once for each instruction set.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace localemix::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::CappedTag<float, kMaxLanes> kTag;
constexpr size_t kLanes = hn::MaxLanes(kTag);
using Vector = hn::Vec<decltype(kTag)>;

constexpr float kPanDepth = 0.6F;  // The ears differ by 12 dB for a voice at the side.
// A voice fades over the last tenth of the range, so that leaving the range makes no click.
constexpr float kEdgeShare = 0.1F;
constexpr float kEdgeGain = 0.05F;
constexpr float kMinRampedChange = 0.02F;  // 0.17 dB.

struct Offsets {
  Vector x;
  Vector y;
  Vector distance;
};

Vector Splat(float value) { return hn::Set(kTag, value); }

HWY_INLINE Offsets LoadOffsets(const PositionArrays& positions, size_t index, Vector3 origin) {
  const Vector x = hn::Load(kTag, &positions.x[index]) - Splat(origin.x);
  const Vector y = hn::Load(kTag, &positions.y[index]) - Splat(origin.y);
  const Vector z = hn::Load(kTag, &positions.z[index]) - Splat(origin.z);
  return {x, y, hn::Sqrt(hn::MulAdd(x, x, hn::MulAdd(y, y, z * z)))};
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

size_t FindWithinRadiusImpl(const PositionArrays& positions, std::span<const float> margins,
                            Vector3 center, float radius, float* distances, uint32_t* indices) {
  const hn::RebindToUnsigned<decltype(kTag)> index_tag;
  auto lane_indices = hn::Iota(index_tag, 0);
  size_t count = 0;
  for (size_t index = 0; index < margins.size(); index += kLanes) {
    const Vector distance = LoadOffsets(positions, index, center).distance;
    hn::StoreU(distance, kTag, distances + index);
    const auto is_within = hn::And(distance <= Splat(radius) + hn::LoadU(kTag, &margins[index]),
                                   hn::FirstN(kTag, std::min(margins.size() - index, kLanes)));
    const auto selected = hn::Compress(lane_indices, hn::RebindMask(index_tag, is_within));
    hn::StoreU(selected, index_tag, indices + count);
    count += hn::CountTrue(kTag, is_within);
    lane_indices += hn::Set(index_tag, kLanes);
  }
  return count;
}

void ComputeGainsImpl(WorldSettings world, Head head, const PositionArrays& positions,
                      std::span<const float> volumes, MatrixView gains) {
  for (size_t index = 0; index < volumes.size(); index += kLanes) {
    const Offsets offsets = LoadOffsets(positions, index, head.position);
    const Vector lateral = offsets.x * Splat(head.right_x) + offsets.y * Splat(head.right_y);
    const Vector pan =
        Splat(kPanDepth) * lateral / hn::Max(offsets.distance, Splat(kMinPanDistance));
    const Vector gain = hn::LoadU(kTag, &volumes[index]) * Attenuate(world, offsets.distance) /
                        hn::Sqrt(Splat(2) * hn::MulAdd(pan, pan, Splat(1)));
    hn::StoreU(hn::NegMulAdd(gain, pan, gain), kTag, gains.GetRow(0) + index);
    hn::StoreU(hn::MulAdd(gain, pan, gain), kTag, gains.GetRow(1) + index);
  }
}

void SubtractGainsImpl(MatrixView gains, size_t column_count, MatrixView previous_gains) {
  for (size_t index = 0; index < column_count; index += kLanes) {
    const Vector left = hn::LoadU(kTag, gains.GetRow(0) + index);
    const Vector right = hn::LoadU(kTag, gains.GetRow(1) + index);
    const Vector left_change = hn::LoadU(kTag, previous_gains.GetRow(0) + index) - left;
    const Vector right_change = hn::LoadU(kTag, previous_gains.GetRow(1) + index) - right;
    const auto is_audible =
        hn::Abs(left_change) + hn::Abs(right_change) > Splat(kMinRampedChange) * (left + right);
    hn::StoreU(hn::IfThenElseZero(is_audible, left_change), kTag, previous_gains.GetRow(0) + index);
    hn::StoreU(hn::IfThenElseZero(is_audible, right_change), kTag,
               previous_gains.GetRow(1) + index);
  }
}

}  // namespace
}  // namespace localemix::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace localemix {

HWY_EXPORT(FindWithinRadiusImpl);
HWY_EXPORT(ComputeGainsImpl);
HWY_EXPORT(SubtractGainsImpl);

size_t FindWithinRadius(const PositionArrays& positions, std::span<const float> margins,
                        Vector3 center, float radius, float* distances, uint32_t* indices) {
  return HWY_DYNAMIC_DISPATCH(FindWithinRadiusImpl)(positions, margins, center, radius, distances,
                                                    indices);
}

void ComputeGains(const WorldSettings& world, const Head& head, const PositionArrays& positions,
                  std::span<const float> volumes, MatrixView gains) {
  HWY_DYNAMIC_DISPATCH(ComputeGainsImpl)(world, head, positions, volumes, gains);
}

void SubtractGains(MatrixView gains, size_t column_count, MatrixView previous_gains) {
  HWY_DYNAMIC_DISPATCH(SubtractGainsImpl)(gains, column_count, previous_gains);
}

}  // namespace localemix
#endif
