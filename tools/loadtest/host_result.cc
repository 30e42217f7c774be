#include "loadtest/host_result.h"

namespace localemix {
namespace {

template <typename T>
void MoveElements(std::vector<T>& source, std::vector<T>& destination) {
  std::move(source.begin(), source.end(), std::back_inserter(destination));
}

}  // namespace

void MergeHostResult(HostResult& result, HostResult other) {
  MoveElements(other.shard_results, result.shard_results);
  MoveElements(other.recorded_mixes, result.recorded_mixes);
  MoveElements(other.epoch_events, result.epoch_events);
  MoveElements(other.overloads, result.overloads);
  MoveElements(other.server_drops, result.server_drops);
  MoveElements(other.host_evidence, result.host_evidence);
  result.steal_percent = std::max(result.steal_percent, other.steal_percent);
  result.usage = result.usage + other.usage;
  result.traffic.MergeFrom(other.traffic);
  result.peaks.MergeFrom(other.peaks);
  result.quality.MergeFrom(other.quality);
  MoveElements(other.hosts, result.hosts);
}

RunOutcome ToRunOutcome(HostResult result, Duration duration) {
  RunOutcome outcome{.recorded_mixes = std::move(result.recorded_mixes), .traffic = result.traffic};
  RunEvidence& evidence = outcome.evidence;
  evidence.shard_results = std::move(result.shard_results);
  evidence.epoch_events = std::move(result.epoch_events);
  evidence.overloads = std::move(result.overloads);
  evidence.server_drops = std::move(result.server_drops);
  evidence.hosts = std::move(result.host_evidence);
  outcome.host_steal_percent = std::round(1000.0 * result.steal_percent) / 1000;
  // Two hosts may be off in opposite directions.
  for (const HostSummary& host : result.hosts)
    evidence.clock_error = std::max(evidence.clock_error, 2 * host.clock_error);
  evidence.costs.mixer_rss_max_mib = static_cast<double>(result.peaks.resident_bytes) / (1 << 20);
  SetUsageCosts(result.usage, duration, evidence.costs);
  result.quality.AppendVerdict(outcome);
  outcome.diagnostics["mixer_running_max_percent"] = std::round(100 * result.peaks.running_share);
  outcome.diagnostics["mixer_queued_max_percent"] = std::round(100 * result.peaks.queued_share);
  outcome.hosts = std::move(result.hosts);
  return outcome;
}

}  // namespace localemix
