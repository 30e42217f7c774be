#include "client/client_reporter.h"

#include "protocol/cohort.h"

namespace localemix {
namespace {

constexpr Duration kDelayTolerance = 2ms;
constexpr Duration kCountInterval = 2s;
constexpr Duration kMinSharedRise = 20ms;

// A rise of the delays to all sites, at least two, is that of the access link. No route avoids it.
// Every delay of `measured` includes up to `jitter`, which may be that of the holder alone.
SiteDelays AddSharedRise(SiteDelays lowest, const SiteDelays& measured, Duration jitter) {
  int rise = kUnreachable;
  int site_count = 0;
  for (size_t index = 0; index < measured.delays.size(); ++index) {
    if (measured.delays[index] == kUnreachable) continue;
    rise = std::min(rise, measured.delays[index] - lowest.delays[index]);
    ++site_count;
  }
  rise -= ToCompactDelay(jitter);
  if (site_count < 2 || rise < ToCompactDelay(kMinSharedRise)) return lowest;
  for (CompactDelay& delay : lowest.delays) {
    if (delay != kUnreachable) delay = std::min(delay + rise, kUnreachable - 1);
  }
  return lowest;
}

}  // namespace

bool ClientReporter::UpdateReport(TimePoint now, const SiteDelays& measured_delays,
                                  SiteMask silent_sites, Duration playout_buffer,
                                  uint32_t over_budget_count, bool has_congested_network,
                                  Duration holder_jitter, Duration stall_depth) {
  lowest_delays_.AddSample(now, measured_delays);
  const SiteDelays lowest_delays =
      AddSharedRise(lowest_delays_.GetDelays(), measured_delays, holder_jitter);
  SiteDelays site_delays = measured_delays;
  for (size_t index = 0; index < report_.site_delays.delays.size(); ++index) {
    const auto site = static_cast<SiteId>(index);
    if (site_delays.GetDelay(site) == kUnreachable && (silent_sites & ToSiteMask(site)) == 0)
      site_delays.SetDelay(site, report_.site_delays.GetDelay(site));
  }
  const SiteId cohort = ChooseCohort(measured_delays, report_.cohort);
  const Duration reported_stall_depth = FromCompactDelay(report_.stall_depth);
  const bool has_changed =
      cohort != report_.cohort || has_congested_network != report_.has_congested_network ||
      site_delays.DiffersFrom(report_.site_delays, kDelayTolerance) ||
      lowest_delays.DiffersFrom(report_.lowest_delays, kDelayTolerance) ||
      std::chrono::abs(playout_buffer - FromCompactDelay(report_.playout_buffer)) >
          kDelayTolerance ||
      std::chrono::abs(stall_depth - reported_stall_depth) >
          2 * kDelayTolerance + reported_stall_depth / 3 ||
      (over_budget_count != report_.over_budget_count && now >= report_time_ + kCountInterval);
  if (!has_changed) return false;

  report_time_ = now;
  report_.has_congested_network = has_congested_network;
  report_.site_delays = site_delays;
  report_.lowest_delays = lowest_delays;
  report_.playout_buffer = ToCompactDelay(playout_buffer);
  report_.stall_depth = ToCompactDelay(stall_depth);
  report_.over_budget_count = over_budget_count;
  report_.cohort = cohort;
  return true;
}

}  // namespace localemix
