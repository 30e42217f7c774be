// The part of LeaseCoordinator that moves the lease when the holder asks for it.

#include "client/failover/lease_coordinator.h"

namespace localemix {
namespace {

struct HandoverConfig {
  // A successor subscribes across the backbone, and then buffers voices.
  Duration ready_timeout = kClientTiming.max_backbone_round_trip + 300ms;
  // A mixer suspects its isolation at least this long after the failure that causes it.
  Duration min_isolation_delay = 50ms;
  // By then, a mixer that was isolated has answered the queries of its peers.
  Duration rejoin_time = 1500ms;
};
constexpr HandoverConfig kHandover;

}  // namespace

void LeaseCoordinator::ReceiveRelease(TimePoint now, const MixerLink& link,
                                      const Release& release) {
  if (!holder_.Matches(link) || release.fencing_token != holder_.token) return;
  MixerLink* successor = links_.FindLink(successor_.connection_id);
  if (successor != nullptr && release.successor.fencing_token == successor_.token) {
    if (!release.sealed_resume_point.empty()) successor->QueueMessage(release);
    CompleteHandover(now, *successor);
  } else {
    grantor_.MarkReleased(holder_.token);
    emission_time_ = kDistantPast;
  }
}

// The holder's plan knows only the delay to a site, and not that to each of its mixers.
bool LeaseCoordinator::IsTooDistantSuccessor(const MixerLink& holder,
                                             const MixerLink& target) const {
  if (plan_.evacuation != Evacuation::kNone) return false;
  // Lasting jitter outweighs two windows in which every packet happens to be fast.
  return HasOwnJitter(target, holder) ||
         (target.GetJitterDetector().HasLastingJitter() && holder.GetJitterDetector().IsSteady()) ||
         (holder.IsReady() &&
          target.GetClock().GetRoundTrip() >= GetRoundTripLimit(holder.GetClock().GetRoundTrip()));
}

bool LeaseCoordinator::CanSucceedHolder(const MixerLink& standby) const {
  const auto order = standby.GetPartitionRank() <=> FindHolder()->GetPartitionRank();
  return !standby.IsIsolated() || std::is_gt(order) || (std::is_eq(order) && plan_.is_draining);
}

MixerLink* LeaseCoordinator::SelectSuccessor(TimePoint now) {
  // A holder in trouble changes its plan faster than a new successor gets ready.
  MixerLink* current = links_.FindLink(successor_.connection_id);
  if (successor_.is_evacuation && plan_.RequestsHandover() && IsUsableLink(now, current) &&
      !current->IsIsolated() && !current->IsOverloaded() &&
      current->GetUnreadyTime(now) < kHandover.ready_timeout)
    return current;
  // Every mixer is behind the same queue, which a move would only lengthen.
  if (session_.scheduler.HasStandingQueue(now) && !offered_redirect_ && !plan_.is_draining &&
      plan_.evacuation == Evacuation::kNone)
    return nullptr;
  // The release to an offered successor may be on its way, and would be wasted on another one.
  if (offered_redirect_ == plan_.redirect_count && IsUsableLink(now, current)) return current;
  if (plan_.redirect) {
    MixerLink* target = links_.OpenLink(now, *plan_.redirect);
    if (target == nullptr || !target->IsOverloaded() || offered_redirect_) return target;
    // A waiting listener would add to its load.
    links_.RequestRole(*target, AttachmentRole::kIngress);
    return nullptr;
  }
  MixerLink* standby = plan_.RequestsHandover() ? selector_.FindStandby() : nullptr;
  if (standby == nullptr || !CanSucceedHolder(*standby)) return nullptr;
  if (standby->IsIsolated() || standby->GetUnreadyTime(now) < kHandover.ready_timeout)
    return standby;
  // It is draining too, or its subscription is not acknowledged.
  links_.CloseLink(now, *standby, now + kClientTiming.repeated_failure_window);
  return nullptr;
}

bool LeaseCoordinator::CanOfferHandover(const MixerLink& holder, const MixerLink& target) const {
  // Before its first downlink packet, `target` may be unable to apply a release.
  if (!target.HasReceivedDownlink()) return false;
  // After an isolation, the successor first asks the holder what its players have missed.
  // Otherwise it would report all of that time as incomplete.
  if (plan_.evacuation == Evacuation::kNone && !holder.IsIsolated() &&
      holder.GetClock().GetNewestArrival() < holder.GetIsolationTime() + kHandover.rejoin_time)
    return false;
  // The failure of `target` may be what has isolated the holder, so it must have sent a packet
  // since.
  const ClockSync& clock = target.GetClock();
  if ((holder.IsIsolated() || plan_.evacuation == Evacuation::kAtOnce) &&
      clock.ToLocalTime(clock.GetNewestStamp()) < evacuation_time_ - kHandover.min_isolation_delay)
    return false;
  return target.IsReady() || (plan_.evacuation == Evacuation::kAtOnce && !target.IsIsolated()) ||
         target.GetPartitionRank() > holder.GetPartitionRank() ||
         (plan_.is_draining && target.IsSubscribed() &&
          target.GetPartitionRank() == holder.GetPartitionRank());
}

void LeaseCoordinator::AdvanceHandover(TimePoint now) {
  MixerLink& holder = *FindHolder();
  MixerLink* target = SelectSuccessor(now);
  if (target != nullptr) links_.RequestRole(*target, AttachmentRole::kListener);
  if (target == &holder || !IsUsableLink(now, target) ||
      target->GetRoundTrip() > GetMaxSustainableRoundTrip() ||
      IsTooDistantSuccessor(holder, *target)) {
    // The token stays valid while the redirect does: its release may cross the withdrawal.
    if (target == nullptr) successor_ = {};
    if (offered_redirect_) holder.QueueMessage(HandoverOffer{*offered_redirect_, std::nullopt});
    offered_redirect_.reset();
    return;
  }
  if (!successor_.Matches(*target)) {
    // A failover would have to wait for this lease too, and a join has no time left for that.
    if (IsJoining(now) && session_.is_distant && plan_.evacuation == Evacuation::kNone) return;
    successor_ = {target->GetConnectionId(), target->GetMixer().id,
                  grantor_.IssueConditionalToken(target->GetGrantee()),
                  plan_.evacuation != Evacuation::kNone};
    offered_redirect_.reset();
  } else if (CanOfferHandover(holder, *target) && offered_redirect_ != plan_.redirect_count) {
    offered_redirect_ = plan_.redirect_count;
    successor_.is_offered = true;
    target->RequestPacket();
    holder.QueueMessage(HandoverOffer{plan_.redirect_count,
                                      Successor{successor_.mixer_id, successor_.connection_id,
                                                target->GetAttachmentId(), successor_.token}});
  }
}

void LeaseCoordinator::CompleteHandover(TimePoint now, const MixerLink& successor) {
  grantor_.MarkReleased(holder_.token);
  silence_time_ = kDistantPast;
  predecessor_ = std::exchange(holder_, std::exchange(successor_, {}));
  evacuated_mixer_ = plan_.evacuation != Evacuation::kNone ? predecessor_.mixer_id : kNoNode;
  if (evacuated_mixer_ != kNoNode) {
    gap_time_ = now;
  } else if (&successor == selector_.FindStandby()) {
    selector_.SetStandby(predecessor_.connection_id);
  }
  grant_round_trip_ = successor.GetRoundTrip();
  emission_time_ = now + grant_round_trip_;
  has_emitted_ = false;
  offered_redirect_.reset();
  plan_.redirect.reset();
  plan_.evacuation = Evacuation::kNone;
  ++handover_count_;
  RequestUpdate();
}

}  // namespace localemix
