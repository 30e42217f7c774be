#include "dsp/spatializer.h"

#include <bit>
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
using Vector = hn::Vec<decltype(kTag)>;
using Mask = hn::Mask<decltype(kTag)>;

constexpr float kPanDepth = 0.6F;  // The ears differ by 12 dB for a voice at the side.
// A voice fades over the last tenth of the range, so that leaving the range makes no click.
constexpr float kEdgeShare = 0.1F;
constexpr float kEdgeGain = 0.05F;
constexpr float kMinRampedChange = 0.02F;  // 0.17 dB.
constexpr float kMaxRoundingShift = 0.1F;  // Metres.

struct StereoVector {
  Vector left;
  Vector right;
};

Vector Splat(float value) { return hn::Set(kTag, value); }

HWY_INLINE uint64_t GetBits(Mask mask) {
  std::array<uint8_t, 8> bytes{};
  hn::StoreMaskBits(kTag, mask, bytes.data());
  return bytes[0] | bytes[1] << 8;
}

// A square root and a division take four times as long on AVX-512.
HWY_INLINE Vector ComputeInverseRoot(Vector square) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX2
  const Vector estimate = hn::ApproximateReciprocalSqrt(square);
  return estimate * hn::NegMulAdd(Splat(0.5F) * square * estimate, estimate, Splat(1.5F));
#else
  return Splat(1) / hn::Sqrt(square);
#endif
}

class Attenuation {
 public:
  explicit Attenuation(const WorldSettings& world) : world_(world) {
    float width = world.hearing_range * kEdgeShare;
    if (world.curve == AttenuationCurve::kLinear) {
      width = std::max(world.hearing_range - world.reference_distance, width);
      floor_ *= kEdgeGain;
    }
    slope_ = (1 - floor_) / width;
  }

  // `inverse` is 1 / `distance`.
  HWY_INLINE Vector ComputeGain(Vector distance, Vector inverse) const {
    const Vector fade =
        hn::Clamp(hn::MulAdd(Splat(world_.hearing_range) - distance, Splat(slope_), Splat(floor_)),
                  Splat(floor_), Splat(1));
    if (world_.curve == AttenuationCurve::kLinear) return fade;
    const Vector ratio = hn::Min(Splat(world_.reference_distance) * inverse, Splat(1));
    return fade * (world_.curve == AttenuationCurve::kInverse ? ratio : ratio * hn::Sqrt(ratio));
  }

 private:
  WorldSettings world_;
  float floor_ = kEdgeGain;  // The fade falls by `slope_` for each metre, to this at the range.
  float slope_ = 0;
};

// A copy of a Snapshot's pointers, which the compiler can keep in registers.
class Panner {
 public:
  explicit Panner(const Snapshot& snapshot, const ColumnVolumes& steady)
      : head_(snapshot.head),
        x_(snapshot.positions.x.data()),
        y_(snapshot.positions.y.data()),
        z_(snapshot.positions.z.data()),
        volumes_(snapshot.volumes.empty() ? steady.volumes.data() : snapshot.volumes.data()) {}

  HWY_INLINE StereoVector ComputeGains(const Attenuation& attenuation, size_t index,
                                       Vector& distance) const {
    const Vector x = hn::Load(kTag, x_ + index) - Splat(head_.position.x);
    const Vector y = hn::Load(kTag, y_ + index) - Splat(head_.position.y);
    const Vector z = hn::Load(kTag, z_ + index) - Splat(head_.position.z);
    const Vector lateral =
        hn::MulAdd(x, Splat(kPanDepth * head_.right_x), y * Splat(kPanDepth * head_.right_y));
    constexpr float kMinSquare = 1e-12F;
    const Vector square = hn::MulAdd(x, x, hn::MulAdd(y, y, hn::MulAdd(z, z, Splat(kMinSquare))));
    const Vector inverse = ComputeInverseRoot(square);
    distance = square * inverse;
    const Vector pan = lateral * hn::Min(inverse, Splat(1 / kMinPanDistance));
    const Vector scale = hn::Load(kTag, volumes_ + index) *
                         attenuation.ComputeGain(distance, inverse) *
                         ComputeInverseRoot(hn::MulAdd(pan + pan, pan, Splat(2)));
    return {hn::NegMulAdd(scale, pan, scale), hn::MulAdd(scale, pan, scale)};
  }

 private:
  Head head_;
  const float* x_;
  const float* y_;
  const float* z_;
  const float* volumes_;
};

struct alignas(64) StereoBlock {
  std::array<float, kBlockColumns> left;
  std::array<float, kBlockColumns> right;

  HWY_INLINE void StoreVector(StereoVector values, size_t offset) {
    hn::Store(values.left, kTag, &left[offset]);
    hn::Store(values.right, kTag, &right[offset]);
  }
  // The columns outside `column_mask` read as 0.
  HWY_INLINE StereoVector LoadVector(uint64_t column_mask, size_t offset) const {
    const auto bytes = std::bit_cast<std::array<uint8_t, 8>>(column_mask >> offset);
    const Mask mask = hn::LoadMaskBits(kTag, bytes.data());
    return {hn::MaskedLoad(mask, kTag, &left[offset]), hn::MaskedLoad(mask, kTag, &right[offset])};
  }

  // Returns the step at which the largest value of `column_mask` has kMaxGainMantissa.
  HWY_INLINE float ChooseStep(uint64_t column_mask) const {
    constexpr float kMinPeak = 1e-12F;
    Vector peaks = Splat(kMinPeak);
    for (size_t offset = 0; offset < kBlockColumns; offset += kLanes) {
      const StereoVector values = LoadVector(column_mask, offset);
      peaks = hn::Max(peaks, hn::Max(hn::Abs(values.left), hn::Abs(values.right)));
    }
    return hn::GetLane(hn::MaxOfLanes(kTag, peaks)) * (1.0F / kMaxGainMantissa);
  }
};

// The single-precision gains of one block of columns. Only those of the masks are set.
struct GainBlock {
  StereoBlock gains;
  StereoBlock changes;
  std::array<float, kBlockColumns> distances{};
  size_t first_column = 0;
  uint64_t heard_mask = 0;
  uint64_t ramp_mask = 0;

  void AppendColumns(uint64_t column_mask, std::vector<ColumnGains>& result) const {
    for (; column_mask != 0; column_mask &= column_mask - 1) {
      const int offset = std::countr_zero(column_mask);
      ColumnGains& entry = result.emplace_back();
      entry.column = first_column + offset;
      entry.gains = {gains.left[offset], gains.right[offset]};
      if ((ramp_mask >> offset & 1) != 0)
        entry.changes = {changes.left[offset], changes.right[offset]};
    }
  }
};

class GainCalculator {
 public:
  explicit GainCalculator(const GainQuery& query)
      : attenuation_(query.world),
        current_(query.current, query.volumes),
        previous_(query.previous, query.volumes),
        volumes_(query.volumes.volumes.data()),
        column_count_(query.volumes.column_count) {}

  // A change is judged as if the sum of both ears' gains were at least `masking_gain`.
  HWY_INLINE void ComputeBlock(size_t first_column, Vector masking_gain, GainBlock& block) const {
    uint64_t heard_mask = 0;
    uint64_t ramp_mask = 0;
    const size_t size = std::min(column_count_ - first_column, kBlockColumns);
    for (size_t offset = 0; offset < size; offset += kLanes) {
      const size_t index = first_column + offset;
      const uint64_t heard_bits = GetBits(hn::Load(kTag, volumes_ + index) > hn::Zero(kTag));
      if (heard_bits == 0) continue;
      Vector distance;
      const StereoVector before = previous_.ComputeGains(attenuation_, index, distance);
      const StereoVector now = current_.ComputeGains(attenuation_, index, distance);
      hn::Store(distance, kTag, &block.distances[offset]);
      const StereoVector change{before.left - now.left, before.right - now.right};
      block.gains.StoreVector(now, offset);
      block.changes.StoreVector(change, offset);
      const Vector threshold =
          Splat(kMinRampedChange) * hn::Max(now.left + now.right, masking_gain);
      heard_mask |= heard_bits << offset;
      ramp_mask |= GetBits(hn::Abs(change.left) + hn::Abs(change.right) > threshold) << offset;
    }
    block.first_column = first_column;
    block.heard_mask = heard_mask;
    block.ramp_mask = ramp_mask;
  }

 private:
  Attenuation attenuation_;
  Panner current_;
  Panner previous_;
  const float* volumes_;
  size_t column_count_;
};

// Returns the columns whose gains are too small for `step`. Rounding changes the pan by up to
// step / (left + right), and the level by less. Within the reference distance the level is
// constant, so no shift corresponds to a change.
HWY_INLINE uint64_t FindCoarseColumns(const GainQuery& query, const GainBlock& block, float step) {
  const Vector min_gain_per_metre = Splat(step * (1 / (kPanDepth * kMaxRoundingShift)));
  const Vector min_distance = Splat(query.world.reference_distance + kMaxRoundingShift);
  uint64_t mask = 0;
  for (size_t offset = 0; offset < kBlockColumns; offset += kLanes) {
    const StereoVector gains = block.gains.LoadVector(block.heard_mask, offset);
    const Vector distance = hn::Load(kTag, &block.distances[offset]);
    mask |= GetBits(hn::Or(gains.left + gains.right < distance * min_gain_per_metre,
                           distance < min_distance))
            << offset;
  }
  return mask;
}

enum class Rounding : uint8_t { kGains, kChanges };

template <Rounding Mode>
HWY_INLINE void RoundBlock(const StereoBlock& block, GainMatrix::BlockHeader header,
                           GainMatrix::BlockMantissas& mantissas) {
  static_assert(kPanDepth == 0.6F, "The shifts by 2 assume a ratio of 4 between the ears.");
  const hn::RebindToSigned<decltype(kTag)> word_tag;
  const hn::Rebind<int16_t, decltype(kTag)> tag;
  const Vector scale = Splat(1 / header.step);
  for (size_t offset = 0; offset < kBlockColumns; offset += kLanes) {
    const StereoVector values = block.LoadVector(header.column_mask, offset);
    auto left = hn::NearestInt(values.left * scale);
    auto right = hn::NearestInt(values.right * scale);
    if constexpr (Mode == Rounding::kGains) {  // The pan must not exceed kPanDepth.
      left = hn::Max(left, hn::ShiftRight<2>(right + hn::Set(word_tag, 3)));
      right = hn::Max(right, hn::ShiftRight<2>(left + hn::Set(word_tag, 3)));
    }
    hn::Store(hn::DemoteTo(tag, left), tag, &mantissas.left[offset]);
    hn::Store(hn::DemoteTo(tag, right), tag, &mantissas.right[offset]);
  }
}

void ComputeGainsImpl(const GainQuery& query, std::vector<ColumnGains>& result) {
  const GainCalculator calculator(query);
  GainBlock block;
  result.clear();
  for (size_t first = 0; first < query.volumes.column_count; first += kBlockColumns) {
    calculator.ComputeBlock(first, hn::Zero(kTag), block);
    block.AppendColumns(block.heard_mask, result);
  }
}

void ComputeCrowdGainsImpl(const GainQuery& query, std::span<const uint64_t> unrounded_masks,
                           const GainRow& row, std::vector<ColumnGains>& result) {
  const GainCalculator calculator(query);
  const float half_range = query.world.hearing_range / 2;
  const Vector masking_gain =
      Attenuation(query.world).ComputeGain(Splat(half_range), Splat(1 / half_range)) *
      Splat(std::numbers::sqrt2_v<float>);
  GainBlock block;
  result.clear();
  for (size_t index = 0; index < unrounded_masks.size(); ++index) {
    calculator.ComputeBlock(index * kBlockColumns, masking_gain, block);
    uint64_t mask = block.heard_mask & ~unrounded_masks[index];
    if (mask != 0) {
      const float step = block.gains.ChooseStep(mask);
      mask &= ~FindCoarseColumns(query, block, step);
      row.steady.GetHeaders(index)[row.index] = {mask, step};
      RoundBlock<Rounding::kGains>(block.gains, {mask, step},
                                   row.steady.GetMantissas(index)[row.index]);
    }
    if (const uint64_t ramp_mask = mask & block.ramp_mask; ramp_mask != 0) {
      const GainMatrix::BlockHeader header{ramp_mask, block.changes.ChooseStep(ramp_mask)};
      row.ramp.GetHeaders(index)[row.index] = header;
      RoundBlock<Rounding::kChanges>(block.changes, header,
                                     row.ramp.GetMantissas(index)[row.index]);
    }
    block.AppendColumns(block.heard_mask & ~mask, result);
  }
}

}  // namespace
}  // namespace localemix::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace localemix {

HWY_EXPORT(ComputeGainsImpl);
HWY_EXPORT(ComputeCrowdGainsImpl);

void ComputeGains(const GainQuery& query, std::vector<ColumnGains>& result) {
  HWY_DYNAMIC_DISPATCH(ComputeGainsImpl)(query, result);
}

void ComputeCrowdGains(const GainQuery& query, std::span<const uint64_t> unrounded_masks,
                       const GainRow& row, std::vector<ColumnGains>& result) {
  HWY_DYNAMIC_DISPATCH(ComputeCrowdGainsImpl)(query, unrounded_masks, row, result);
}

}  // namespace localemix
#endif
