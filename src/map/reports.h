#pragma once

// What mixers tell the leading controller on PeerChannel::kReport. All of it is soft state.

#include <variant>
#include <vector>

#include "protocol/media.h"
#include "protocol/overload_level.h"

namespace localemix {

inline constexpr Duration kReportInterval = 500ms;

// A solve for a larger cluster takes longer than that, so it would discard most of the reports.
constexpr Duration GetReportInterval(size_t member_count) {
  return std::clamp<Duration>(static_cast<int64_t>(member_count) * 2ms, kReportInterval, 1200ms);
}

// Sent by the lease holder once in each report interval, and at once after a join or teleport.
struct ListenerReport {
  PlayerId player_id{};
  InstanceId instance{};
  Vector3 position;
  Vector3 velocity;
  SiteId cohort{};         // The nearest site, with hysteresis. Map lookups use this value.
  SiteDelays site_delays;  // With the access link's jitter bound.
  bool is_hearing_voice = false;
  uint32_t over_budget_count = 0;  // Speakers that the client now reports as over budget.
  SiteMask second_uplink_sites = 0;
  std::optional<SiteId> standby_hint;  // The last StandbyHint::site that the mixer has received.
  CompactDelay overhead = 0;  // Of the last pair that it heard: base delay minus route. 0 if none.
  LOCALEMIX_FIELDS(player_id, instance, position, velocity, cohort, site_delays, is_hearing_voice,
                   over_budget_count, second_uplink_sites, standby_hint, overhead)
};

struct ListenerReports {
  std::vector<ListenerReport> listeners;
  LOCALEMIX_FIELDS(listeners)
};

// Sent every 100 ms.
struct MixerReport {
  Epoch epoch{};
  uint32_t listener_count = 0;
  uint32_t standby_count = 0;
  float utilization = 0;
  OverloadLevel overload_level = OverloadLevel::kNormal;
  bool is_draining = false;
  bool is_isolated = false;
  uint64_t failover_count = 0;  // Leases taken over, since the process started.
  uint64_t handover_count = 0;
  SiteDelays site_delays;
  uint32_t measured_capacity =
      0;  // In listeners like its present ones. At most the configured one.
  uint32_t thread_count = 0;
  uint32_t crowd_capacity = 0;   // See CapacityLimits. 0 if unknown.
  float late_share = 0;          // See MixerState.
  uint32_t free_join_count = 0;  // The further players that it would admit.
  LOCALEMIX_FIELDS(epoch, thread_count, listener_count, standby_count, utilization, overload_level,
                   is_draining, is_isolated, failover_count, handover_count, site_delays,
                   measured_capacity, crowd_capacity, late_share, free_join_count)
};

using Report = std::variant<MixerReport, ListenerReports>;

// The site that would serve a listener's neighbours best if its own were lost. Nullopt stands for
// the nearest one. The controller repeats a hint until the listener's report has it.
struct StandbyHint {
  PlayerId player_id{};
  std::optional<SiteId> site;
  LOCALEMIX_FIELDS(player_id, site)
};

// The controller's only message on the channel.
using StandbyHints = BoundedVector<StandbyHint, 64>;

}  // namespace localemix
