#include "dsp/spatializer.h"

#include <numbers>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "dsp/spatializer.cc"
#include <hwy/foreach_target.h>  // Compiles this file once for each instruction set.
#include <hwy/highway.h>

#include "dsp/simd_lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace localemix::HWY_NAMESPACE {
namespace {

constexpr float kPanDepth = 0.6F;  // The ears differ by 12 dB for a voice at the side.
// A voice fades over the last tenth of the range, so that leaving the range makes no click.
constexpr float kEdgeShare = 0.1F;
constexpr float kEdgeGain = 0.05F;
constexpr float kMinRampedChange = 0.02F;  // 0.17 dB.
constexpr float kMaxRoundingShift = 0.1F;  // Metres.
constexpr float kMaxNearStep = 1e-5F;      // Within the reference distance.
// The level of a crowd grows with the root of its size. At this size, it masks the movement of a
// voice at half the range.
constexpr float kMaskingVoiceCount = 512;
// A larger turn or step between two mixes changes all voices alike, so they do not mask it.
constexpr float kMaxMaskedTurn = 0.03F;  // Radians.
constexpr float kMaxMaskedStep = 1;      // Metres.
// So many rows are computed before they are rounded, so that their latencies overlap.
constexpr size_t kRowsPerPass = 8;

alignas(64) constexpr auto kUnitVolumes = [] {
  std::array<float, kBlockColumns> volumes{};
  volumes.fill(1);
  return volumes;
}();

struct StereoVector {
  Vector left;
  Vector right;
};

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
    return fade * ComputeFalloff(inverse, Splat(world_.reference_distance));
  }

  // The same for lanes with their own range and reference distance. `distance` is from the ears.
  HWY_INLINE Vector ComputeGain(Vector distance, Vector inverse, Vector avatar_distance,
                                Vector range, Vector reference_distance) const {
    const auto compute_fade = [&](Vector from, Vector width, float floor) HWY_ATTR {
      return hn::Clamp(hn::MulAdd((range - from) / width, Splat(1 - floor), Splat(floor)),
                       Splat(floor), Splat(1));
    };
    const Vector edge_width = range * Splat(kEdgeShare);
    const Vector fade = compute_fade(avatar_distance, edge_width, kEdgeGain);
    if (world_.curve == AttenuationCurve::kLinear) {
      return hn::Min(
          fade, compute_fade(distance, hn::Max(range - reference_distance, edge_width), floor_));
    }
    return fade * ComputeFalloff(inverse, reference_distance);
  }

 private:
  HWY_INLINE Vector ComputeFalloff(Vector inverse, Vector reference_distance) const {
    const Vector ratio = hn::Min(reference_distance * inverse, Splat(1));
    return world_.curve == AttenuationCurve::kInverse ? ratio : ratio * hn::Sqrt(ratio);
  }

  WorldSettings world_;
  float floor_ = kEdgeGain;  // The fade falls by `slope_` for each metre, to this at the range.
  float slope_ = 0;
};

uint64_t GetCustomMask(const GainScene& scene, size_t block) {
  return scene.reaches != nullptr ? scene.reaches->custom_columns.masks[block] : 0;
}

// Whether the gains of `job` in `block` depend on an ear offset, or on a column's own VoiceReach.
HWY_INLINE bool NeedsCustomGains(const GainScene& scene, const GainJob& job, size_t block) {
  return (GetCustomMask(scene, block) & job.heard.masks[block]) != 0 ||
         job.current.head.ear_offset != Vector3{} || job.previous.head.ear_offset != Vector3{};
}

// Copies of the pointers into one block, which the compiler can keep in registers. `IsCustom` is
// the result of NeedsCustomGains.
template <bool IsCustom>
class Panner {
 public:
  Panner(const GainScene& scene, const PositionArrays& positions, const Snapshot& snapshot,
         size_t block)
      : scene_(scene),
        block_(block),
        head_(snapshot.head),
        x_(&positions.x[block * kBlockColumns]),
        y_(&positions.y[block * kBlockColumns]),
        z_(&positions.z[block * kBlockColumns]),
        volumes_(snapshot.volumes != nullptr ? snapshot.volumes + block * kBlockColumns
                                             : kUnitVolumes.data()) {}

  // Sets `inverse` to 1 / the distance.
  HWY_INLINE StereoVector ComputeGains(const Attenuation& attenuation, size_t offset,
                                       Vector& inverse) const {
    const Vector x = hn::Load(kTag, x_ + offset) - Splat(head_.position.x);
    const Vector y = hn::Load(kTag, y_ + offset) - Splat(head_.position.y);
    const Vector z = hn::Load(kTag, z_ + offset) - Splat(head_.position.z);
    const Vector lateral =
        hn::MulAdd(x, Splat(kPanDepth * head_.right_x), y * Splat(kPanDepth * head_.right_y));
    constexpr float kMinSquare = 1e-12F;
    const Vector square = hn::MulAdd(x, x, hn::MulAdd(y, y, hn::MulAdd(z, z, Splat(kMinSquare))));
    inverse = ComputeInverseRoot(square);
    const Vector pan = lateral * hn::Min(inverse, Splat(1 / kMinPanDistance));
    Vector gain;
    if constexpr (IsCustom) {
      const Vector avatar_x = x + Splat(head_.ear_offset.x);
      const Vector avatar_y = y + Splat(head_.ear_offset.y);
      const Vector avatar_z = z + Splat(head_.ear_offset.z);
      const Vector avatar_square = hn::MulAdd(
          avatar_x, avatar_x,
          hn::MulAdd(avatar_y, avatar_y, hn::MulAdd(avatar_z, avatar_z, Splat(kMinSquare))));
      gain = attenuation.ComputeGain(
          square * inverse, inverse, avatar_square * ComputeInverseRoot(avatar_square),
          LoadReach(&ReachArrays::ranges, offset, scene_.world.hearing_range),
          LoadReferenceDistances(offset));
    } else {
      gain = attenuation.ComputeGain(square * inverse, inverse);
    }
    const Vector scale = hn::Load(kTag, volumes_ + offset) * gain *
                         ComputeInverseRoot(hn::MulAdd(pan + pan, pan, Splat(2)));
    return {hn::NegMulAdd(scale, pan, scale), hn::MulAdd(scale, pan, scale)};
  }

  HWY_INLINE Vector LoadReferenceDistances(size_t offset) const {
    return LoadReach(&ReachArrays::reference_distances, offset, scene_.world.reference_distance);
  }

 private:
  HWY_INLINE Vector LoadReach(AlignedSamples ReachArrays::*array, size_t offset,
                              float world_value) const {
    if (scene_.reaches == nullptr) return Splat(world_value);
    return hn::IfThenElse(
        MakeMask(GetCustomMask(scene_, block_) >> offset),
        hn::Load(kTag, &(scene_.reaches->*array)[block_ * kBlockColumns + offset]),
        Splat(world_value));
  }

  const GainScene& scene_;
  size_t block_;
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
  HWY_INLINE StereoVector LoadVector(size_t offset) const {
    return {hn::Load(kTag, &left[offset]), hn::Load(kTag, &right[offset])};
  }
  std::array<float, 2> GetGains(size_t offset) const { return {left[offset], right[offset]}; }
};

// The previous gains of one block minus the current ones. Only those of `ramp_mask` count.
struct BlockChanges {
  StereoBlock values;
  uint64_t ramp_mask = 0;

  // A change is judged as if the sum of both ears' gains were at least `masking_gain`.
  template <bool IsCustom>
  HWY_INLINE void ComputeChanges(const GainScene& scene, const Attenuation& attenuation,
                                 const GainJob& job, size_t block, const StereoBlock& gains,
                                 float masking_gain) {
    const Panner<IsCustom> previous(scene, scene.previous_positions, job.previous, block);
    const uint64_t heard_mask = job.heard.masks[block];
    uint64_t mask = 0;
    for (size_t offset = 0; offset < kBlockColumns && heard_mask >> offset != 0; offset += kLanes) {
      Vector inverse;
      const StereoVector before = previous.ComputeGains(attenuation, offset, inverse);
      const StereoVector now = gains.LoadVector(offset);
      const StereoVector change{before.left - now.left, before.right - now.right};
      values.StoreVector(change, offset);
      const Vector threshold =
          Splat(kMinRampedChange) * hn::Max(now.left + now.right, Splat(masking_gain));
      mask |= GetBits(hn::Abs(change.left) + hn::Abs(change.right) > threshold) << offset;
    }
    ramp_mask = mask & heard_mask;
  }
};

void AppendGains(size_t block, uint64_t mask, const StereoBlock& gains, const BlockChanges& changes,
                 std::vector<ColumnGains>& result) {
  VisitMask(mask, 0, [&](uint32_t offset) {
    ColumnGains& entry = result.emplace_back();
    entry.column = block * kBlockColumns + offset;
    entry.gains = gains.GetGains(offset);
    if ((changes.ramp_mask >> offset & 1) != 0) entry.changes = changes.values.GetGains(offset);
  });
}

template <bool IsCustom>
HWY_INLINE void AppendBlockGains(const GainScene& scene, const Attenuation& attenuation,
                                 size_t block, GainJob& job) {
  const uint64_t mask = job.heard.masks[block];
  const Panner<IsCustom> current(scene, scene.current_positions, job.current, block);
  StereoBlock gains;
  for (size_t offset = 0; offset < kBlockColumns && mask >> offset != 0; offset += kLanes) {
    Vector inverse;
    gains.StoreVector(current.ComputeGains(attenuation, offset, inverse), offset);
  }
  BlockChanges changes;
  changes.ComputeChanges<IsCustom>(scene, attenuation, job, block, gains, 0);
  AppendGains(block, mask, gains, changes, job.float_gains);
}

void ComputeGainsImpl(const GainScene& scene, GainJob& job) {
  const Attenuation attenuation(scene.world);
  job.float_gains.clear();
  for (size_t block = 0; block < job.heard.masks.size(); ++block) {
    if (NeedsCustomGains(scene, job, block)) {
      AppendBlockGains<true>(scene, attenuation, block, job);
    } else {
      AppendBlockGains<false>(scene, attenuation, block, job);
    }
  }
}

// Returns the step at which the largest lane of `peaks` has kMaxGainMantissa.
HWY_INLINE float ChooseStep(Vector peaks) {
  constexpr float kMinPeak = 1e-12F;
  return std::max(FindMaxLane(peaks), kMinPeak) * (1.0F / kMaxGainMantissa);
}

enum class Rounding : uint8_t { kGains, kChanges };

// `row.column_mask` and `row.step` are set.
template <Rounding Mode>
HWY_INLINE void RoundRow(const StereoBlock& block, GainRow& row) {
  static_assert(kPanDepth == 0.6F, "The shifts by 2 assume a ratio of 4 between the ears.");
  const hn::Rebind<int16_t, decltype(kTag)> tag;
  const Vector scale = Splat(1 / row.step);
  const uint64_t column_mask = row.column_mask;
  for (size_t offset = 0; offset < kBlockColumns; offset += kLanes) {
    const Mask mask = MakeMask(column_mask >> offset);
    const StereoVector values = block.LoadVector(offset);
    Words left = hn::NearestInt(hn::IfThenElseZero(mask, values.left * scale));
    Words right = hn::NearestInt(hn::IfThenElseZero(mask, values.right * scale));
    if constexpr (Mode == Rounding::kGains) {  // The pan must not exceed kPanDepth.
      left = hn::Max(left, hn::ShiftRight<2>(right + hn::Set(kWordTag, 3)));
      right = hn::Max(right, hn::ShiftRight<2>(left + hn::Set(kWordTag, 3)));
    }
    hn::Store(hn::DemoteTo(tag, left), tag, &row.left[offset]);
    hn::Store(hn::DemoteTo(tag, right), tag, &row.right[offset]);
  }
}

bool HasUnmaskedChange(const GainJob& job) {
  const Head& current = job.current.head;
  const Head& previous = job.previous.head;
  const Vector3 step = current.position - previous.position;
  return job.current.volumes != job.previous.volumes ||
         current.right_x * previous.right_x + current.right_y * previous.right_y <
             1 - kMaxMaskedTurn * kMaxMaskedTurn / 2 ||
         step.x * step.x + step.y * step.y + step.z * step.z > kMaxMaskedStep * kMaxMaskedStep;
}

// Computes and rounds the gains of one block of a crowd.
class BlockRounder {
 public:
  // The single-precision gains of one mix, between the two passes.
  struct FloatRow {
    StereoBlock gains;
    // Rounding changes the pan by up to step / (left + right), and the level by less. Within the
    // reference distance the level is constant, so no shift corresponds to a change.
    std::array<float, kBlockColumns> max_steps;
    float step;
    uint32_t mix_index;
  };

  BlockRounder(const GainScene& scene, size_t block, BlockGains rows)
      : scene_(scene), attenuation_(scene.world), block_(block), rows_(rows) {
    const float half_range = scene.world.hearing_range / 2;
    masking_gain_ = hn::GetLane(attenuation_.ComputeGain(Splat(half_range), Splat(1 / half_range)));
  }

  HWY_INLINE void ComputeRow(const GainJob& job, FloatRow& row) const {
    if (HWY_UNLIKELY(NeedsCustomGains(scene_, job, block_))) return ComputeCustomRow(job, row);
    ComputeRowAs<false>(job, row);
  }

  HWY_NOINLINE void ComputeCustomRow(const GainJob& job, FloatRow& row) const {
    ComputeRowAs<true>(job, row);
  }

  template <bool IsCustom>
  HWY_INLINE void ComputeRowAs(const GainJob& job, FloatRow& row) const {
    const Attenuation attenuation = attenuation_;
    const Panner<IsCustom> panner(scene_, scene_.current_positions, job.current, block_);
    Vector max_inverse = Splat(1 / (scene_.world.reference_distance + kMaxRoundingShift));
    const uint64_t mask = job.heard.masks[block_] & ~job.unrounded.masks[block_];
    Vector peaks = hn::Zero(kTag);
    for (size_t offset = 0; offset < kBlockColumns; offset += kLanes) {
      Vector inverse;
      const StereoVector gains = panner.ComputeGains(attenuation, offset, inverse);
      row.gains.StoreVector(gains, offset);
      if constexpr (IsCustom)
        max_inverse = Splat(1) / (panner.LoadReferenceDistances(offset) + Splat(kMaxRoundingShift));
      const Vector steps =
          (gains.left + gains.right) * inverse * Splat(kPanDepth * kMaxRoundingShift);
      hn::Store(hn::IfThenElse(inverse <= max_inverse, steps, Splat(kMaxNearStep)), kTag,
                &row.max_steps[offset]);
      peaks = hn::IfThenElse(MakeMask(mask >> offset),
                             hn::Max(peaks, hn::Max(gains.left, gains.right)), peaks);
    }
    row.step = ChooseStep(peaks);
  }

  HWY_INLINE void FinishRow(const FloatRow& source, GainJob& job) {
    const uint64_t heard_mask = job.heard.masks[block_];
    uint64_t coarse_mask = 0;
    for (size_t offset = 0; offset < kBlockColumns; offset += kLanes) {
      coarse_mask |= GetBits(hn::Load(kTag, &source.max_steps[offset]) < Splat(source.step))
                     << offset;
    }
    GainRow& row = rows_.steady[steady_count_];
    row.column_mask = heard_mask & ~job.unrounded.masks[block_];
    row.step = source.step;
    row.mix_index = source.mix_index;
    RoundRow<Rounding::kGains>(source.gains, row);
    if ((coarse_mask & row.column_mask) != 0) EraseInexactColumns(source, coarse_mask, row);
    const uint64_t mask = row.column_mask;
    steady_count_ += mask != 0 ? 1 : 0;

    float peak = source.step * kMaxGainMantissa;
    VisitMask(heard_mask & ~mask, 0, [&](uint32_t offset) {
      peak = std::max({peak, source.gains.left[offset], source.gains.right[offset]});
    });
    changes_.ramp_mask = 0;
    if (peak * peak * kMaskingVoiceCount >
            masking_gain_ * masking_gain_ * static_cast<float>(job.voice_count) ||
        HasUnmaskedChange(job))
      AddRampRow(source, job, mask);
    if (heard_mask != mask)
      AppendGains(block_, heard_mask & ~mask, source.gains, changes_, job.float_gains);
    if (job.is_audited) AuditRow(source, row, job);
  }

  BlockGains GetRows() const {
    return {rows_.steady.first(steady_count_), rows_.ramp.first(ramp_count_)};
  }

 private:
  // A step that is too large in the worst case still suits most columns.
  static HWY_NOINLINE void EraseInexactColumns(const FloatRow& source, uint64_t coarse_mask,
                                               GainRow& row) {
    const hn::Rebind<int16_t, decltype(kTag)> tag;
    const auto find_errors = [&](const int16_t* mantissas, Vector gains) HWY_ATTR {
      const Vector rounded = hn::ConvertTo(kTag, hn::PromoteTo(kWordTag, hn::Load(tag, mantissas)));
      return hn::Abs(hn::MulSub(rounded, Splat(row.step), gains));
    };
    uint64_t mask = 0;
    for (size_t offset = 0; offset < kBlockColumns; offset += kLanes) {
      const StereoVector gains = source.gains.LoadVector(offset);
      const Vector errors = hn::Max(find_errors(&row.left[offset], gains.left),
                                    find_errors(&row.right[offset], gains.right));
      mask |= GetBits(errors + errors > hn::Load(kTag, &source.max_steps[offset])) << offset;
    }
    mask &= coarse_mask & row.column_mask;
    row.column_mask &= ~mask;
    VisitMask(mask, 0, [&](uint32_t offset) { row.left[offset] = row.right[offset] = 0; });
  }

  HWY_NOINLINE void AddRampRow(const FloatRow& source, const GainJob& job, uint64_t rounded_mask) {
    const float masking_gain = masking_gain_ * std::numbers::sqrt2_v<float>;
    if (NeedsCustomGains(scene_, job, block_)) {
      changes_.ComputeChanges<true>(scene_, attenuation_, job, block_, source.gains, masking_gain);
    } else {
      changes_.ComputeChanges<false>(scene_, attenuation_, job, block_, source.gains, masking_gain);
    }
    const uint64_t mask = rounded_mask & changes_.ramp_mask;
    if (mask == 0) return;
    Vector peaks = hn::Zero(kTag);
    for (size_t offset = 0; offset < kBlockColumns; offset += kLanes) {
      const StereoVector values = changes_.values.LoadVector(offset);
      peaks =
          hn::Max(peaks, hn::IfThenElseZero(MakeMask(mask >> offset),
                                            hn::Max(hn::Abs(values.left), hn::Abs(values.right))));
    }
    GainRow& row = rows_.ramp[ramp_count_++];
    row.column_mask = mask;
    row.step = ChooseStep(peaks);
    row.mix_index = source.mix_index;
    RoundRow<Rounding::kChanges>(changes_.values, row);
  }

  HWY_NOINLINE void AuditRow(const FloatRow& source, const GainRow& row, GainJob& job) const {
    VisitMask(job.heard.masks[block_], 0, [&](uint32_t offset) {
      const bool is_rounded = (row.column_mask >> offset & 1) != 0;
      job.audited_gains.push_back(
          {static_cast<uint32_t>(block_ * kBlockColumns + offset),
           is_rounded ? row.GetGains(offset) : source.gains.GetGains(offset)});
    });
  }

  BlockChanges changes_{};  // Of the current row.
  const GainScene& scene_;
  Attenuation attenuation_;
  size_t block_;
  BlockGains rows_;
  size_t steady_count_ = 0;
  size_t ramp_count_ = 0;
  float masking_gain_ = 0;  // At half the range.
};

BlockGains ComputeBlockGainsImpl(const GainScene& scene, size_t block, std::span<GainJob> jobs,
                                 BlockGains rows) {
  BlockRounder rounder(scene, block, rows);
  std::array<BlockRounder::FloatRow, kRowsPerPass> float_rows;
  for (size_t next = 0; next < jobs.size();) {
    size_t count = 0;
    for (; next < jobs.size() && count < kRowsPerPass; ++next) {
      float_rows[count].mix_index = next;
      count += jobs[next].heard.masks[block] != 0 ? 1 : 0;
    }
    const std::span pass(float_rows.data(), count);
    for (BlockRounder::FloatRow& row : pass) rounder.ComputeRow(jobs[row.mix_index], row);
    for (const BlockRounder::FloatRow& row : pass) rounder.FinishRow(row, jobs[row.mix_index]);
  }
  return rounder.GetRows();
}

}  // namespace
}  // namespace localemix::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace localemix {

HWY_EXPORT(ComputeGainsImpl);
HWY_EXPORT(ComputeBlockGainsImpl);

void ComputeGains(const GainScene& scene, GainJob& job) {
  HWY_DYNAMIC_DISPATCH(ComputeGainsImpl)(scene, job);
}

BlockGains ComputeBlockGains(const GainScene& scene, size_t block, std::span<GainJob> jobs,
                             BlockGains rows) {
  return HWY_DYNAMIC_DISPATCH(ComputeBlockGainsImpl)(scene, block, jobs, rows);
}

}  // namespace localemix
#endif
