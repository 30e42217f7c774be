#pragma once

#include "mixer/core/lease_manager.h"
#include "mixer/core/read_progress.h"

namespace localemix {

// A core's part of admission: reservations of capacity, dismissals and the renewal of credentials.
class AttachmentAdmission {
 public:
  AttachmentAdmission(const MixerClock& clock, const MixerView& view, const ReadProgress& reading,
                      ReservationLedger& ledger, AttachmentTable& attachments,
                      RequestQueue& requests, LeaseManager& leases, MixerCounters& counters)
      : clock_(clock),
        view_(view),
        reading_(reading),
        ledger_(ledger),
        attachments_(attachments),
        requests_(requests),
        leases_(leases),
        counters_(counters) {}

  void FinishLookup(Attachment& attachment);
  // Call when the attachment asks to be mixed.
  void AdmitListener(Attachment& attachment);
  // A failover takes its reservation, whereas a handover waits for free capacity.
  void UpdateReservation(Attachment& attachment);
  // Call while the attachment is no listener. Its join, if any, has gone to another mixer.
  void RemoveReservation(Attachment& attachment);
  // Asks the client to close the attachment. A final reason also silences it at once.
  void DismissAttachment(Attachment& attachment, const Dismissal& dismissal);
  // Dismisses a standby or an ingress of a draining mixer, if its lease holder has had time to move
  // it. A successor starts to do so only after the release.
  void ApplyDrain(Attachment& attachment);
  // Re-signs the player's state and ticket, if that is due.
  void RenewCredentials(Attachment& attachment);

 private:
  const MixerClock& clock_;
  const MixerView& view_;
  const ReadProgress& reading_;
  ReservationLedger& ledger_;
  AttachmentTable& attachments_;
  RequestQueue& requests_;
  LeaseManager& leases_;
  MixerCounters& counters_;
};

}  // namespace localemix
