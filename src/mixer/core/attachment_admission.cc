#include "mixer/core/attachment_admission.h"

#include "lease/lease_timing.h"

namespace localemix {
namespace {

constexpr Duration kDismissalTimeout = 500ms;
constexpr Duration kDrainGracePeriod = 1300ms;
constexpr Duration kCheckpointInterval = 5s;
// A connected player's ticket always has at least half of this left, for reconnecting.
constexpr Duration kRenewedTicketLifetime = 20min;
// Bounds what the peers' wall clocks can add to a ticket's lifetime. It covers a wrong time zone.
constexpr Duration kMaxWallClockLag = 24h;

}  // namespace

void AttachmentAdmission::FinishLookup(Attachment& attachment) {
  attachment.admission.has_lookup_result = true;
  if (attachment.role == AttachmentRole::kListener) attachments_.RequestService(attachment);
}

void AttachmentAdmission::AdmitListener(Attachment& attachment) {
  // The player's homes have no position of this login yet.
  if (attachment.admission.is_candidate) attachment.uplink.record_time = kDistantPast;
  // A join attaches to several mixers, and takes capacity only on the one that it chooses.
  if (attachment.admission.is_candidate && !attachment.admission.has_reservation) {
    attachment.admission.has_reservation =
        reading_.GetQueueDelay() == 0us && ledger_.ReserveForJoin();
    if (!attachment.admission.has_reservation) {
      ++counters_.refused_attachments;
      attachment.emission.earliest_time = kDistantFuture;
      return DismissAttachment(attachment, {DisconnectReason::kOverloaded});
    }
  }
  if (attachment.emission.earliest_time != kDistantFuture) return;
  attachment.emission.earliest_time =
      clock_.now + (attachment.admission.is_joining ? kMaxEvictionDelay : 0us);
  requests_.AddRequest(ListenerAdmission{attachment.connection_id});
}

void AttachmentAdmission::UpdateReservation(Attachment& attachment) {
  if (attachment.admission.has_reservation || attachment.role != AttachmentRole::kListener) return;
  if (attachment.emission.is_mixing) ledger_.ReserveForFailover();
  attachment.admission.has_reservation =
      attachment.emission.is_mixing ||
      (!attachment.admission.is_candidate && ledger_.ReserveForHandover());
}

void AttachmentAdmission::RemoveReservation(Attachment& attachment) {
  attachment.admission.is_joining = false;
  attachment.admission.is_candidate &= attachment.lease_holder == kNoNode;
  if (!std::exchange(attachment.admission.has_reservation, false)) return;
  const auto is_unreachable = [&](NodeId mixer_id) {
    const Member* mixer = view_.map.FindMember(mixer_id);
    return view_.is_isolation_suspected && mixer != nullptr &&
           view_.roster.FindMixer(mixer->site, mixer->id) == nullptr;
  };
  // The listener may have moved on again before its link to this mixer gives up that role.
  if (attachment.emission.token != 0 && is_unreachable(attachment.lease_holder))
    ledger_.AddEvacuation();
  if (attachment.lease_holder == view_.self.id && is_unreachable(attachment.previous_holder))
    ledger_.RemoveEvacuation();
  ledger_.RemoveReservation();
}

void AttachmentAdmission::DismissAttachment(Attachment& attachment, const Dismissal& dismissal) {
  if (attachment.admission.dismissal == dismissal.reason ||
      IsFinalReason(attachment.admission.dismissal))
    return;
  attachment.admission.dismissal = dismissal.reason;
  attachment.expiry_time =
      clock_.now + attachment.link.GetClock().GetRoundTrip() + kDismissalTimeout;
  if (IsFinalReason(dismissal.reason)) leases_.StopMixing(attachment);
  attachment.link.QueueMessage(dismissal);
  attachments_.RequestService(attachment);
}

void AttachmentAdmission::ApplyDrain(Attachment& attachment) {
  if (view_.state.is_draining && attachment.role != AttachmentRole::kListener &&
      clock_.now >= std::max({view_.drain_start, attachment.emission.release_time,
                              attachment.uplink.hello_arrival}) +
                        kDrainGracePeriod)
    DismissAttachment(attachment, {DisconnectReason::kUnavailable});
}

void AttachmentAdmission::RenewCredentials(Attachment& attachment) {
  if (clock_.now < attachment.admission.checkpoint_time) return;
  const UnixTime unix_time = clock_.GetUnixTime();
  attachment.admission.checkpoint_time = clock_.now + kCheckpointInterval;
  const KeyEntry* key = view_.token_keys.FindSigningKey(unix_time);
  if (key == nullptr) return;

  PlayerState checkpoint = attachment.state;
  // Dating a signed position anew would add kMaxWallClockSkew to its age on each mixer.
  if (const PoseVerifier& verifier = attachment.uplink.pose_verifier;
      !verifier.HasSignedPosition()) {
    checkpoint.position = verifier.GetPose().pose.position;
    checkpoint.position_time = unix_time - (clock_.now - verifier.GetObservationTime());
    checkpoint.peak_speed = checkpoint.max_speed;
  }
  attachment.link.QueueMessage(SignedState{SignCheckpoint(*key, checkpoint)});

  // The peers check the ticket against their own wall clocks.
  const UnixTime renewal_time =
      std::clamp(view_.peer_wall_time, unix_time, unix_time + kMaxWallClockLag);
  Identity& identity = attachment.identity;
  if (key->id == attachment.admission.ticket_key_id &&
      identity.expires_at > renewal_time + kRenewedTicketLifetime / 2)
    return;
  identity.expires_at = std::max(identity.expires_at, renewal_time + kRenewedTicketLifetime);
  requests_.AddRequest(TicketRenewal{identity});
  attachment.admission.ticket_key_id = key->id;
  attachment.link.QueueMessage(RenewedTicket{SealTicket(*key, identity)});
}

}  // namespace localemix
