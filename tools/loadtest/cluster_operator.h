#pragma once

#include <shared_mutex>
#include <thread>

#include "loadtest/leader_tracker.h"
#include "server/admin/admin_client.h"
#include "testbed/map_writes.h"

namespace localemix {

// Uses the admin API during a run: it tracks the leaders and, if the run has faults, writes changes
// to the map and the membership from time 0, and restores a map that etcd has lost.
class ClusterOperator {
 public:
  ClusterOperator(const RunPlan& plan, const std::string& admin_token, const TraceClock& read_time);

  void GetLeaders(ClusterObservation& observation) const { leaders_.GetLeaders(observation); }
  // Starts no more writes, and reads the solver's costs.
  void StopWrites();
  // Waits for the last writes, and reads the final map linearizably.
  Result<> AppendEvidence(RunEvidence& evidence);

 private:
  void TrackLeaders(const std::stop_token& stop_token);
  void WriteChanges(const std::stop_token& stop_token, size_t controller_index);
  void RestoreLostMaps(const std::stop_token& stop_token);
  Result<> ReadFinalMap();

  const RunPlan& plan_;
  std::vector<ProcessLayout> controllers_;
  std::string admin_token_;
  TraceClock read_time_;
  AdminClient client_;
  LeaderTracker leaders_;
  RunCosts solver_costs_;
  std::mutex log_mutex_;
  MapWriteLog write_log_;
  std::shared_mutex restore_mutex_;  // Writers share it.
  std::vector<std::jthread> threads_;
  std::jthread restore_thread_;  // Also runs during the final read.
};

}  // namespace localemix
