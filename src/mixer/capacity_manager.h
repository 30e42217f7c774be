#pragma once

#include "mixer/attachment_table.h"
#include "mixer/capacity_estimator.h"
#include "mixer/peer_capacities.h"

namespace localemix {

// Keeps a mixer's ReservationLedger in step with its attachments and its measured capacity.
class CapacityManager {
 public:
  explicit CapacityManager(PeerNetwork& network) : peers_(network) {}

  void AddSample(double utilization, uint32_t listener_count, double speed) {
    estimator_.AddSample(utilization, listener_count, speed);
  }
  // Call about every 100 ms. Counts the attachments, and advertises the free capacity.
  void UpdateLedger(const Member& self, uint32_t calibrated_capacity,
                    std::span<const Member> members, const AttachmentTable& attachments);

  // Reserves even beyond the capacity. Has no effect if `attachment` has a reservation.
  void AddReservation(Attachment& attachment);
  void RemoveReservation(Attachment& attachment);
  // Returns whether one more listener should move to its standby, and if so counts it as leaving.
  bool AcquireSheddingQuota();

  // Whether the mixer lacks the time for its present listeners.
  bool IsSaturated() const { return estimator_.IsSaturated(); }
  // Whether it is saturated, or has more excess listeners than noise in the measurement explains.
  bool NeedsShedding() const {
    return IsSaturated() ||
           (estimator_.IsAccurate() && ledger_.CountExcess() > ledger_.GetCapacity() / 8);
  }
  // Whether it is saturated, with time for under half of its listeners.
  bool HasCollapsed() const {
    return IsSaturated() && ledger_.CountExcess() > ledger_.GetCapacity();
  }
  const ReservationLedger& GetLedger() const { return ledger_; }
  const PeerCapacities& GetPeers() const { return peers_; }
  PeerCapacities& GetPeers() { return peers_; }

 private:
  CapacityEstimator estimator_;
  ReservationLedger ledger_;
  PeerCapacities peers_;
  uint32_t leaving_count_ = 0;  // Listeners that are being evacuated.
};

}  // namespace localemix
