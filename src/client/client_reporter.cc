#include "client/client_reporter.h"

namespace localemix {
namespace {

constexpr Duration kDelayTolerance = 2ms;
constexpr Duration kCountInterval = 2s;
constexpr int kCohortHysteresis = ToCompactDelay(3ms);

}  // namespace

bool ClientReporter::UpdateReport(TimePoint now, const SiteDelays& site_delays,
                                  Duration playout_buffer, uint32_t over_budget_count,
                                  bool has_congested_network) {
  lowest_delays_.AddSample(now, site_delays);
  const bool has_changed =
      has_congested_network != report_.has_congested_network ||
      site_delays.DiffersFrom(report_.site_delays, kDelayTolerance) ||
      lowest_delays_.GetDelays().DiffersFrom(report_.lowest_delays, kDelayTolerance) ||
      std::chrono::abs(playout_buffer - FromCompactDelay(report_.playout_buffer)) >
          kDelayTolerance ||
      (over_budget_count != report_.over_budget_count && now >= report_time_ + kCountInterval);
  if (!has_changed) return false;

  report_time_ = now;
  report_.has_congested_network = has_congested_network;
  report_.site_delays = site_delays;
  report_.lowest_delays = lowest_delays_.GetDelays();
  report_.playout_buffer = ToCompactDelay(playout_buffer);
  report_.over_budget_count = over_budget_count;
  const SiteId nearest = site_delays.FindNearestSite();
  if (site_delays.GetDelay(nearest) + kCohortHysteresis < site_delays.GetDelay(report_.cohort)) {
    report_.cohort = nearest;
  }
  return true;
}

}  // namespace localemix
