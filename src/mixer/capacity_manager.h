#pragma once

#include "mixer/attachment_table.h"
#include "mixer/capacity_estimator.h"
#include "mixer/fitness_monitor.h"
#include "mixer/peer_capacities.h"
#include "mixer/reservation_ledger.h"

namespace localemix {

// About 100 ms of a mixer's load. See CapacityEstimator and FitnessMonitor.
struct LoadSample {
  double utilization = 0;
  double modeled_utilization = 0;
  double speed = 1;
  uint32_t listener_count = 0;
};

// Keeps a mixer's ReservationLedger in step with its attachments and its measured capacity.
class CapacityManager {
 public:
  explicit CapacityManager(PeerNetwork& network) : peers_(network) {}

  void AddSample(const LoadSample& sample) {
    estimator_.AddSample(sample.utilization, sample.listener_count, sample.speed);
    fitness_.AddSample(sample.utilization, sample.modeled_utilization,
                       peer_summary_.median_cost_scale);
  }
  // Call about every 100 ms. Counts the attachments, and advertises the free capacity.
  void UpdateLedger(const Member& self, uint32_t calibrated_capacity,
                    std::span<const Member> members, const AttachmentTable& attachments);

  // Reserves even beyond the capacity. Has no effect if `attachment` has a reservation.
  void AddReservation(Attachment& attachment);
  void RemoveReservation(Attachment& attachment);
  // Returns whether one more listener should move to its standby, and if so counts it as leaving.
  bool AcquireSheddingQuota();

  // Offers the free capacity to only as many of `standby_count` standbys as fit, because they may
  // all fail over at once.
  bool HasRoomFor(const Attachment& attachment, uint32_t standby_count) const {
    return attachment.has_reservation ||
           attachment.index % std::max(standby_count, 1U) < ledger_.CountFree();
  }
  // Whether its host is too slow, and the other mixers have room for all of its listeners. Its
  // capacity is then 0.
  bool IsUnfit() const { return is_unfit_; }
  // Whether the mixer lacks the time for its present listeners.
  bool IsSaturated() const { return estimator_.IsSaturated(); }
  // Handovers cost time themselves, so a mixer that keeps up sheds nobody.
  bool NeedsShedding() const { return is_unfit_ || IsSaturated(); }
  // Whether it is too slow even for handovers. A fit mixer never is: failovers add more load to
  // its equally busy peers than they remove from it.
  bool HasCollapsed() const { return is_unfit_ && IsSaturated(); }
  const ReservationLedger& GetLedger() const { return ledger_; }
  const PeerCapacities& GetPeers() const { return peers_; }
  PeerCapacities& GetPeers() { return peers_; }

 private:
  CapacityEstimator estimator_;
  FitnessMonitor fitness_;
  ReservationLedger ledger_;
  PeerCapacities peers_;
  PeerCapacities::Summary peer_summary_;
  bool is_unfit_ = false;
  uint32_t leaving_count_ = 0;  // Listeners that are being evacuated.
};

}  // namespace localemix
