#pragma once

// The messages of PeerChannel::kTelemetry. They serve only metrics and support, and may be lost.

#include <variant>
#include <vector>

#include "base/bounded_vector.h"
#include "base/serialization.h"
#include "protocol/quality_report.h"

namespace localemix {

inline constexpr Duration kHistoryDuration = 1h;

// A sum of the QualityReports of one cohort. Each has weight 1, divided among its pairs.
struct CohortQuality {
  SiteId cohort{};
  uint32_t feasible_weight = 0;  // Reports with a feasible pair. The next two are parts of it.
  float overhead_weight = 0;
  float route_weight = 0;
  uint32_t pair_weight = 0;  // Reports with any pair. The next one is a part of it.
  float physics_weight = 0;
  uint64_t frame_count = 0;
  uint64_t glitch_count = 0;
  LOCALEMIX_FIELDS(cohort, feasible_weight, overhead_weight, route_weight, pair_weight,
                   physics_weight, frame_count, glitch_count)
};

struct SiteFailovers {
  SiteId failed_site{};
  uint32_t count = 0;
  LOCALEMIX_FIELDS(failed_site, count)
};

// From a mixer to every controller, so that an election loses nothing. Since its previous summary.
struct QualitySummary {
  BoundedVector<CohortQuality, 16> cohorts;
  BoundedVector<SiteFailovers, kMaxSites> failovers;
  LOCALEMIX_FIELDS(cohorts, failovers)
};

// From a mixer to the leader: players whose joins it has refused for load.
struct RefusedJoins {
  BoundedVector<PlayerId, 96> players;
  LOCALEMIX_FIELDS(players)
};

// One player on one mixer in one minute, or a part of that.
struct HistoryEntry {
  PlayerId player_id{};
  uint32_t minute = 0;  // Since 1970, on the mixer's clock.
  NodeId mixer_id{};
  PlayoutCounts playout;
  uint16_t event_count = 1;  // The reports and refusals that it sums.
  uint16_t refused_join_count = 0;
  uint16_t failover_count = 0;
  uint16_t max_failover_gap_ms = 0;
  NodeId failed_mixer_id = kNoNode;  // Of the last failover.
  LOCALEMIX_FIELDS(player_id, minute, mixer_id, playout, event_count, refused_join_count,
                   failover_count, max_failover_gap_ms, failed_mixer_id)
};

// From a mixer to one in another site, which keeps a copy of its history.
struct HistoryUpdate {
  BoundedVector<HistoryEntry, 32> entries;
  LOCALEMIX_FIELDS(entries)
};

// From a controller to every mixer. Reliable, like the reply.
struct HistoryRequest {
  uint64_t request_id = 0;
  PlayerId player_id{};
  LOCALEMIX_FIELDS(request_id, player_id)
};

struct HistoryReply {
  uint64_t request_id = 0;
  std::vector<HistoryEntry> entries;
  LOCALEMIX_FIELDS(request_id, entries)
};

using TelemetryMessage = std::variant<UnknownMessage, QualitySummary, RefusedJoins, HistoryUpdate,
                                      HistoryRequest, HistoryReply>;

}  // namespace localemix
