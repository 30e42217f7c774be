#include "placement/capacity_tracker.h"

#include <cmath>

namespace localemix {
namespace {

// The room for a cheer shrinks to nothing while the share of the listeners that the cluster could
// mix during one falls between these values. A steeper ramp makes placement oscillate.
constexpr double kFullCheerShare = 0.9;
constexpr double kMinCheerShare = 0.3;
// Longer than a short spike, and long enough for the previous step's handovers to finish.
constexpr Duration kAdjustmentInterval = 3s;
constexpr float kOverloadFactor = 0.85F;
constexpr float kRecoveryFactor = 1.1F;
constexpr float kMaxRecoveryUtilization = 0.7F;
constexpr float kMinCapacityShare = 0.1F;

bool IsLiveMixer(const Member* member, const MixerReport& report) {
  return member != nullptr && member->role == MemberRole::kMixer &&
         member->state == MemberState::kActive && !report.is_draining && !report.is_isolated;
}

// `cheer_level` is from 0 to 1.
double GetListenerLimit(const LiveSite& site, double cheer_level) {
  const double count = std::lerp(site.listener_capacity, site.cheer_listener_capacity, cheer_level);
  return std::min<double>(count, std::round(kMaxFill * site.capacity));
}

}  // namespace

std::vector<int> LiveCluster::GetSiteLimits(size_t listener_count) const {
  const auto get_fitting_share = [&](double cheer_level) {
    double sum = 0;
    for (const LiveSite& site : sites) sum += GetListenerLimit(site, cheer_level);
    return sum / static_cast<double>(listener_count + 1);
  };
  const double cheer_level = std::clamp(
      (get_fitting_share(1) - kMinCheerShare) / (kFullCheerShare - kMinCheerShare), 0.0, 1.0);
  const double scale = std::max(1.0, 1 / get_fitting_share(cheer_level));
  std::vector<int> limits;
  limits.reserve(sites.size());
  for (const LiveSite& site : sites) {
    limits.push_back(
        static_cast<int>(std::min(std::ceil(scale * GetListenerLimit(site, cheer_level)), 1e9)));
  }
  return limits;
}

void CapacityTracker::SetPlannedLoads(const MixerLoads& loads) {
  for (const auto& [id, load] : loads) states_.at(id).planned_load = load;
}

void CapacityTracker::UpdateMixerState(TimePoint now, const Member& member,
                                       const MixerReport& report, bool can_shed,
                                       MixerState& state) {
  state.utilization = report.utilization;
  state.standby_count = report.standby_count;
  if (const bool is_overloaded = report.is_overloaded && can_shed;
      is_overloaded != state.is_overloaded) {
    state.is_overloaded = is_overloaded;
    state.change_time = now;
  }
  if (now - state.change_time < kAdjustmentInterval) return;
  state.change_time = now;
  if (state.is_overloaded) {
    const float used_share =
        std::max(state.planned_load, static_cast<float>(report.listener_count)) /
        static_cast<float>(std::max(member.capacity, 1U));
    state.capacity_share = kOverloadFactor * std::min(state.capacity_share, used_share);
  } else if (report.utilization < kMaxRecoveryUtilization) {
    state.capacity_share *= kRecoveryFactor;
  }
  state.capacity_share = std::clamp(state.capacity_share, kMinCapacityShare, 1.0F);
}

LiveCluster CapacityTracker::UpdateCluster(const LocaleMap& map, const PlacementInput& input) {
  // Handovers between mixers that are all busy would only add to their load.
  const bool can_shed =
      std::any_of(input.mixers.begin(), input.mixers.end(), [&](const auto& mixer) {
        return IsLiveMixer(map.FindMember(mixer.id), mixer.report) && !mixer.report.is_overloaded &&
               mixer.report.utilization < kMaxRecoveryUtilization;
      });
  std::map<NodeId, MixerState> states;
  for (const auto& [id, report] : input.mixers) {
    const Member* member = map.FindMember(id);
    if (!IsLiveMixer(member, report)) continue;
    UpdateMixerState(input.now, *member, report, can_shed, states[id] = states_[id]);
  }
  states_ = std::move(states);

  std::map<SiteId, LiveSite> sites;
  for (const auto& [id, state] : states_) {
    const Member& member = *map.FindMember(id);
    LiveSite& site = sites[member.site];
    site.id = member.site;
    site.standby_count += state.standby_count;
    const auto capacity = static_cast<float>(member.capacity);
    site.mixers.push_back({id, std::max(1.0F, state.capacity_share * capacity),
                           capacity * state.utilization / kUtilizationAtCapacity});
    site.capacity += site.mixers.back().capacity;
  }
  LiveCluster cluster;
  cluster.site_indices.fill(kNoSite);
  for (auto& [id, site] : sites) {
    cluster.site_indices[ToInteger(id)] = static_cast<SiteIndex>(cluster.sites.size());
    site.listener_capacity = site.cheer_listener_capacity = kMaxFill * site.capacity;
    cluster.sites.push_back(std::move(site));
  }
  return cluster;
}

}  // namespace localemix
