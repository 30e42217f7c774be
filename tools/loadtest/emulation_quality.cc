#include "loadtest/emulation_quality.h"

#include <fmt/format.h>

namespace localemix {
namespace {

// Beyond this, the emulator would decide the delay figures.
constexpr Duration kMaxP99Lateness = 5ms;

}  // namespace

void EmulationQuality::MergeFrom(const EmulationQuality& other) {
  lateness.MergeFrom(other.lateness);
  dropped_datagrams += other.dropped_datagrams;
  transit.MergeFrom(other.transit);
  sent_bundles += other.sent_bundles;
  lost_bundles += other.lost_bundles;
}

void EmulationQuality::AppendVerdict(RunOutcome& outcome) const {
  const Duration p99_lateness = lateness.GetPercentile(99);
  outcome.diagnostics["emulated_datagrams"] = static_cast<double>(lateness.CountSamples());
  outcome.diagnostics["emulator_lateness_p50_ms"] = ToMilliseconds(lateness.GetPercentile(50));
  outcome.diagnostics["emulator_lateness_p99_ms"] = ToMilliseconds(p99_lateness);
  outcome.diagnostics["emulator_lateness_max_ms"] = ToMilliseconds(lateness.max);
  outcome.diagnostics["tunnel_transit_p99_ms"] = ToMilliseconds(transit.GetPercentile(99));
  std::vector<std::string>& reasons = outcome.evidence.invalid_reasons;
  if (p99_lateness > kMaxP99Lateness || lateness.max > kMaxLateness || dropped_datagrams > 0) {
    reasons.push_back(fmt::format(
        "the load generator fell behind: datagrams were {} ms late at p99 (limit {}) and {} ms at "
        "worst (limit {}), and its sockets dropped {}",
        ToMilliseconds(p99_lateness), ToMilliseconds(kMaxP99Lateness), ToMilliseconds(lateness.max),
        ToMilliseconds(kMaxLateness), dropped_datagrams));
  }
  if (lost_bundles > 0)
    reasons.push_back(fmt::format("the network between the hosts lost {} bundles", lost_bundles));
}

}  // namespace localemix
