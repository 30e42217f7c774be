// The part of LeaseCoordinator that suspects a holder, and replaces it.

#include <algorithm>
#include <tuple>

#include "client/failover/lease_coordinator.h"

namespace localemix {

bool LeaseCoordinator::AreMostMixersSaturated() const {
  int saturated_count = 0;
  int attached_count = 0;
  links_.ForEachLink([&](const MixerLink& link) {
    attached_count += link.IsAttached() ? 1 : 0;
    saturated_count += link.GetLoad().level >= OverloadLevel::kSaturated ? 1 : 0;
  });
  return saturated_count >= 2 && 2 * saturated_count > attached_count;
}

void LeaseCoordinator::UpdateAlarmAllowance(TimePoint now) {
  // A distant client has the least time to spare, so it ignores two false alarms.
  alarm_allowance_ = false_alarms_.GetAllowance(now, grant_round_trip_ > kDistantRoundTrip ? 2 : 0);
  if (AreMostMixersSaturated()) alarm_allowance_ = FalseAlarmAllowance::kMaxAllowance;
}

void LeaseCoordinator::UpdateSuspicion(TimePoint now) {
  if (!is_recovering_) {
    if (std::exchange(silence_time_, kDistantPast) == kDistantPast) return;
    false_alarms_.RecordFalseAlarm(now);
    UpdateAlarmAllowance(now);
    selector_.EndSearch();
    return;
  }
  const MixerLink* holder = FindHolder();
  if (holder == nullptr || IsJoining(now)) return;
  const TimePoint arrival = holder->GetClock().GetNewestArrival();
  holder_.was_silent |= now >= arrival + kClientTiming.failure_timeout;
  if (silence_time_ == kDistantPast && (now >= GetFailureTime() || !holder->IsResponsive(now)))
    silence_time_ = std::min(arrival, emission_time_) + holder->GetIntervalAllowance().keepalive;
}

TimePoint LeaseCoordinator::GetEvidenceTime(const MixerLink& target) const {
  const MixerLink* holder = FindHolder();
  if (holder == nullptr || &target == holder || silence_time_ == kDistantPast) return kDistantPast;
  // The client has ended the renewals itself, on the evidence of the standby's answers.
  if (holder_.was_too_distant && &target == FindStandby()) return kDistantPast;
  // The answer of a distant mixer would take the time that a second failure needs.
  const bool needs_answer = target.GetRoundTrip() - target.GetJitterBound() <= kDistantRoundTrip ||
                            alarm_allowance_ > 0us;
  if (needs_answer && target.GetClock().GetNewestEcho() < silence_time_) return kDistantFuture;
  return session_.evidence.GetResumeDeadline(holder->GetRoundTrip());
}

bool LeaseCoordinator::MayTakeOver(TimePoint now, const MixerLink& standby) const {
  if (!is_recovering_) {
    return (session_.is_distant && IsJoining(now) && selector_.CanPoll(now)) ||
           (selector_.IsSearching(now) && CanSucceedHolder(standby));
  }
  // Its subscription precedes the evidence, unless this alarm is likely to be false.
  const TimePoint evidence_time = GetEvidenceTime(standby);
  return now >= evidence_time || (evidence_time == kDistantFuture && alarm_allowance_ == 0us &&
                                  standby.GetOverdueTime(now) < 0us);
}

const MixerLink* LeaseCoordinator::FindHealthyStandby(TimePoint now) const {
  const MixerLink* standby = selector_.FindStandby();
  return selector_.CanTakeOver(now, standby) && !standby->IsIsolated() ? standby : nullptr;
}

Duration LeaseCoordinator::GetLatestRoundTrip(const MixerLink& link) const {
  return link.GetClock().GetLatestRoundTrip() - session_.access.GetJitterBound() / 2;
}

void LeaseCoordinator::AcceptLastingRoundTrip(TimePoint now, const MixerLink& holder) {
  const Duration round_trip = GetLatestRoundTrip(holder);
  if (round_trip >= GetRoundTripLimit(grant_round_trip_) && slowdown_.token != holder_.token)
    slowdown_ = {holder_.token, now};
  if (slowdown_.token != holder_.token || now < slowdown_.start_time + kMaxLeaseDuration) return;
  grant_round_trip_ = round_trip;
  slowdown_ = {};
}

bool LeaseCoordinator::HasBecomeTooDistant(TimePoint now, const MixerLink& holder) const {
  // During a join, the jitter bound may be just this change of route, and a failover interrupts
  // nothing. The first slow sample has had only the new downlink, so it shows half of the rise.
  const Duration round_trip = IsJoining(now)
                                  ? 2 * holder.GetClock().GetLatestRoundTrip() - grant_round_trip_
                                  : GetLatestRoundTrip(holder);
  const Duration limit = IsJoining(now) ? grant_round_trip_ + kClientTiming.min_round_trip_excess
                                        : GetRoundTripLimit(grant_round_trip_);
  if (round_trip < std::min(limit, GetMaxSustainableRoundTrip())) return false;
  const MixerLink* standby = FindHealthyStandby(now);
  // Once the standby has answered a packet that followed the rise, a still newer echo of the holder
  // must not cause a renewal.
  return standby != nullptr &&
         (holder_.was_too_distant ||
          standby->GetClock().GetNewestEcho() >= holder.GetClock().GetNewestEcho()) &&
         round_trip >=
             standby->GetClock().GetLatestRoundTrip() + kClientTiming.min_round_trip_excess;
}

bool LeaseCoordinator::HasFallenBehind(TimePoint now, const MixerLink& holder) const {
  // A backlog lengthens the lease, and a join has no time left to wait for its expiry.
  const auto is_behind = [&](const MixerLink& link) {
    return link.IsFailing() || (IsJoining(now) && link.IsOverloaded());
  };
  if (!is_behind(holder) || now < replacement_limiter_.GetAdmissionTime()) return false;
  // Neither an overdue packet of the standby nor its replacement must cause a renewal, whose lease
  // would be the longest.
  bool has_replacement = false;
  links_.ForEachLink([&](const MixerLink& link) {
    has_replacement |= IsUsableLink(now, &link) && !link.IsIsolated() && !link.GetLoad().is_full &&
                       !is_behind(link) && !link.HasRecentStall(now);
  });
  return has_replacement;
}

bool LeaseCoordinator::IsSlowToEvacuate(TimePoint now, const MixerLink& holder) const {
  if (!holder.IsIsolated() || offered_redirect_ || grant_round_trip_ <= kDistantRoundTrip ||
      now >= grant_time_ + kClientTiming.repeated_failure_window)
    return false;
  // A new standby's first answer arrives while the lease expires.
  const MixerLink* standby = selector_.FindStandby();
  return IsUsableLink(now, standby) && !standby->IsIsolated();
}

bool LeaseCoordinator::HasAvoidableJitter(TimePoint now, const MixerLink& holder) const {
  if (!holder.GetJitterDetector().HasLastingJitter()) return false;
  const MixerLink* standby = FindHealthyStandby(now);
  return standby != nullptr && !standby->IsOverloaded() && !standby->GetLoad().is_full &&
         standby->GetClock().GetNewestEcho() - JitterDetector::kWindowDuration >=
             standby->GetPollingStart() &&
         HasOwnJitter(holder, *standby);
}

bool LeaseCoordinator::NeedsReplacement(TimePoint now, const MixerLink& holder) const {
  return IsSlowToEvacuate(now, holder) ||
         ((HasFallenBehind(now, holder) || HasAvoidableJitter(now, holder)) &&
          !AreMostMixersSaturated());
}

TimePoint LeaseCoordinator::GetFailureTime() const {
  const MixerLink* holder = FindHolder();
  if (holder == nullptr) return kDistantPast;
  // A holder sends keepalives before its first emission is due.
  const TimePoint keepalive_time =
      std::max(holder->GetClock().GetNewestArrival(), grant_time_ + grant_round_trip_);
  // Without renewals, a silence is no false alarm.
  const Duration allowance = holder_.was_too_distant
                                 ? 0us
                                 : holder->GetIntervalAllowance().timeout +
                                       session_.access.GetJitterBound() +
                                       session_.access.GetLossAllowance() + alarm_allowance_;
  return std::min(emission_time_, keepalive_time) + kClientTiming.failure_timeout + allowance;
}

bool LeaseCoordinator::IsHolderSuspect(TimePoint now) const {
  if (IsJoining(now) && FindHolder() != nullptr && HasBecomeTooDistant(now, *FindHolder()))
    return true;
  return now >= GetFailureTime() || !FindHolder()->IsResponsive(now) ||
         NeedsReplacement(now, *FindHolder());
}

TimePoint LeaseCoordinator::GetGrantTime(TimePoint now, const MixerLink& target) const {
  // With a nearer holder, the client would fail over after shorter pauses, and only a join needs
  // the time.
  const Duration lead_time =
      renewal_round_trip_ > kDistantRoundTrip || (IsJoining(now) && selector_.CanPoll(now))
          ? std::min(renewal_round_trip_, target.GetClock().GetRoundTrip())
          : 0us;
  const TimePoint expiry = grantor_.GetEarliestGrantTime(target.GetGrantee());
  // A new token discards the mixes in flight, so a holder that still emits, or is about to resume,
  // keeps its whole lease, unless its mixes lack the other sites. A join has no mixes to keep.
  const MixerLink* holder = FindHolder();
  const TimePoint service_end =
      session_.is_joining || (holder != nullptr && holder->IsIsolated() && !target.IsIsolated())
          ? kDistantPast
          : std::max(GetFailureTime(), renewal_answer_time_);
  return std::max({expiry - lead_time, std::min(expiry, service_end),
                   grantor_.GetEarliestDeferredGrantTime(target.GetGrantee())});
}

bool LeaseCoordinator::IsStandbyPreferred(TimePoint now, const MixerLink& successor) const {
  const MixerLink* standby = FindHealthyStandby(now);
  if (standby == nullptr) return false;
  if (HasOwnJitter(successor, *standby)) return true;
  // The successor's conditional grant expires about as soon as its first mix would arrive.
  if (GetLatestRoundTrip(successor) >= GetRoundTripLimit(standby->GetClock().GetLatestRoundTrip()))
    return true;
  // A neighbor that shares the holder's shortage of CPU time reports no backlog just after each
  // time slice.
  const MixerLink* holder = FindHolder();
  return !standby->IsFailing() && holder != nullptr && holder->IsFailing() &&
         successor.GetMixer().site == holder->GetMixer().site;
}

TimePoint LeaseCoordinator::AttemptFailover(TimePoint now, MixerLink* standby) {
  // Any mixer that answers may get the next token, the suspect holder last (rule 10).
  MixerLink* holder = FindHolder();
  MixerLink* target = links_.FindLink(successor_.connection_id);
  if (!selector_.CanTakeOver(now, target) || target->IsIsolated() || target->IsFailing()) {
    target = standby != nullptr ? standby : holder;
  } else if (IsStandbyPreferred(now, *target)) {
    target = standby;
  }
  if (!selector_.CanTakeOver(now, target)) return kDistantFuture;

  TimePoint grant_time =
      std::max({GetGrantTime(now, *target), GetEvidenceTime(*target), session_.announcement_time});
  if (target == holder)
    grant_time = std::max(grant_time, emission_time_ + GetLeaseDuration(*holder));
  bool is_attaching = false;
  links_.ForEachLink([&](const MixerLink& link) {
    is_attaching |= !link.IsAttached() && link.GetOverdueTime(now) < 0us;
  });
  if (target->IsIsolated() && is_attaching)
    grant_time = std::max(grant_time, emission_time_ + kClientTiming.retry_interval);
  if (now < grant_time) return grant_time;

  if (!session_.is_joining && target->GetMixer().id != holder_.mixer_id) {
    ++failover_count_;
    silent_holder_ = holder_.was_silent ? holder_.connection_id : ConnectionId{};
    if (holder != nullptr && HasFallenBehind(now, *holder))
      std::ignore = replacement_limiter_.AdmitEvent(now);
    session_.access.ResetLossRate();
    // A search that began with a second failure would add a round trip to the gap.
    if (session_.is_distant) selector_.StartSearch(now);
    gap_time_ = now;
  }
  holder_ = {target->GetConnectionId(), target->GetMixer().id,
             grantor_.IssueUnconditionalToken(now, target->GetGrantee())};
  successor_ = predecessor_ = {};
  silence_time_ = kDistantPast;
  grant_time_ = now;
  grant_round_trip_ = target->GetRoundTrip();
  // A mixer that has no stamp of its predecessor cannot use a deferred grant.
  emission_time_ = target->PredictFirstEmission(
      std::max(now, grantor_.GetEarliestGrantTime(target->GetGrantee())));
  if (session_.is_joining) join_end_time_ = emission_time_ + kMinServiceTime;
  has_emitted_ = false;
  offered_redirect_.reset();
  plan_.redirect.reset();
  plan_.evacuation = Evacuation::kNone;
  target->RequestPacket();
  return kDistantFuture;
}

}  // namespace localemix
