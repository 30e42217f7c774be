#include "placement/capacity_tracker.h"

#include <cmath>

namespace localemix {
namespace {

// A mixer counts its fixed costs as its listeners', so its measured capacity is only a lower bound
// until they fill this share of it.
constexpr float kMinAccurateFill = 0.8F;
// Of a mixer's listeners, in one solve. One that is far behind measures almost no capacity.
constexpr float kMinKeptShare = 0.4F;
constexpr float kMaxUtilization = 0.92F;
// A capacity ignores smaller relative changes of its measurement, so that noise moves nobody.
constexpr float kCapacityTolerance = 0.05F;

bool HasAccurateCapacity(const MixerReport& report) {
  return report.measured_capacity > 0 &&
         static_cast<float>(report.listener_count) >=
             kMinAccurateFill * static_cast<float>(report.measured_capacity);
}

float GetValueOr(const std::map<NodeId, float>& values, NodeId id, float default_value) {
  const auto entry = values.find(id);
  return entry != values.end() ? entry->second : default_value;
}

bool IsLiveMixer(const Member* member, const MixerReport& report) {
  return member != nullptr && member->role == MemberRole::kMixer &&
         member->state == MemberState::kActive && !report.is_draining && !report.is_isolated &&
         report.overload_level < OverloadLevel::kDegraded;
}

// The median of the mixers with at least half of `listener_count`, which is that of one of
// `reports`. An empty mixer is punctual on any host, until it gets the listeners.
float FindTypicalLateShare(const std::map<NodeId, const MixerReport*>& reports,
                           uint32_t listener_count) {
  std::vector<float> shares;
  for (const auto& [id, report] : reports) {
    if (report->listener_count >= listener_count / 2) shares.push_back(report->late_share);
  }
  const auto median = shares.begin() + (std::ssize(shares) - 1) / 2;
  std::ranges::nth_element(shares, median);
  return *median;
}

// `cheer_level` is from 0 to 1.
double GetListenerLimit(const LiveSite& site, double cheer_level) {
  const double count = std::lerp(site.listener_capacity, site.cheer_listener_capacity, cheer_level);
  return std::min<double>(count, std::round(kMaxFill * site.capacity));
}

}  // namespace

std::vector<int> LiveCluster::GetSiteLimits(size_t listener_count) const {
  const auto required_count = static_cast<double>(listener_count + 1);
  double excess = required_count;
  double capacity_sum = 0;
  for (const LiveSite& site : sites) {
    excess -= GetListenerLimit(site, cheer_level);
    capacity_sum += site.capacity;
  }
  // A site's limit falls as it takes a part of a crowd, so sharing the excess in proportion to the
  // limits would move that crowd back and forth. It fills sites up to their share of the capacity.
  const auto compute_deficit = [&](const LiveSite& site) {
    return std::max(
        required_count * site.capacity / capacity_sum - GetListenerLimit(site, cheer_level), 0.0);
  };
  double deficit_sum = 0;
  for (const LiveSite& site : sites) deficit_sum += compute_deficit(site);
  const double fill = excess > 0 && deficit_sum > 0 ? excess / deficit_sum : 0;
  std::vector<int> limits;
  limits.reserve(sites.size());
  for (const LiveSite& site : sites) {
    const double limit = GetListenerLimit(site, cheer_level) + fill * compute_deficit(site);
    limits.push_back(static_cast<int>(std::min(std::ceil(limit), 1e9)));
  }
  return limits;
}

float CapacityTracker::EstimateCapacity(const Member& member, const MixerReport& report,
                                        bool can_shed) const {
  const auto configured = static_cast<float>(member.capacity);
  if (report.measured_capacity == 0 || report.measured_capacity >= member.capacity)
    return configured;
  const float listener_load = std::max(GetValueOr(listener_loads_, member.id, 1), 1 / kMaxFill);
  const float listener_count = std::max(static_cast<float>(report.measured_capacity),
                                        kMinKeptShare * static_cast<float>(report.listener_count));
  const float measured = std::min(listener_load * listener_count, configured);
  const float previous = std::min(GetValueOr(capacities_, member.id, configured), configured);
  const bool has_grown = measured > previous * (1 + kCapacityTolerance);
  // Moving listeners off a mixer that has time to spare would only lengthen their routes.
  const bool lacks_headroom =
      report.overload_level >= OverloadLevel::kSaturated || report.utilization > kMaxUtilization;
  const bool has_shrunk = can_shed && lacks_headroom && HasAccurateCapacity(report) &&
                          measured < previous * (1 - kCapacityTolerance);
  return has_grown || has_shrunk ? measured : previous;
}

LiveCluster CapacityTracker::UpdateCluster(const LocaleMap& map, const PlacementInput& input) {
  std::map<NodeId, const MixerReport*> reports;
  // Handovers between mixers that are all full would only add to their load.
  bool can_shed = false;
  for (const auto& [id, report] : input.mixers) {
    if (report.overload_level >= OverloadLevel::kDegraded) punctuality_.RecordDegradation(id);
    if (!IsLiveMixer(map.FindMember(id), report)) continue;
    reports[id] = &report;
    can_shed |= !HasAccurateCapacity(report) && report.overload_level < OverloadLevel::kSaturated;
  }

  std::map<NodeId, float> capacities;
  std::map<SiteId, LiveSite> sites;
  for (const auto& [id, report] : reports) {
    const Member& member = *map.FindMember(id);
    LiveSite& site = sites[member.site];
    site.id = member.site;
    site.standby_count += report->standby_count;
    capacities[id] = std::max(1.0F, EstimateCapacity(member, *report, can_shed));
    site.mixers.push_back(
        {id, capacities[id], capacities[id] * report->utilization / kUtilizationAtCapacity});
    if (report->crowd_capacity > 0)
      site.mixers.back().crowd_capacity = static_cast<float>(report->crowd_capacity);
    site.capacity += site.mixers.back().capacity;
  }
  capacities_ = std::move(capacities);
  LiveCluster cluster;
  cluster.site_indices.fill(kNoSite);
  for (auto& [id, site] : sites) {
    cluster.site_indices[ToInteger(id)] = static_cast<SiteIndex>(cluster.sites.size());
    for (LiveMixer& mixer : site.mixers) {
      const MixerReport& report = *reports[mixer.id];
      mixer.punctual_share = punctuality_.UpdateShare(
          mixer.id, report.late_share, FindTypicalLateShare(reports, report.listener_count),
          static_cast<float>(report.listener_count) / mixer.capacity);
    }
    site.listener_capacity = site.cheer_listener_capacity = kMaxFill * site.capacity;
    cluster.sites.push_back(std::move(site));
  }
  return cluster;
}

}  // namespace localemix
