#include "client/lease_coordinator.h"

#include <algorithm>

#include "lease/lease_timing.h"

namespace localemix {
namespace {

// Each of these two grows by the link's loss allowance.
constexpr Duration kFailureTimeout = 90ms;
constexpr Duration kLeaseMargin = 170ms;  // Beyond the round trip.
// While mixers keep failing, a lease that may lapse costs less than waiting for a longer one.
constexpr Duration kShortLeaseMargin = 100ms;

// When the standby has failed too, other mixers may have, so several are tried at once.
constexpr size_t kFallbackLinkCount = 5;
constexpr size_t kMaxJoinBackupCount = 3;
// A holder that fails this soon after the previous one suggests that further mixers will.
constexpr Duration kRepeatedFailureWindow = 3s;
constexpr Duration kSparePollingTime = 1s;
// Beyond the round trip, on a link that is polled.
constexpr Duration kMaxEchoAge = 110ms;
constexpr Duration kReadyTimeout = 700ms;
constexpr Duration kUnreadyBackoff = 3s;
// From the last emission. Leaving an isolated mixer takes longer than waiting for another to
// answer.
constexpr Duration kIsolatedGrantDelay = 700ms;
constexpr Duration kSteadyUpdateInterval = 200ms;
constexpr Duration kTransitionUpdateInterval = 20ms;

ReceivedStamp GetNewestStamp(const MixerLink& link) {
  return {link.GetClock().GetNewestStamp(), link.GetClock().GetNewestArrival()};
}

bool IsUsable(TimePoint now, const MixerLink* link) {
  return link != nullptr && link->IsAttached() && link->IsResponsive(now);
}

bool ReachesMoreSites(const MixerLink& link, const MixerLink& other) {
  return link.GetReachableSiteCount() > other.GetReachableSiteCount();
}

}  // namespace

bool LeaseCoordinator::ReceiveEmission(TimePoint arrival, const MixerLink& link, uint32_t token) {
  if (successor_.Matches(link) && token == successor_.token) CompleteHandover(arrival, link);
  if (!holder_.Matches(link) || token != holder_.token) {
    return predecessor_.Matches(link) && token == predecessor_.token;
  }
  // Only packets under the current lease reset the failure timer (rule 10).
  emission_time_ = has_emitted_ ? std::max(emission_time_, arrival) : arrival;
  has_emitted_ = true;
  return true;
}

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

void LeaseCoordinator::ReceivePlan(TimePoint now, const MixerLink& link,
                                   const AttachmentPlan& plan) {
  if (successor_.Matches(link) && plan.fencing_token == successor_.token)
    CompleteHandover(now, link);
  if (!holder_.Matches(link) || plan.fencing_token != holder_.token) return;
  plan_ = plan;
  RequestUpdate();
}

TimePoint LeaseCoordinator::Poll(TimePoint now) {
  const bool was_recovering = std::exchange(is_recovering_, IsHolderSuspect(now));
  if (is_recovering_ && now < failure_time_ + kRepeatedFailureWindow)
    repeated_failure_end_ = now + kSparePollingTime;
  if (now >= update_time_ || is_recovering_ != was_recovering) {
    const bool is_steady =
        !is_recovering_ && !plan_.RequestsHandover() && !IsFailingRepeatedly(now);
    update_time_ = now + (is_steady ? kSteadyUpdateInterval : kTransitionUpdateInterval);

    if (IsFailingRepeatedly(now) && !session_.is_joining) OpenSpareLinks(now);
    MixerLink* standby = SelectStandby(now);
    if (is_recovering_ || plan_.evacuation != Evacuation::kNone)
      standby = ReplaceDoubtfulStandby(now, standby);
    standby_ = standby != nullptr ? standby->GetConnectionId() : ConnectionId{};
    if (standby != nullptr) {
      links_.RequestRole(*standby,
                         is_recovering_ ? AttachmentRole::kListener : AttachmentRole::kStandby);
      if (session_.is_joining && (is_recovering_ || IsFailingRepeatedly(now)) &&
          standby->IsAttached())
        MaintainJoinBackups(now, *standby);
    }
    if (is_recovering_) {
      update_time_ = std::min(update_time_, AttemptFailover(now, standby));
    } else {
      AdvanceHandover(now);
    }
    for (const TokenHolder& holder : {holder_, successor_}) {
      if (auto* link = links_.FindLink(holder.connection_id))
        links_.RequestRole(*link, AttachmentRole::kListener);
    }
    for (const SecondUplink& uplink : plan_.second_uplinks) {
      if (auto* link = links_.OpenLink(now, uplink.mixer))
        links_.RequestRole(*link, AttachmentRole::kIngress);
    }
    links_.ApplyRoles(now);
  }
  // In the steady state, the keepalives wake the client often enough for its updates.
  return is_recovering_ ? update_time_ : GetFailureTime();
}

Uplink LeaseCoordinator::MakeUplink(TimePoint now, const MixerLink& link, TimePoint watermark) {
  Uplink uplink{.lease_holder = holder_.mixer_id};
  // Renewal needs an echo of a recent packet (rule 11).
  if (!IsUsable(now, &link)) return uplink;
  const ReceivedStamp stamp = GetNewestStamp(link);
  const Duration duration = GetLeaseDuration(link);
  if (holder_.Matches(link) && now < emission_time_ + duration) {
    // A standby's stamps are sparse, so its first grant runs from the decision, not from the stamp.
    const Duration stamp_age = std::max(grant_time_ - stamp.arrival, 0us);
    uplink.grant = grantor_.RenewToken(now, holder_.token, stamp, stamp_age + duration);
    if (uplink.grant && !has_emitted_) uplink.grant->watermark = watermark;
  } else if (successor_.Matches(link) && !is_recovering_) {
    uplink.grant = grantor_.RenewToken(now, successor_.token, stamp, duration);
  }
  return uplink;
}

VoiceTargets LeaseCoordinator::GetVoiceTargets(TimePoint now) const {
  VoiceTargets targets;
  if (holder_.token == 0) return targets;  // An older login may still be speaking.

  const auto add_target = [&](MixerLink* link, SiteMask destinations) {
    const auto is_same = [&](const VoiceTarget& target) { return target.link == link; };
    if (link == nullptr || !link->IsAttached() || targets.full()) return;
    if (std::none_of(targets.begin(), targets.end(), is_same))
      targets.push_back({link, destinations});
  };
  add_target(FindHolder(), kAllSites);
  if (IsHolderSuspect(now) || plan_.evacuation != Evacuation::kNone)
    add_target(links_.FindLink(standby_), kAllSites);
  // Until the new holder has planned the uplinks, the old holder may be the best ingress.
  if (plan_.fencing_token != holder_.token)
    add_target(links_.FindLink(predecessor_.connection_id), kAllSites);
  for (const SecondUplink& uplink : plan_.second_uplinks) {
    add_target(links_.FindIngressLink(now, uplink.mixer), uplink.destinations);
  }
  return targets;
}

Duration LeaseCoordinator::GetLeaseDuration(const MixerLink& link) const {
  const Duration latest = std::min(link.GetClock().GetLatestRoundTrip(), kMaxLeaseDuration);
  return std::max(link.GetRoundTrip(), latest) +
         (IsFailingRepeatedly(link.GetClock().GetNewestArrival()) ? kShortLeaseMargin
                                                                  : kLeaseMargin) +
         link.GetLossAllowance();
}

TimePoint LeaseCoordinator::GetFailureTime() const {
  const MixerLink* holder = FindHolder();
  return holder != nullptr ? emission_time_ + kFailureTimeout + holder->GetLossAllowance()
                           : kDistantPast;
}

bool LeaseCoordinator::IsHolderSuspect(TimePoint now) const {
  return now >= GetFailureTime() || !FindHolder()->IsResponsive(now);
}

MixerLink* LeaseCoordinator::SelectStandby(TimePoint now) {
  const MixerLink* holder = FindHolder();
  MixerLink* current = links_.FindLink(standby_);
  if (current == holder || (current != nullptr && !current->IsResponsive(now))) current = nullptr;

  if (MixerLink* backup = links_.FindLink(join_backup_);
      session_.is_joining && backup != holder && CanTakeOver(now, backup) &&
      (current == nullptr || (!CanTakeOver(now, current) &&
                              now >= grantor_.GetEarliestGrantTime(backup->GetAttachmentId())))) {
    current = backup;
  }

  MixerLink* planned = plan_.standby ? links_.OpenLink(now, *plan_.standby) : nullptr;
  if (planned != nullptr && planned != holder) {
    // The current standby stays until its replacement has attached.
    links_.RequestRole(*planned, AttachmentRole::kStandby);
    if (IsUsable(now, planned)) return planned;
    if (!is_recovering_ && planned->IsResponsive(now)) return current;
  }
  if (is_recovering_ && !session_.is_joining && !IsUsable(now, current)) {
    if (MixerLink* fallback = OpenFallbackLinks(now)) return fallback;
  }
  if (current != nullptr) return current;
  MixerLink* nearest = OpenNearestLink(now, {});
  if (nearest == nullptr && is_recovering_) prober_.ProbeAllTargets(now);
  return nearest;
}

void LeaseCoordinator::MaintainJoinBackups(TimePoint now, const MixerLink& first_choice) {
  bool has_failure = prober_.HasSuspectTarget();
  links_.ForEachLink([&](const MixerLink& link) { has_failure |= !link.IsResponsive(now); });
  if (has_failure) failure_time_ = now;
  SiteMask sites = ToSiteMask(first_choice.GetMixer().site);
  join_backup_ = {};
  for (size_t count = has_failure ? kMaxJoinBackupCount : 1; count > 0; --count) {
    const SiteProber::Target* target = prober_.FindNearestTarget(now, [&](const auto& candidate) {
      return (sites & ToSiteMask(candidate.mixer.site)) == 0 && MayAnswer(now, candidate.mixer);
    });
    if (target == nullptr) return;
    sites |= ToSiteMask(target->mixer.site);
    MixerLink* backup = links_.OpenLink(now, target->mixer);
    if (has_failure && backup->IsAttached()) backup->RequestPacket();
    links_.RequestRole(*backup, AttachmentRole::kStandby);
    if (join_backup_ == ConnectionId{} && backup->IsAttached())
      join_backup_ = backup->GetConnectionId();
  }
}

bool LeaseCoordinator::MayAnswer(TimePoint now, const MixerEndpoint& mixer) const {
  const MixerLink* link = links_.FindLink(mixer.address);
  return link != nullptr ? link != FindHolder() && link->IsResponsive(now)
                         : links_.CanOpenLink(now, mixer.address);
}

bool LeaseCoordinator::CanTakeOver(TimePoint now, const MixerLink* link) const {
  if (!IsUsable(now, link)) return false;
  return !IsFailingRepeatedly(now) ||
         now - link->GetClock().GetNewestEcho() <= link->GetRoundTrip() + kMaxEchoAge;
}

MixerLink* LeaseCoordinator::OpenFallbackLinks(TimePoint now) {
  BoundedVector<MixerLink*, kMaxSites> opened;
  MixerLink* best = nullptr;
  for (size_t pending_count = 0; pending_count < kFallbackLinkCount && !opened.full();) {
    MixerLink* link = OpenNearestLink(now, opened);
    if (link == nullptr) break;
    opened.push_back(link);
    if (!CanTakeOver(now, link)) {
      ++pending_count;
      continue;
    }
    if (!link->IsIsolated()) return link;
    links_.RequestRole(*link, AttachmentRole::kIngress);  // A closed link would lose its readiness.
    if (best == nullptr || ReachesMoreSites(*link, *best)) best = link;
  }
  return best;
}

bool LeaseCoordinator::IsFailingRepeatedly(TimePoint now) const {
  return now < repeated_failure_end_;
}

void LeaseCoordinator::OpenSpareLinks(TimePoint now) {
  links_.CloseUnresponsiveLinks(now, FindHolder());
  BoundedVector<MixerLink*, kFallbackLinkCount> opened;
  while (!opened.full()) {
    MixerLink* link = OpenNearestLink(now, opened);
    if (link == nullptr) return;
    opened.push_back(link);
    links_.RequestRole(*link, AttachmentRole::kIngress);
    if (link->IsAttached()) link->RequestPacket();
  }
}

MixerLink* LeaseCoordinator::ReplaceDoubtfulStandby(TimePoint now, MixerLink* standby) {
  if (standby == nullptr || session_.is_joining) return standby;
  // A holder that is isolated soon after a failover has planned its standby amid the failures.
  const bool is_doubtful =
      is_recovering_ ? IsFailingRepeatedly(now) && !CanTakeOver(now, standby)
                     : FindHolder()->IsIsolated() && now < failure_time_ + kRepeatedFailureWindow;
  if (!is_doubtful && !standby->IsIsolated()) return standby;
  MixerLink* fallback = OpenFallbackLinks(now);
  if (fallback == nullptr || ReachesMoreSites(*standby, *fallback)) return standby;
  return is_doubtful || ReachesMoreSites(*fallback, *standby) ? fallback : standby;
}

MixerLink* LeaseCoordinator::OpenNearestLink(TimePoint now, std::span<MixerLink* const> excluded) {
  const MixerLink* holder = FindHolder();
  const auto is_untried = [&](const SiteProber::Target& target) {
    return MayAnswer(now, target.mixer) &&
           std::count(excluded.begin(), excluded.end(), links_.FindLink(target.mixer.address)) == 0;
  };
  const SiteProber::Target* target = prober_.FindNearestTarget(now, [&](const auto& candidate) {
    return is_untried(candidate) && candidate.mixer.id != evacuated_mixer_ &&
           (holder == nullptr || candidate.mixer.site != holder->GetMixer().site);
  });
  if (target == nullptr) target = prober_.FindNearestTarget(now, is_untried);
  return target != nullptr ? links_.OpenLink(now, target->mixer) : nullptr;
}

MixerLink* LeaseCoordinator::SelectSuccessor(TimePoint now) {
  if (plan_.redirect) return links_.OpenLink(now, *plan_.redirect);
  // The release to an offered successor may be on its way, and would be wasted on another one.
  MixerLink* offered = links_.FindLink(successor_.connection_id);
  if (offered_redirect_ == plan_.redirect_count && IsUsable(now, offered)) return offered;
  MixerLink* standby = plan_.RequestsHandover() ? links_.FindLink(standby_) : nullptr;
  if (standby == nullptr || standby->IsIsolated() || standby->GetUnreadyTime(now) < kReadyTimeout)
    return standby;
  // It is draining too, or its subscription is not acknowledged.
  links_.CloseLink(now, *standby, now + kUnreadyBackoff);
  return nullptr;
}

bool LeaseCoordinator::CanOfferHandover(const MixerLink& holder, const MixerLink& target) const {
  // Before its first downlink packet, `target` may be unable to apply a release.
  if (!target.HasReceivedDownlink()) return false;
  return target.IsReady() || (plan_.evacuation == Evacuation::kAtOnce && !target.IsIsolated()) ||
         ReachesMoreSites(target, holder);
}

void LeaseCoordinator::AdvanceHandover(TimePoint now) {
  MixerLink& holder = *FindHolder();
  MixerLink* target = SelectSuccessor(now);
  if (target != nullptr) links_.RequestRole(*target, AttachmentRole::kListener);
  // On a longer round trip, the lease would lapse between two renewals.
  if (target == &holder || !IsUsable(now, target) ||
      target->GetRoundTrip() + kLeaseMargin > kMaxLeaseDuration) {
    // The token stays valid while the redirect does: its release may cross the withdrawal.
    if (target == nullptr) successor_ = {};
    if (offered_redirect_) holder.QueueMessage(HandoverOffer{*offered_redirect_, std::nullopt});
    offered_redirect_.reset();
    return;
  }
  if (!successor_.Matches(*target)) {
    successor_ = {target->GetConnectionId(), target->GetMixer().id,
                  grantor_.IssueConditionalToken(target->GetAttachmentId())};
    target->RequestPacket();
    offered_redirect_.reset();
  } else if (CanOfferHandover(holder, *target) && offered_redirect_ != plan_.redirect_count) {
    offered_redirect_ = plan_.redirect_count;
    holder.QueueMessage(HandoverOffer{plan_.redirect_count,
                                      Successor{successor_.mixer_id, successor_.connection_id,
                                                target->GetAttachmentId(), successor_.token}});
  }
}

void LeaseCoordinator::CompleteHandover(TimePoint now, const MixerLink& successor) {
  grantor_.MarkReleased(holder_.token);
  predecessor_ = std::exchange(holder_, std::exchange(successor_, {}));
  evacuated_mixer_ = plan_.evacuation != Evacuation::kNone ? predecessor_.mixer_id : kNoNode;
  if (holder_.connection_id == standby_ && evacuated_mixer_ == kNoNode)
    standby_ = predecessor_.connection_id;
  if (evacuated_mixer_ != kNoNode) failure_time_ = now;
  emission_time_ = now + successor.GetRoundTrip();
  has_emitted_ = false;
  offered_redirect_.reset();
  plan_.redirect.reset();
  plan_.evacuation = Evacuation::kNone;
  ++handover_count_;
  RequestUpdate();
}

TimePoint LeaseCoordinator::AttemptFailover(TimePoint now, MixerLink* standby) {
  // Any mixer that answers may get the next token, the suspect holder last (rule 10).
  MixerLink* holder = FindHolder();
  MixerLink* target = links_.FindLink(successor_.connection_id);
  if (!CanTakeOver(now, target)) target = standby != nullptr ? standby : holder;
  if (!CanTakeOver(now, target)) return kDistantFuture;

  TimePoint grant_time = grantor_.GetEarliestGrantTime(target->GetAttachmentId());
  if (target == holder)
    grant_time = std::max(grant_time, emission_time_ + GetLeaseDuration(*holder));
  bool is_attaching = false;
  links_.ForEachLink(
      [&](const MixerLink& link) { is_attaching |= !link.IsAttached() && link.IsResponsive(now); });
  if (target->IsIsolated() && is_attaching)
    grant_time = std::max(grant_time, emission_time_ + kIsolatedGrantDelay);
  if (now < grant_time) return grant_time;

  if (!session_.is_joining && target->GetMixer().id != holder_.mixer_id) {
    ++failover_count_;
    failure_time_ = now;
  }
  holder_ = {target->GetConnectionId(), target->GetMixer().id,
             grantor_.IssueUnconditionalToken(now, target->GetAttachmentId())};
  successor_ = predecessor_ = {};
  grant_time_ = now;
  emission_time_ = now + target->GetRoundTrip() + (session_.is_joining ? kEvictionDelay : 0us);
  has_emitted_ = false;
  offered_redirect_.reset();
  plan_.redirect.reset();
  plan_.evacuation = Evacuation::kNone;
  target->RequestPacket();
  return kDistantFuture;
}

}  // namespace localemix
