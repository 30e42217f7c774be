#include "placement/capacity_tracker.h"

#include <cmath>

namespace localemix {
namespace {

// Of a configured capacity. Mixers keep it for joins and travellers, and start no move to it.
constexpr float kContendedShare = 0.04F;

// A measured limit is the more accurate one, so the load model leaves a little more room.
constexpr float kModelTolerance = 1.05F;
// The load model admits at most two listeners for each unit of capacity.
constexpr float kMinListenerLoad = 0.5F;
// A mixer that measures this share of the typical capacity takes as much of a crowd as any other.
constexpr float kMinTypicalShare = 0.6F;
// Fewer listeners of a crowd are passing through it, or on their way to its mixers.
constexpr float kMinCrowdListenerCount = 8;

// The lower of two. `values` must not be empty.
float FindMedian(std::vector<float> values) {
  const auto median = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, median);
  return *median;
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
  return FindMedian(std::move(shares));
}

// `cheer_level` is from 0 to 1.
double GetListenerLimit(const LiveSite& site, double cheer_level) {
  const double count = std::lerp(site.listener_capacity, site.cheer_listener_capacity, cheer_level);
  return std::min<double>(count, std::isfinite(site.measured_limit)
                                     ? site.measured_limit
                                     : std::round(kMaxFill * site.capacity));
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

ListenerLoad CapacityTracker::GetListenerLoad(NodeId id) const {
  const auto entry = listener_loads_.find(id);
  return entry != listener_loads_.end() ? entry->second : ListenerLoad{};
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

CapacityTracker::TypicalMixer CapacityTracker::FindTypicalMixer(const Reports& reports) const {
  std::vector<float> loads;
  std::vector<float> capacities;
  for (const auto& [id, report] : reports) {
    const MeasuredCapacity& measurement = measurements_.at(id);
    if (!measurement.IsBusy() || GetListenerLoad(id).crowd_listener_count > 0) continue;
    loads.push_back(GetListenerLoad(id).mean_load);
    capacities.push_back(loads.back() * measurement.GetLimit() /
                         static_cast<float>(std::max(report->thread_count, 1U)));
  }
  if (loads.empty()) return {};
  return {FindMedian(std::move(loads)), FindMedian(std::move(capacities))};
}

void CapacityTracker::AddMixer(const Member& member, const MixerReport& report,
                               const TypicalMixer& typical, LiveSite& site) const {
  const MeasuredCapacity& measurement = measurements_.at(member.id);
  const ListenerLoad load = GetListenerLoad(member.id);
  const auto configured = static_cast<float>(member.capacity);
  const auto listener_count = static_cast<float>(report.listener_count);
  LiveMixer& mixer = site.mixers.emplace_back(LiveMixer{member.id});
  float limit = measurement.GetLimit();
  const float listener_load = report.listener_count > 0 ? load.mean_load : typical.listener_load;
  mixer.capacity =
      std::min(kModelTolerance * std::max(listener_load, kMinListenerLoad) * limit, configured);
  mixer.listener_limit = std::clamp(limit, 1.0F, std::max(configured, 1.0F));
  const auto thread_count = static_cast<float>(std::max(report.thread_count, 1U));
  const float typical_capacity = std::min(typical.thread_capacity * thread_count, configured);
  // The mixer of a crowd measures far too much between two cheers. During one it measures too
  // little, and moving the crowd would only add its voices to further mixers.
  if (load.crowd_listener_count >= kMinCrowdListenerCount &&
      std::isfinite(typical.thread_capacity)) {
    mixer.capacity = typical_capacity;
    mixer.listener_limit = configured;
    const float room = mixer.capacity - load.mean_load * listener_count;
    limit = std::max(listener_count + room / typical.listener_load, load.crowd_listener_count);
  }
  mixer.capacity = std::max(mixer.capacity, 1.0F);
  if (std::isfinite(typical.thread_capacity) &&
      mixer.capacity >= kMinTypicalShare * typical_capacity)
    mixer.typical_capacity = typical_capacity;
  mixer.measured_load = mixer.capacity * report.utilization / kUtilizationAtCapacity;
  if (report.crowd_capacity > 0) mixer.crowd_capacity = static_cast<float>(report.crowd_capacity);
  // Otherwise it lacks the time for joins, which `listener_limit` follows more steadily.
  if (report.measured_capacity >= member.capacity)
    mixer.join_limit = listener_count + static_cast<float>(report.free_join_count);
  mixer.listener_count = listener_count;
  mixer.has_spare_time = report.overload_level < OverloadLevel::kThrottled;

  site.capacity += mixer.capacity;
  site.standby_count += report.standby_count;
  site.utilization +=
      (measurement.GetUtilization() - site.utilization) / static_cast<float>(site.mixers.size());
  if (report.measured_capacity == 0) {
    site.measured_limit = site.free_count = kUnlimitedCount;
    return;
  }
  const float granted_count = configured - std::floor(kContendedShare * configured);
  site.measured_limit += std::min(limit, std::clamp(listener_count, granted_count, configured));
  float grant_limit = std::min(limit, configured);
  if (measurement.IsBusy() && 2 * report.listener_count >= report.measured_capacity)
    grant_limit = std::min(grant_limit, static_cast<float>(report.measured_capacity));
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
  const TypicalMixer typical = FindTypicalMixer(reports);
  std::map<SiteId, LiveSite> sites;
  for (const auto& [id, report] : reports) {
    const Member& member = *map.FindMember(id);
    const LiveSite empty_site{.id = member.site, .measured_limit = 0, .free_count = 0};
    AddMixer(member, *report, typical, sites.try_emplace(member.site, empty_site).first->second);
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
