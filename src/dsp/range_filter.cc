#include "dsp/range_filter.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "dsp/range_filter.cc"
#include <hwy/foreach_target.h>  // Compiles this file once for each instruction set.
#include <hwy/highway.h>

#include "dsp/simd_lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace localemix::HWY_NAMESPACE {
namespace {

constexpr uint64_t kVectorMask = (uint64_t{1} << kLanes) - 1;

HWY_INLINE Vector ComputeSquares(Vector x, Vector y, Vector z) {
  return hn::MulAdd(x, x, hn::MulAdd(y, y, z * z));
}

HWY_INLINE Vector ComputeSquares(const PositionArrays& positions, size_t index, Vector3 origin) {
  return ComputeSquares(hn::Load(kTag, &positions.x[index]) - Splat(origin.x),
                        hn::Load(kTag, &positions.y[index]) - Splat(origin.y),
                        hn::Load(kTag, &positions.z[index]) - Splat(origin.z));
}

// False for a negative radius.
HWY_INLINE Mask IsWithinRadius(Vector squares, Vector radii) {
  return squares <= radii * hn::Abs(radii);
}

// Returns the bits of `predicate(index)` for the first `size` columns of a block, and possibly for
// the rest of the last vector.
template <typename Predicate>
HWY_INLINE uint64_t TestColumns(size_t block, size_t size, const Predicate& predicate) {
  uint64_t mask = 0;
  for (size_t offset = 0; offset < size; offset += kLanes)
    mask |= GetBits(predicate(block * kBlockColumns + offset)) << offset;
  return mask;
}

// Returns the bits of `mask` that pass `predicate(index)`. Reads only the vectors that have one.
template <typename Predicate>
HWY_INLINE uint64_t FilterColumns(size_t block, uint64_t mask, const Predicate& predicate) {
  uint64_t result = 0;
  for (uint64_t rest = mask; rest != 0;) {
    const size_t offset = std::countr_zero(rest) / kLanes * kLanes;
    result |= GetBits(predicate(block * kBlockColumns + offset)) << offset;
    rest &= ~(kVectorMask << offset);
  }
  return result & mask;
}

// Returns the lanes whose frames may be required, or are within RangeQuery::corridor.
HWY_INLINE Mask FindUnrefutedLanes(const RangeArrays& ranges, const RangeQuery& query,
                                   size_t index) {
  const Vector ages = hn::Load(kTag, &ranges.capture_ages[index]);
  const Vector radii = Splat(query.witness_range) + hn::Load(kTag, &ranges.frame_margins[index]);
  const PositionArrays& positions = ranges.frame_positions;
  Mask is_unrefuted = radii > hn::Zero(kTag);
  for (const RangeWitness& witness : query.witnesses) {
    const Vector excess = hn::Max(ages - Splat(witness.max_age), Splat(witness.min_age) - ages);
    const Vector radius =
        radii + hn::IfThenElseZero(excess > hn::Zero(kTag), excess * Splat(witness.speed));
    is_unrefuted = hn::And(is_unrefuted,
                           ComputeSquares(positions, index, witness.position) <= radius * radius);
  }
  const auto& [origin, velocity, radius] = query.corridor;
  if (radius < 0) return is_unrefuted;
  const Vector pose_ages = hn::Load(kTag, &ranges.frame_pose_ages[index]);
  const Vector squares =
      ComputeSquares(hn::MulAdd(pose_ages, Splat(velocity.x),
                                hn::Load(kTag, &positions.x[index]) - Splat(origin.x)),
                     hn::MulAdd(pose_ages, Splat(velocity.y),
                                hn::Load(kTag, &positions.y[index]) - Splat(origin.y)),
                     hn::MulAdd(pose_ages, Splat(velocity.z),
                                hn::Load(kTag, &positions.z[index]) - Splat(origin.z)));
  return hn::Or(is_unrefuted, squares <= Splat(radius * radius));
}

HWY_INLINE uint64_t FindUnmaskedColumns(const ReachArrays& reaches, size_t block,
                                        GroupMask hear_mask) {
  const uint64_t custom = reaches.custom_columns.masks[block];
  const auto* speak_masks = reinterpret_cast<const int32_t*>(reaches.speak_masks.data());
  const uint64_t unmasked = FilterColumns(block, custom, [&](size_t index) HWY_ATTR {
    const Words common = hn::LoadU(kWordTag, speak_masks + index) &
                         hn::Set(kWordTag, static_cast<int32_t>(hear_mask));
    return hn::RebindMask(kTag, common != hn::Zero(kWordTag));
  });
  return VoiceReach{}.IsAudibleWith(hear_mask) ? unmasked | ~custom : unmasked;
}

void ClassifyColumnsImpl(const RangeArrays& ranges, RangeQuery query, HeardColumns& result,
                         std::vector<uint32_t>& remaining) {
  // Vector stores may alias the arrays' own pointers, so these are copies.
  const float* x = ranges.positions.x.data();
  const float* y = ranges.positions.y.data();
  const float* z = ranges.positions.z.data();
  const float* stale_margins = ranges.stale_margins.data();
  const float* notice_margins = ranges.notice_margins.data();
  const auto* tags = reinterpret_cast<const int32_t*>(ranges.tags.data());
  float* squares = result.squares.data();
  for (size_t block = 0; block < result.columns.masks.size(); ++block) {
    const size_t size = std::min(ranges.column_count - block * kBlockColumns, kBlockColumns);
    uint64_t heard = 0;
    uint64_t near = 0;
    for (size_t offset = 0; offset < size; offset += kLanes) {
      const size_t index = block * kBlockColumns + offset;
      const Vector square = ComputeSquares(hn::Load(kTag, x + index) - Splat(query.center.x),
                                           hn::Load(kTag, y + index) - Splat(query.center.y),
                                           hn::Load(kTag, z + index) - Splat(query.center.z));
      hn::Store(square, kTag, squares + index);
      const Vector radii = Splat(query.notice_radius) + hn::Load(kTag, notice_margins + index);
      near |= GetBits(square <= radii * radii) << offset;
      const Vector ranges_left = Splat(query.range) - hn::Load(kTag, stale_margins + index);
      heard |= GetBits(IsWithinRadius(square, ranges_left)) << offset;
    }
    near &= UINT64_MAX >> (kBlockColumns - size);
    near &= FindUnmaskedColumns(ranges.reaches, block, query.hear_mask);
    heard &= near & ~ranges.irregular_columns.masks[block];
    for (const uint32_t tag : query.excluded_tags) {
      const Words tag_lanes = hn::Set(kWordTag, static_cast<int32_t>(tag));
      heard &= ~TestColumns(block, size, [&](size_t index) HWY_ATTR {
        return hn::RebindMask(kTag, hn::LoadU(kWordTag, tags + index) == tag_lanes);
      });
    }
    if (query.min_excluded_age < INFINITY) {
      heard &= TestColumns(block, size, [&](size_t index) HWY_ATTR {
        return hn::Load(kTag, &ranges.capture_ages[index]) < Splat(query.min_excluded_age);
      });
    }
    result.columns.masks[block] = heard;
    const uint64_t undecided = FilterColumns(block, near & ~heard, [&](size_t index) HWY_ATTR {
      return hn::Or(IsWithinRadius(hn::Load(kTag, squares + index), Splat(query.outer_range)),
                    FindUnrefutedLanes(ranges, query, index));
    });
    VisitMask(undecided, block * kBlockColumns,
              [&](uint32_t column) { remaining.push_back(column); });
  }
}

void ListHeardColumnsImpl(const HeardColumns& heard, float radius, std::vector<uint32_t>& columns) {
  const float* squares = heard.squares.data();
  const Vector max_square = Splat(radius * radius);
  for (size_t block = 0; block < heard.columns.masks.size(); ++block) {
    const uint64_t near = TestColumns(block, kBlockColumns, [&](size_t index) HWY_ATTR {
      return hn::Load(kTag, squares + index) <= max_square;
    });
    VisitMask(near & heard.columns.masks[block], block * kBlockColumns,
              [&](uint32_t column) { columns.push_back(column); });
  }
}

float FindMaxDistanceImpl(const HeardColumns& heard, const AlignedSamples& margins, float limit,
                          float tolerance) {
  Vector maxima = hn::Zero(kTag);
  for (size_t block = 0; block < heard.columns.masks.size(); ++block) {
    size_t index = block * kBlockColumns;
    for (uint64_t mask = heard.columns.masks[block]; mask != 0; mask >>= kLanes, index += kLanes) {
      const Vector sums =
          hn::Sqrt(hn::Load(kTag, &heard.squares[index])) + hn::Load(kTag, &margins[index]);
      maxima =
          hn::Max(maxima, hn::IfThenElseZero(hn::And(MakeMask(mask), sums <= Splat(limit)), sums));
    }
    if (!hn::AllFalse(kTag, maxima > Splat(limit - tolerance))) return limit;
  }
  return FindMaxLane(maxima);
}

size_t EraseColumnsBeyondImpl(const AlignedSamples& margins, float radius, HeardColumns& heard) {
  size_t count = 0;
  for (size_t block = 0; block < heard.columns.masks.size(); ++block) {
    uint64_t& mask = heard.columns.masks[block];
    const uint64_t beyond = FilterColumns(block, mask, [&](size_t index) HWY_ATTR {
      return hn::Sqrt(hn::Load(kTag, &heard.squares[index])) - hn::Load(kTag, &margins[index]) >
             Splat(radius);
    });
    count += std::popcount(beyond);
    mask &= ~beyond;
  }
  return count;
}

// The baseline of x86-64 lacks an instruction that counts bits.
size_t CountColumnsImpl(std::span<const uint64_t> masks) {
  size_t count = 0;
  for (const uint64_t mask : masks) count += std::popcount(mask);
  return count;
}

uint32_t FindRankedColumnImpl(std::span<const uint64_t> masks, size_t rank) {
  size_t block = 0;
  for (; rank >= static_cast<size_t>(std::popcount(masks[block])); ++block)
    rank -= std::popcount(masks[block]);
  uint64_t mask = masks[block];
  for (; rank > 0; --rank) mask &= mask - 1;
  return block * kBlockColumns + std::countr_zero(mask);
}

// A quickselect on bit masks. The squared distances of an even crowd are uniform, so an
// interpolated pivot leaves few candidates after a few passes.
float FindRankedDistanceImpl(const HeardColumns& heard, size_t count, float radius,
                             ColumnSet& candidates) {
  constexpr size_t kMaxListedCount = 16;
  constexpr int kMaxPassCount = 8;
  constexpr float kPivotBias = 0.05F;  // Towards the middle, so that the smaller part remains.
  std::vector<uint64_t>& masks = candidates.masks;
  masks.resize(heard.columns.masks.size());
  for (size_t block = 0; block < masks.size(); ++block) masks[block] &= heard.columns.masks[block];
  size_t candidate_count = CountColumnsImpl(masks);
  if (candidate_count < count) return INFINITY;
  absl::InlinedVector<uint64_t, kBlockColumns> near_masks(masks.size());
  float lower = 0;
  float upper = radius * radius;
  for (int pass = 0; pass < kMaxPassCount && candidate_count > kMaxListedCount; ++pass) {
    const float fraction = static_cast<float>(count) / static_cast<float>(candidate_count);
    const float pivot =
        lower + (upper - lower) * (fraction + (fraction < 0.5F ? kPivotBias : -kPivotBias));
    for (size_t block = 0; block < masks.size(); ++block) {
      near_masks[block] = FilterColumns(block, masks[block], [&](size_t index) HWY_ATTR {
        return hn::Load(kTag, &heard.squares[index]) <= Splat(pivot);
      });
    }
    const size_t near_count = CountColumnsImpl(near_masks);
    if (near_count >= count) {
      std::ranges::copy(near_masks, masks.begin());
      candidate_count = near_count;
      upper = pivot;
    } else {
      for (size_t block = 0; block < masks.size(); ++block) masks[block] &= ~near_masks[block];
      candidate_count -= near_count;
      count -= near_count;
      lower = pivot;
    }
  }
  absl::InlinedVector<float, kBlockColumns> squares;
  candidates.VisitColumns([&](uint32_t column) { squares.push_back(heard.squares[column]); });
  std::ranges::nth_element(squares, &squares[count - 1]);
  return std::sqrt(squares[count - 1]);
}

}  // namespace
}  // namespace localemix::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace localemix {

HWY_EXPORT(ClassifyColumnsImpl);
HWY_EXPORT(ListHeardColumnsImpl);
HWY_EXPORT(FindMaxDistanceImpl);
HWY_EXPORT(EraseColumnsBeyondImpl);
HWY_EXPORT(CountColumnsImpl);
HWY_EXPORT(FindRankedColumnImpl);
HWY_EXPORT(FindRankedDistanceImpl);

void ClassifyColumns(const RangeArrays& ranges, const RangeQuery& query, HeardColumns& result,
                     std::vector<uint32_t>& remaining) {
  result.columns.masks.resize(CountBlocks(ranges.column_count));
  if (result.squares.size() < ranges.column_count)
    result.squares.resize(RoundUp(ranges.column_count, kBlockColumns));
  remaining.clear();
  HWY_DYNAMIC_DISPATCH(ClassifyColumnsImpl)(ranges, query, result, remaining);
}

void ListHeardColumns(const HeardColumns& heard, float radius, std::vector<uint32_t>& columns) {
  columns.clear();
  HWY_DYNAMIC_DISPATCH(ListHeardColumnsImpl)(heard, radius, columns);
}

float FindMaxDistance(const HeardColumns& heard, const AlignedSamples& margins, float limit,
                      float tolerance) {
  return HWY_DYNAMIC_DISPATCH(FindMaxDistanceImpl)(heard, margins, limit, tolerance);
}

size_t EraseColumnsBeyond(const AlignedSamples& margins, float radius, HeardColumns& heard) {
  return HWY_DYNAMIC_DISPATCH(EraseColumnsBeyondImpl)(margins, radius, heard);
}

size_t ColumnSet::CountColumns() const { return HWY_DYNAMIC_DISPATCH(CountColumnsImpl)(masks); }

uint32_t ColumnSet::FindRankedColumn(size_t rank) const {
  return HWY_DYNAMIC_DISPATCH(FindRankedColumnImpl)(masks, rank);
}

float FindRankedDistance(const HeardColumns& heard, size_t count, float radius,
                         ColumnSet& candidates) {
  return HWY_DYNAMIC_DISPATCH(FindRankedDistanceImpl)(heard, count, radius, candidates);
}

}  // namespace localemix
#endif
