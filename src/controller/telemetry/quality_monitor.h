#pragma once

#include <deque>

#include "map/telemetry.h"

namespace localemix {

// A sum of CohortQuality. The ratios are 0 without a report.
struct MeasuredQuality {
  double feasible_weight = 0;
  double overhead_weight = 0;
  // The route is too long, and the listener's nearest site is full or drained.
  double full_site_weight = 0;
  // The route is too long for another reason, usually because no site suits all of its pairs.
  double conflict_weight = 0;
  double pair_weight = 0;
  double physics_weight = 0;
  double frame_count = 0;
  double glitch_count = 0;

  MeasuredQuality& operator+=(const MeasuredQuality& other);
  // Converts one of the three causes' weights into a share of the feasible pairs.
  double GetRatio(double weight) const { return weight / std::max(feasible_weight, 1.0); }
  double GetMissRatio() const {
    return GetRatio(overhead_weight + full_site_weight + conflict_weight);
  }
  // Of all pairs.
  double GetPhysicsRatio() const { return physics_weight / std::max(pair_weight, 1.0); }
  double GetGlitchesPerMinute() const;
  // About how many listeners had a feasible pair.
  uint32_t CountListeners() const;
};

struct QualitySnapshot {
  MeasuredQuality total;
  std::array<MeasuredQuality, kMaxSites> cohorts;  // By SiteId.
};

// The listeners who have failed over from one site at about one time.
struct FailoverEvent {
  TimePoint time{};
  SiteId failed_site{};
  uint64_t listener_count = 0;
};

// Collects the mixers' QualitySummaries.
class QualityMonitor {
 public:
  static constexpr Duration kWindow = 2 * kQualityReportInterval;

  // `full_sites` have no room for further listeners. `site` is the sender's.
  void AddSummary(TimePoint now, SiteId site, SiteMask full_sites, const QualitySummary& summary);
  void EraseExpiredEntries(TimePoint now);

  // Of the last kWindow.
  QualitySnapshot GetSnapshot() const;
  // Of the last kHistoryDuration, oldest first.
  const std::deque<FailoverEvent>& GetFailovers() const { return failovers_; }

 private:
  struct Second {
    TimePoint start{};
    std::array<MeasuredQuality, kMaxSites> cohorts;
  };

  void AddFailovers(TimePoint now, const SiteFailovers& failovers);

  std::deque<Second> seconds_;
  std::deque<FailoverEvent> failovers_;
};

}  // namespace localemix
