#pragma once

#include "mixer/attachment_table.h"
#include "mixer/capacity_estimator.h"
#include "mixer/peer_capacities.h"

namespace localemix {

// Keeps a mixer's ReservationLedger in step with its attachments and its measured capacity.
class CapacityManager {
 public:
  explicit CapacityManager(PeerNetwork& network) : peers_(network) {}

  void AddSample(double utilization, uint32_t listener_count) {
    estimator_.AddSample(utilization, listener_count);
  }
  // Call about every 100 ms. Counts the attachments, and advertises the free capacity.
  void UpdateLedger(const Member& self, std::span<const Member> members,
                    const AttachmentTable& attachments);

  // Reserves even beyond the capacity. Has no effect if `attachment` has a reservation.
  void AddReservation(Attachment& attachment);
  void RemoveReservation(Attachment& attachment);
  // Returns whether one more listener should move to its standby, and if so counts it as leaving.
  bool AcquireSheddingQuota();

  // Whether the mixer lacks the time for its present listeners.
  bool IsSaturated() const { return estimator_.IsSaturated(); }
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
