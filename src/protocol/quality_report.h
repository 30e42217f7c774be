#pragma once

// What a client has measured. It serves only metrics and support, so no decision depends on it.

#include <array>
#include <optional>

#include "protocol/notice.h"

namespace localemix {

inline constexpr Duration kQualityReportInterval = 15s;
// The frames of this many intervals decide whether a pair misses the budget.
inline constexpr size_t kPairWindowIntervals = 4;
// A pair whose best route is longer does not count toward the share of missed pairs.
inline constexpr int kMaxFeasibleRouteMs = 100;

// A listener's pairs. One is missed if over 1% of its frames are absent or beyond kDelayBudget.
struct PairCounts {
  uint8_t feasible_count = 0;
  uint8_t overhead_miss_count = 0;  // Feasible and missed, although the route taken suffices.
  uint8_t route_miss_count = 0;     // Feasible and missed on a route that is too long.
  uint8_t infeasible_count = 0;
  uint8_t physics_miss_count = 0;  // Infeasible and missed.
  LOCALEMIX_FIELDS(feasible_count, overhead_miss_count, route_miss_count, infeasible_count,
                   physics_miss_count)
};

// Since the client's previous report.
struct PlayoutCounts {
  uint32_t frame_count = 0;  // Played, of all speakers.
  uint32_t over_budget_frame_count = 0;
  uint32_t missing_frame_count = 0;  // Of talk spurts, which the mixer lacked.
  uint16_t glitch_count = 0;
  uint16_t mix_count = 0;
  uint16_t lost_mix_count = 0;
  uint16_t mean_delay_ms = 0;  // Mouth to ear.
  uint16_t max_delay_ms = 0;
  uint16_t round_trip_ms = 0;  // To the lease holder.
  std::array<uint16_t, ToInteger(NoticeReason::kMaxValue) + 1> notice_counts{};
  LOCALEMIX_FIELDS(frame_count, over_budget_frame_count, missing_frame_count, glitch_count,
                   mix_count, lost_mix_count, mean_delay_ms, max_delay_ms, round_trip_ms,
                   notice_counts)
};

struct FailoverReport {
  NodeId failed_mixer_id = kNoNode;
  Duration gap{};  // How long the client had no emission.
  LOCALEMIX_FIELDS(failed_mixer_id, gap)
};

// Sent to the lease holder in each kQualityReportInterval, and after a failover.
struct QualityReport {
  PairCounts pairs;  // All 0 in a report that is not the interval's.
  PlayoutCounts playout;
  std::optional<FailoverReport> failover;
  LOCALEMIX_FIELDS(pairs, playout, failover)
};

// The same, with what the mixer knows of its sender.
struct PlayerQualityReport {
  PlayerId player_id{};
  SiteId cohort{};
  QualityReport report;
};

}  // namespace localemix
