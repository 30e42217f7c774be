#include "controller/telemetry/quality_monitor.h"

#include <cmath>

#include "protocol/media.h"

namespace localemix {
namespace {

// The reports of one failure arrive within this time. It also bounds the number of events.
constexpr Duration kFailoverEventDuration = 10s;

}  // namespace

MeasuredQuality& MeasuredQuality::operator+=(const MeasuredQuality& other) {
  feasible_weight += other.feasible_weight;
  overhead_weight += other.overhead_weight;
  full_site_weight += other.full_site_weight;
  conflict_weight += other.conflict_weight;
  pair_weight += other.pair_weight;
  physics_weight += other.physics_weight;
  frame_count += other.frame_count;
  glitch_count += other.glitch_count;
  return *this;
}

double MeasuredQuality::GetGlitchesPerMinute() const {
  return glitch_count * (1min / kFrameDuration) / std::max(frame_count, 1.0);
}

uint32_t MeasuredQuality::CountListeners() const {
  return static_cast<uint32_t>(
      std::ceil(feasible_weight / (QualityMonitor::kWindow / kQualityReportInterval)));
}

void QualityMonitor::AddSummary(TimePoint now, SiteId site, SiteMask full_sites,
                                const QualitySummary& summary) {
  if (seconds_.empty() || now >= seconds_.back().start + 1s) seconds_.push_back({now});
  for (const CohortQuality& sums : summary.cohorts) {
    const bool is_displaced = sums.cohort != site && (full_sites & ToSiteMask(sums.cohort)) != 0;
    seconds_.back().cohorts[ToInteger(sums.cohort)] +=
        {.feasible_weight = static_cast<double>(sums.feasible_weight),
         .overhead_weight = sums.overhead_weight,
         .full_site_weight = is_displaced ? sums.route_weight : 0,
         .conflict_weight = is_displaced ? 0 : sums.route_weight,
         .pair_weight = static_cast<double>(sums.pair_weight),
         .physics_weight = sums.physics_weight,
         .frame_count = static_cast<double>(sums.frame_count),
         .glitch_count = static_cast<double>(sums.glitch_count)};
  }
  for (const SiteFailovers& failovers : summary.failovers) AddFailovers(now, failovers);
}

void QualityMonitor::AddFailovers(TimePoint now, const SiteFailovers& failovers) {
  for (auto event = failovers_.rbegin();
       event != failovers_.rend() && now < event->time + kFailoverEventDuration; ++event) {
    if (event->failed_site != failovers.failed_site) continue;
    event->listener_count += failovers.count;
    return;
  }
  failovers_.push_back({now, failovers.failed_site, failovers.count});
}

void QualityMonitor::EraseExpiredEntries(TimePoint now) {
  while (!seconds_.empty() && now > seconds_.front().start + kWindow) seconds_.pop_front();
  while (!failovers_.empty() && now > failovers_.front().time + kHistoryDuration)
    failovers_.pop_front();
}

QualitySnapshot QualityMonitor::GetSnapshot() const {
  QualitySnapshot snapshot;
  for (const Second& second : seconds_) {
    for (size_t cohort = 0; cohort < kMaxSites; ++cohort) {
      snapshot.cohorts[cohort] += second.cohorts[cohort];
      snapshot.total += second.cohorts[cohort];
    }
  }
  return snapshot;
}

}  // namespace localemix
