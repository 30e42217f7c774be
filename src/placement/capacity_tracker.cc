#include "placement/capacity_tracker.h"

#include <cmath>

namespace localemix {
namespace {

// Of a configured capacity. Mixers keep it for joins and travellers, and start no move to it.
constexpr float kContendedShare = 0.04F;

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
  return std::min<double>({count, std::round(kMaxFill * site.capacity), site.measured_limit});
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

void CapacityTracker::UpdateMeasurements(const Reports& reports) {
  std::erase_if(measurements_, [&](const auto& entry) { return !reports.contains(entry.first); });
  // Handovers between mixers that are all full would only add to their load.
  bool can_shed = false;
  float busy_core_count = 0;
  float busy_listener_count = 0;
  for (const auto& [id, report] : reports) {
    can_shed |= !HasAccurateCapacity(*report) && report->overload_level < OverloadLevel::kSaturated;
    MeasuredCapacity& measurement = measurements_[id];
    measurement.AddReport(*report);
    if (!measurement.IsBusy()) continue;
    busy_core_count +=
        measurement.GetUtilization() * static_cast<float>(std::max(report->thread_count, 1U));
    busy_listener_count += measurement.GetListenerCount();
  }
  const float typical_cost = busy_core_count / std::max(busy_listener_count, 1.0F);
  for (const auto& [id, report] : reports)
    measurements_[id].UpdateLimit(*report, typical_cost, can_shed);
}

void CapacityTracker::AddMixer(const Member& member, const MixerReport& report,
                               LiveSite& site) const {
  const MeasuredCapacity& measurement = measurements_.at(member.id);
  const auto configured = static_cast<float>(member.capacity);
  const float listener_load = std::max(GetValueOr(listener_loads_, member.id, 1), 1 / kMaxFill);
  const float capacity =
      std::max(std::min(listener_load * measurement.GetLimit(), configured), 1.0F);
  LiveMixer& mixer = site.mixers.emplace_back(
      member.id, capacity, capacity * report.utilization / kUtilizationAtCapacity);
  if (report.crowd_capacity > 0) mixer.crowd_capacity = static_cast<float>(report.crowd_capacity);
  mixer.listener_limit = std::max(std::min(measurement.GetLimit(), configured), 1.0F);
  mixer.has_spare_time = report.overload_level < OverloadLevel::kThrottled;
  site.capacity += capacity;
  site.standby_count += report.standby_count;
  site.utilization +=
      (measurement.GetUtilization() - site.utilization) / static_cast<float>(site.mixers.size());
  if (report.measured_capacity == 0) {
    site.measured_limit = site.free_count = kUnlimitedCount;
    return;
  }
  const auto listener_count = static_cast<float>(report.listener_count);
  const float granted_count = configured - std::floor(kContendedShare * configured);
  site.measured_limit +=
      std::min(measurement.GetLimit(), std::clamp(listener_count, granted_count, configured));
  const float grant_limit =
      std::min(mixer.listener_limit, static_cast<float>(report.measured_capacity));
  // Otherwise it lacks the time for joins, which `listener_limit` follows more steadily.
  if (report.measured_capacity >= member.capacity)
    mixer.join_limit = listener_count + static_cast<float>(report.free_join_count);
  // The excess of one mixer needs the room of the others.
  site.free_count += std::min(grant_limit - listener_count, mixer.has_spare_time ? configured : 0);
}

LiveCluster CapacityTracker::UpdateCluster(const LocaleMap& map, const PlacementInput& input) {
  Reports reports;
  for (const auto& [id, report] : input.mixers) {
    if (report.overload_level >= OverloadLevel::kDegraded) punctuality_.RecordDegradation(id);
    if (IsLiveMixer(map.FindMember(id), report)) reports[id] = &report;
  }
  UpdateMeasurements(reports);
  std::map<SiteId, LiveSite> sites;
  for (const auto& [id, report] : reports) {
    const Member& member = *map.FindMember(id);
    const LiveSite empty_site{.id = member.site, .measured_limit = 0, .free_count = 0};
    AddMixer(member, *report, sites.try_emplace(member.site, empty_site).first->second);
  }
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
