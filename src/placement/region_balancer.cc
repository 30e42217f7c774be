#include "placement/region_balancer.h"

#include <algorithm>
#include <numeric>

namespace localemix {
namespace {

// A mixer's fill is its load divided by its capacity, or the same for its listeners if that is
// higher. It sheds above a multiple of its site's fill, which is lower in a nearly full site.
constexpr float kMinSheddingFill = 0.8F;
constexpr float kSheddingFillRatio = 1.3F;
constexpr float kTightSheddingFillRatio = 1.06F;
// Punctual mixers take the regions of late ones up to this, which keeps their headroom for bursts.
constexpr float kMaxPunctualFill = 0.7F;
// A region returns to a default mixer that stays below this share of the site's fill, or of the
// second value in an emptier site.
constexpr float kReturnFillRatio = 0.95F;
constexpr float kMinSiteFill = 0.55F;
// Of the site's listeners: those whose regions may move in one solve, unless a mixer is overfull.
constexpr float kMaxMoveShare = 0.02F;

class RegionBalancer {
 public:
  RegionBalancer(std::span<const LiveMixer> mixers, std::span<const BaseLoad> base_loads,
                 std::span<WholeRegion> regions)
      : mixers_(mixers), loads_(base_loads.begin(), base_loads.end()), regions_(regions) {
    std::ranges::stable_sort(regions_, {}, &WholeRegion::move_cost);
    for (const WholeRegion& region : regions_) AddRegion(region, 1);
    float capacity = 0;
    for (size_t mixer = 0; mixer < mixers_.size(); ++mixer) {
      site_fill_ += GetFill(mixer) * mixers_[mixer].capacity;
      capacity += mixers_[mixer].capacity;
      move_quota_ += kMaxMoveShare * loads_[mixer].listener_count;
    }
    site_fill_ /= capacity;
    shedding_fill_ = std::max(std::clamp(kSheddingFillRatio * site_fill_, kMinSheddingFill, 1.0F),
                              kTightSheddingFillRatio * site_fill_);
  }

  void MoveRegions() {
    const float settled_fill = std::midpoint(site_fill_, shedding_fill_);
    for (size_t mixer = 0; mixer < mixers_.size(); ++mixer) {
      if (GetFill(mixer) > shedding_fill_) ShedRegions(mixer, settled_fill, settled_fill);
      if (const float share = mixers_[mixer].punctual_share; share < 1 && GetFill(mixer) > share)
        ShedRegions(mixer, share, 0);
      RestoreJoinRoom(mixer);
    }
    for (WholeRegion& region : regions_) ReturnToDefaultMixer(region);
  }

 private:
  float GetLoad(const WholeRegion& region, size_t mixer) const {
    return loads_[mixer].has_crowd ? region.failover_load : region.load;
  }
  void AddRegion(const WholeRegion& region, float sign) {
    loads_[region.mixer].load += sign * GetLoad(region, region.mixer);
    loads_[region.mixer].listener_count += sign * region.listener_count;
  }
  // With `region` added, or removed if `sign` is -1.
  float GetFill(size_t mixer, const WholeRegion& region = {}, float sign = 1) const {
    return std::max((loads_[mixer].load + sign * GetLoad(region, mixer)) / mixers_[mixer].capacity,
                    (loads_[mixer].listener_count + sign * region.listener_count) /
                        mixers_[mixer].listener_limit);
  }
  bool KeepsJoinRoom(size_t mixer, const WholeRegion& region) const {
    return loads_[mixer].listener_count + region.listener_count < mixers_[mixer].join_limit;
  }
  void MoveRegion(WholeRegion& region, size_t mixer) {
    AddRegion(region, -1);
    region.mixer = mixer;
    AddRegion(region, 1);
    if (std::exchange(region.move_cost, -1) >= 0) move_quota_ -= region.listener_count;
  }

  // The mixer that is the least full with `region`, but its default mixer first and a late one
  // last. It stays within `max_fill`, or within kMaxPunctualFill if it is punctual.
  std::optional<size_t> FindTarget(const WholeRegion& region, float max_fill) const {
    std::optional<size_t> target;
    std::tuple<bool, bool, bool, float> best_rank;
    for (size_t mixer = 0; mixer < mixers_.size(); ++mixer) {
      const float fill = GetFill(mixer, region);
      const bool is_late =
          fill > mixers_[mixer].punctual_share && mixers_[mixer].punctual_share < 1;
      if (mixer == region.mixer || !mixers_[mixer].has_spare_time ||
          fill > (max_fill > 0 || is_late ? max_fill : kMaxPunctualFill))
        continue;
      const std::tuple rank(is_late, !KeepsJoinRoom(mixer, region), mixer != region.default_mixer,
                            fill);
      if (!target || rank < best_rank) std::tie(target, best_rank) = std::tie(mixer, rank);
    }
    return target;
  }

  // Brings `mixer` down to `fill`. It takes a region that is larger than the excess only at last.
  void ShedRegions(size_t mixer, float fill, float max_target_fill) {
    const float max_fill = max_target_fill > 0 ? shedding_fill_ : fill;
    for (const bool may_overshoot : {false, true}) {
      for (WholeRegion& region : regions_) {
        if (GetFill(mixer) <= (may_overshoot ? max_fill : fill)) break;
        const float remaining_fill = GetFill(mixer, region, -1);
        const bool is_free = region.move_cost < 0 || region.listener_count == 0;
        if (region.mixer != mixer || remaining_fill == GetFill(mixer) ||
            (remaining_fill < fill && !may_overshoot) ||
            (move_quota_ <= 0 && !is_free && GetFill(mixer) <= 1))
          continue;
        const float target_fill = may_overshoot && max_target_fill > 0 ? max_fill : max_target_fill;
        if (const auto target = FindTarget(region, target_fill)) MoveRegion(region, *target);
      }
    }
  }

  // Each join that a mixer refers to another costs a handover later.
  void RestoreJoinRoom(size_t mixer) {
    for (WholeRegion& region : regions_) {
      if (KeepsJoinRoom(mixer, {}) || move_quota_ <= 0) return;
      if (region.mixer != mixer || region.listener_count == 0) continue;
      const auto target = FindTarget(region, GetFill(mixer) / kTightSheddingFillRatio);
      if (target && KeepsJoinRoom(*target, region)) MoveRegion(region, *target);
    }
  }

  // Refills a mixer that has restarted or recovered, and realigns the sites.
  void ReturnToDefaultMixer(WholeRegion& region) {
    const size_t mixer = region.default_mixer;
    const float max_fill =
        kReturnFillRatio * std::max(site_fill_, kMinSiteFill) * mixers_[mixer].punctual_share;
    if (mixer != region.mixer && move_quota_ > 0 && mixers_[mixer].has_spare_time &&
        GetFill(mixer, region) <= max_fill && KeepsJoinRoom(mixer, region))
      MoveRegion(region, mixer);
  }

  std::span<const LiveMixer> mixers_;
  std::vector<BaseLoad> loads_;  // With the regions.
  std::span<WholeRegion> regions_;
  float site_fill_ = 0;
  float shedding_fill_ = 0;
  float move_quota_ = 0;  // In listeners.
};

}  // namespace

void BalanceRegions(std::span<const LiveMixer> mixers, std::span<const BaseLoad> base_loads,
                    std::span<WholeRegion> regions) {
  RegionBalancer(mixers, base_loads, regions).MoveRegions();
}

}  // namespace localemix
