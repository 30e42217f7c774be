#pragma once

#include <map>

#include "checker/run_evidence.h"
#include "testbed/cpu_throttle.h"
#include "testbed/host_summary.h"
#include "testbed/network_conditions.h"
#include "testbed/traffic_counts.h"

namespace localemix {

// What fault targets are resolved from.
struct ClusterObservation {
  std::vector<uint32_t> listener_counts;  // As clients see it. Indexed by the lease holder's ID.
  NodeId leading_controller = kNoNode;
  NodeId leading_etcd_member = kNoNode;
  LOCALEMIX_FIELDS(listener_counts, leading_controller, leading_etcd_member)
};

// A mix that RunConfig::recorded_listener played.
struct RecordedMix {
  Duration play_time{};
  Duration duration{};
  uint32_t fencing_token = 0;
  Bytes payload;
  Duration overlap{};
  LOCALEMIX_FIELDS(play_time, duration, fencing_token, payload, overlap)
};

struct RunOutcome {
  RunEvidence evidence;
  std::vector<RecordedMix> recorded_mixes;
  TrafficCounts traffic;
  std::vector<HostSummary> hosts;  // Empty in a simulation.
  double host_steal_percent = 0;
  std::map<std::string, double> diagnostics;  // About the run, for the report. Never judged.
};

// A cluster and its bots, as real processes or in virtual time. Times are on the trace's clock,
// and start at minus RunConfig::settle_time.
class Testbed {
 public:
  virtual ~Testbed() = default;

  virtual Duration GetTime() const = 0;
  // Fails if a server exits without a fault. The call for time 0 starts the cost measurements.
  virtual Result<> RunUntil(Duration time) = 0;
  virtual Result<ClusterObservation> ObserveCluster() = 0;

  virtual void SetNetworkConditions(const NetworkConditions& conditions) = 0;
  // `action` is kKill, kWipe, kPause, kDrain, kRestart or kResume.
  virtual Result<> ControlProcesses(FaultAction action, std::span<const NodeId> node_ids) = 0;
  // The process is running. End its throttle before any call of ControlProcesses for it.
  virtual void SetThrottle(NodeId node_id, CpuThrottle throttle) = 0;
  virtual Result<> RotateKeys(Duration overlap) = 0;

  // Stops the bots and the cost measurements. The servers go on.
  virtual Result<> StopLoad() = 0;
  // Reads the final map, and returns everything but RunEvidence::faults.
  virtual Result<RunOutcome> CollectOutcome() = 0;
};

}  // namespace localemix
