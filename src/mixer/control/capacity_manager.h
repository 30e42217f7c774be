#pragma once

#include "mixer/control/crowd_census.h"
#include "mixer/core_exchange.h"
#include "mixer/work_counter.h"
#include "overload/overload_controller.h"

namespace localemix {

// The share of its work that a mixer can do once its cores are balanced. A slow core counts as at
// most one lost core, because its speed does not tell a stall from an excess of work.
double ComputeMixerSpeed(std::span<const CoreLoad> loads);

// Feeds the loads of a mixer's cores to its OverloadController and CapacityEstimator, and sets the
// ReservationLedger's limits.
class CapacityManager {
 public:
  CapacityManager(double host_speed, CoreExchange& exchange, PeerNetwork& network);

  void SetHostSpeed(double speed) { host_speed_ = speed; }
  void SetCoreLoad(CoreIndex core, const CoreLoad& load) { loads_[core] = load; }
  // Combines the last loads, and returns MixerState::utilization. Call about every 100 ms.
  double AddSample(TimePoint now, const MixerWork& control_work);
  std::vector<double> ListUtilizations() const;

  // Sets the fields of `view` that concern overload and capacity, and advertises them. `totals` is
  // the sum over the cores. Call about every 100 ms.
  void UpdateView(const MixerClock& clock, std::span<const Member> members,
                  const MixerCounters& totals, std::span<AttachmentRecord* const> records,
                  MixerView& view);

 private:
  void UpdateLevel(TimePoint now, const MixerCounters& totals, const PeerCapacities::Summary& peers,
                   MixerView& view);
  // The share of the capacity that joins leave free.
  double ComputeReserveShare(std::span<const Member> members, NodeId own_id) const;
  // Sets the part of `limits` that joins leave for the excess of other mixers. `balances` has all
  // reachable mixers of `mixer_count`, and this one last.
  void WithholdExcess(const MixerView& view, size_t mixer_count, std::vector<JoinBalance> balances,
                      ReservationLedger::Limits& limits);
  // Clears the counts of listeners on unreachable mixers after an isolation, or once a probing
  // join has stayed. Returns the join limit that admits this probe, or 0 if none is due.
  uint32_t UpdateIsolation(const MixerView& view);
  // During an isolation, appends the last negative balances of the mixers that `balances` lacks.
  void AddUnreachableExcess(std::vector<JoinBalance>& balances);

  CoreExchange& exchange_;
  const PeerNetwork& network_;
  double host_speed_;
  std::vector<CoreLoad> loads_;  // By core.
  WorkSampler control_sampler_;
  CapacityEstimator estimator_;
  OverloadController overload_;
  CrowdCensus crowds_;
  PeerCapacities peers_;
  double late_share_ = 0;
  double move_credit_ = 0;  // Its integer part is the quota during a cluster-wide shortage.
  size_t update_count_ = 0;
  size_t connected_update_count_ = 0;  // Since the last one with a suspected isolation.
  size_t isolated_update_count_ = 0;   // Since `last_balances_` was cleared, or an evacuation.
  size_t probe_update_count_ = 0;      // Since the listeners reached `probe_limit_`.
  uint32_t probe_limit_ = 0;
  std::vector<JoinBalance> last_balances_;
  bool has_peer_balances_ = false;
};

}  // namespace localemix
