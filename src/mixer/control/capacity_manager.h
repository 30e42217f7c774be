#pragma once

#include "mixer/control/capacity_estimator.h"
#include "mixer/control/fitness_monitor.h"
#include "mixer/core_exchange.h"
#include "mixer/work_counter.h"

namespace localemix {

// The share of its work that a mixer can do once its cores are balanced. A slow core counts as at
// most one lost core, because its speed does not tell a stall from an excess of work.
double ComputeMixerSpeed(std::span<const CoreLoad> loads);

// Derives a mixer's capacity from the loads of its cores, and sets the ReservationLedger's limits.
class CapacityManager {
 public:
  CapacityManager(uint32_t calibrated_capacity, CoreExchange& exchange, PeerNetwork& network)
      : exchange_(exchange),
        network_(network),
        calibrated_capacity_(calibrated_capacity),
        loads_(exchange.GetCoreCount()),
        estimator_(exchange.GetCoreCount()),
        peers_(network) {}

  void SetCalibratedCapacity(uint32_t capacity) { calibrated_capacity_ = capacity; }
  void SetCoreLoad(CoreIndex core, const CoreLoad& load) { loads_[core] = load; }
  // Combines the last loads, and returns MixerState::utilization. Call about every 100 ms.
  double AddSample(TimePoint now, const MixerWork& control_work);
  std::vector<double> ListUtilizations() const;

  // Sets the fields of `view` that concern capacity, and advertises the free part. `is_refusing`
  // tells whether a core refuses far speakers. Call about every 100 ms.
  void UpdateView(UnixTime wall_time, std::span<const Member> members, bool is_refusing,
                  MixerView& view);

 private:
  // Clears the counts of listeners on unreachable mixers after an isolation, or once a probing
  // join has stayed. Returns the join limit that admits this probe, or 0 if none is due.
  uint32_t UpdateIsolation(const MixerView& view);
  // During an isolation, appends the last negative balances of the mixers that `balances` lacks.
  void AddUnreachableExcess(std::vector<JoinBalance>& balances);

  CoreExchange& exchange_;
  const PeerNetwork& network_;
  uint32_t calibrated_capacity_;
  std::vector<CoreLoad> loads_;  // By core.
  WorkSampler control_sampler_;
  CapacityEstimator estimator_;
  FitnessMonitor fitness_;
  PeerCapacities peers_;
  double median_cost_scale_ = 1;  // Of the peers.
  size_t update_count_ = 0;
  size_t connected_update_count_ = 0;  // Since the last one with a suspected isolation.
  size_t isolated_update_count_ = 0;   // Since `last_balances_` was cleared, or an evacuation.
  size_t probe_update_count_ = 0;      // Since the listeners reached `probe_limit_`.
  uint32_t probe_limit_ = 0;
  std::vector<JoinBalance> last_balances_;
  bool has_peer_balances_ = false;
};

}  // namespace localemix
