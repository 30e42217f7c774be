#pragma once

#include "loadtest/emulation_quality.h"
#include "loadtest/process_monitor.h"
#include "testbed/resource_usage.h"

namespace localemix {

// What one load host observed, or several together. It holds no secrets.
struct HostResult {
  std::vector<Bytes> shard_results;
  std::vector<RecordedMix> recorded_mixes;
  std::vector<EpochEvent> epoch_events;
  std::vector<MixerOverload> overloads;
  std::vector<ServerDrop> server_drops;
  std::vector<HostEvidence> host_evidence;
  float steal_percent = 0;  // The highest of any host.
  ResourceUsage usage;
  TrafficCounts traffic;
  ProcessPeaks peaks;
  EmulationQuality quality;
  std::vector<HostSummary> hosts;
  LOCALEMIX_FIELDS(shard_results, recorded_mixes, epoch_events, overloads, server_drops,
                   host_evidence, steal_percent, usage, traffic, peaks, quality, hosts)
};

void MergeHostResult(HostResult& result, HostResult other);

// `result` covers every host, during a trace of `duration`.
RunOutcome ToRunOutcome(HostResult result, Duration duration);

}  // namespace localemix
