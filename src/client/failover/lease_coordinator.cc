#include "client/failover/lease_coordinator.h"

#include <algorithm>
#include <tuple>

namespace localemix {
namespace {

struct CoordinatorConfig {
  // Once a holder has emitted for this long, its failure no longer extends the previous gap.
  Duration min_service_time = 250ms;
  // A successor subscribes across the backbone, and then buffers voices.
  Duration ready_timeout = kClientTiming.max_backbone_round_trip + 300ms;
  // A mixer suspects its isolation at least this long after the failure that causes it.
  Duration min_isolation_delay = 50ms;
  // By then, a mixer that was isolated has answered the queries of its peers.
  Duration rejoin_time = 1500ms;
  // Longer than nearly every failover to an active mixer.
  Duration emission_timeout = 500ms;
  Duration steady_update_interval = 200ms;
  Duration transition_update_interval = kFrameDuration;
};
constexpr CoordinatorConfig kConfig;

ReceivedStamp GetNewestStamp(const MixerLink& link) {
  return {link.GetClock().GetNewestStamp(), link.GetClock().GetNewestArrival()};
}

// The lowest of the attached links' latest round trips. 0 without two links to compare.
Duration GetSharedRoundTrip(const LinkPool& links) {
  Duration round_trip = Duration::max();
  int link_count = 0;
  links.ForEachLink([&](const MixerLink& link) {
    if (!link.IsAttached()) return;
    round_trip = std::min(round_trip, link.GetClock().GetLatestRoundTrip());
    ++link_count;
  });
  return link_count > 1 ? round_trip : 0us;
}

// Such mixers stall in turn, and a failover between them only adds to their load.
bool AreMostMixersSaturated(const LinkPool& links) {
  int saturated_count = 0;
  int attached_count = 0;
  links.ForEachLink([&](const MixerLink& link) {
    attached_count += link.IsAttached() ? 1 : 0;
    saturated_count += link.GetLoad().level >= OverloadLevel::kSaturated ? 1 : 0;
  });
  return saturated_count >= 2 && 2 * saturated_count > attached_count;
}

}  // namespace

bool LeaseCoordinator::ReceiveEmission(TimePoint arrival, const MixerLink& link, uint32_t token) {
  MeasureJitter(arrival, link);
  if (successor_.Matches(link) && token == successor_.token) CompleteHandover(arrival, link);
  if (!holder_.Matches(link) || token != holder_.token) {
    return predecessor_.Matches(link) && token == predecessor_.token;
  }
  if (has_emitted_ && arrival > emission_time_ + grant_round_trip_) resume_time_ = arrival;
  // Only packets under the current lease reset the failure timer (rule 10).
  emission_time_ = has_emitted_ ? std::max(emission_time_, arrival) : arrival;
  has_emitted_ = true;
  holder_.was_silent = holder_.has_resumed = false;
  session_.emission_timeout_time = emission_time_ + kConfig.emission_timeout;
  return true;
}

void LeaseCoordinator::ReceiveKeepalive(TimePoint arrival, MixerLink& link) {
  MeasureJitter(arrival, link);
  if (is_recovering_) RequestUpdate();
  if (link.GetConnectionId() == silent_holder_ && link.GetClock().GetNewestEcho() >= grant_time_) {
    silent_holder_ = {};
    // This alarm has cost a failover, so it counts twice.
    for (int count = 0; count < 2; ++count) false_alarms_.RecordFalseAlarm(arrival);
    selector_.EndSearch();
  }
  if (!holder_.Matches(link)) return;
  // A holder that resumes before another has a token keeps its own, once in each gap (rule 10).
  if (holder_.was_silent && !holder_.has_resumed && has_emitted_ &&
      emission_time_ != kDistantPast && link.IsResponsive(arrival)) {
    holder_.has_resumed = true;
    emission_time_ = link.PredictFirstEmission(arrival);
    link.RequestPacket();
  }
  // A short lease has no margin for a stamp to wait for the next periodic renewal.
  if (UsesShortLeases(arrival)) link.RequestPacket();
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
  // The isolation of a new holder is a second failure.
  if ((link.IsIsolated() || plan.evacuation == Evacuation::kAtOnce) &&
      plan_.evacuation == Evacuation::kNone &&
      now < gap_time_ + kClientTiming.repeated_failure_window)
    selector_.StartSearch(now);
  if (plan_.evacuation == Evacuation::kNone)
    evacuation_time_ = now - link.GetClock().GetRoundTrip() / 2;
  plan_ = plan;
  for (std::optional<MixerEndpoint>* mixer : {&plan_.standby, &plan_.redirect}) {
    if (*mixer) *mixer = prober_.SelectAddress(**mixer);
  }
  for (SecondUplink& uplink : plan_.second_uplinks)
    uplink.mixer = prober_.SelectAddress(uplink.mixer);
  if (plan.evacuation != Evacuation::kNone) gap_time_ = now;
  RequestUpdate();
}

TimePoint LeaseCoordinator::Poll(TimePoint now) {
  if (const MixerLink* holder = FindHolder())
    holder_.was_too_distant = HasBecomeTooDistant(now, *holder);
  UpdateAlarmAllowance(now);
  const bool was_recovering = std::exchange(is_recovering_, IsHolderSuspect(now));
  if (is_recovering_ || was_recovering) UpdateSuspicion(now);
  session_.is_failing_over = is_recovering_ && !session_.is_joining;
  if (is_recovering_ && IsJoining(now))
    join_end_time_ = std::max(join_end_time_, now + kConfig.min_service_time);
  if (is_recovering_ && holder_.token != 0 && alarm_allowance_ == 0us &&
      now < gap_time_ + kClientTiming.repeated_failure_window)
    selector_.StartSearch(now);
  if (now >= update_time_ || is_recovering_ != was_recovering) UpdateLinks(now);
  if (now >= update_time_) UpdateLinks(now);  // It has made room for a link.
  // In the steady state, the keepalives wake the client often enough for its updates.
  return is_recovering_ ? update_time_ : GetFailureTime();
}

void LeaseCoordinator::UpdateAlarmAllowance(TimePoint now) {
  // A distant client has the least time to spare, so it ignores two false alarms.
  alarm_allowance_ = false_alarms_.GetAllowance(now, grant_round_trip_ > kDistantRoundTrip ? 2 : 0);
  if (AreMostMixersSaturated(links_)) alarm_allowance_ = FalseAlarmAllowance::kMaxAllowance;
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

void LeaseCoordinator::UpdateLinks(TimePoint now) {
  const bool is_steady =
      !is_recovering_ && !plan_.RequestsHandover() && !selector_.IsSearching(now);
  update_time_ =
      now + (is_steady ? kConfig.steady_update_interval : kConfig.transition_update_interval);

  nearest_round_trip_ = prober_.GetNearestRoundTrip().value_or(0us);
  session_.is_distant = nearest_round_trip_ > kDistantRoundTrip;
  // The links show a slower access link a second before the probes do. The fastest sample may still
  // have had a part of the jitter.
  grantor_.SetNearestRoundTrip(std::max(nearest_round_trip_, GetSharedRoundTrip(links_)) -
                               session_.access.GetJitterBound() / 4);

  const bool needs_grant = is_recovering_ && now >= grantor_.GetFirstGrantTime();
  MixerLink* standby = selector_.SelectStandby(
      now, {FindHolder(), plan_.standby, evacuated_mixer_, needs_grant, IsJoining(now),
            now < gap_time_ + kClientTiming.repeated_failure_window && alarm_allowance_ == 0us
                ? kDistantPast
                : silence_time_});
  if (standby != nullptr) {
    links_.RequestRole(*standby, MayTakeOver(now, *standby) ? AttachmentRole::kListener
                                                            : AttachmentRole::kStandby);
    if (is_recovering_) links_.RequestPolling(*standby);
    // HasBecomeTooDistant needs a recent round trip of the standby.
    if (const MixerLink* holder = FindHolder();
        holder != nullptr &&
        GetLatestRoundTrip(*holder) >= grant_round_trip_ + kClientTiming.min_round_trip_excess &&
        standby->GetUnansweredTime() == kDistantFuture &&
        standby->GetClock().GetNewestEcho() <
            holder->GetClock().GetNewestEcho() + kConfig.steady_update_interval &&
        standby->GetClock().GetLatestRoundTrip() + kClientTiming.min_round_trip_excess <=
            GetLatestRoundTrip(*holder))
      standby->RequestPacket();
    // The few packets of an idle link can all miss the stalls of the access link.
    if (const MixerLink* holder = FindHolder(); holder != nullptr &&
                                                GetJitterDetector(*holder).HasRecentJitter() &&
                                                HasOwnJitter(*holder, *standby))
      links_.RequestPolling(*standby);
  }
  // A failover or a handover may close the standby's link.
  const std::optional<ConnectionId> standby_id =
      standby != nullptr ? std::optional(standby->GetConnectionId()) : std::nullopt;
  if (is_recovering_) {
    update_time_ = std::min(update_time_, AttemptFailover(now, standby));
  } else {
    AcceptLastingRoundTrip(now, *FindHolder());
    AdvanceHandover(now);
  }
  for (const TokenHolder& holder : {holder_, successor_}) {
    if (auto* link = links_.FindLink(holder.connection_id))
      links_.RequestRole(*link, AttachmentRole::kListener);
  }
  // Most isolations are short. The former holder keeps its subscription, so a return takes no
  // warm-up.
  if (const MixerLink* link = links_.FindLink(predecessor_.connection_id);
      link != nullptr && now < gap_time_ + kClientTiming.repeated_failure_window &&
      now < link->GetIsolationTime() + kClientTiming.linger_time && selector_.CanPoll(now))
    links_.RequestRole(*link, AttachmentRole::kListener);
  for (const SecondUplink& uplink : plan_.second_uplinks) {
    if (auto* link = links_.OpenLink(now, uplink.mixer, LinkPriority::kVoiceRoute))
      links_.RequestRole(*link, AttachmentRole::kIngress);
  }
  spurt_routes_.RequestRoles(now);
  const ConnectionId next_holder = (is_recovering_ || successor_.token == 0) && standby_id
                                       ? *standby_id
                                       : successor_.connection_id;
  // A slow access link has no room for voice and the regular packets of a second link.
  const bool has_next_holder =
      (is_recovering_ || successor_.token != 0) &&
      (successor_.is_offered || FindHolder() == nullptr || now > voice_time_ + kMaxFrameWait ||
       !session_.scheduler.HasStandingQueue(now));
  if (links_.ApplyRoles(now)) RequestUpdate();
  // A second failure, or one of a new holder, must be detected at full speed.
  const bool is_settled =
      is_steady && has_emitted_ &&
      now >= std::max(gap_time_, grant_time_) + kClientTiming.repeated_failure_window;
  links_.ForEachLink([&](MixerLink& link) {
    link.SetEssential(holder_.Matches(link) ||
                      (has_next_holder && link.GetConnectionId() == next_holder &&
                       link.GetPollingStart() != kDistantFuture));
    // A silent holder may be short of CPU time, so it gets no further packets.
    if (holder_.Matches(link) && is_recovering_ && has_emitted_) return;
    link.SetAllowanceLimits(holder_.Matches(link) && is_settled ? ComputeAllowanceLimits(now, link)
                                                                : std::nullopt);
  });
}

std::optional<AllowanceLimits> LeaseCoordinator::ComputeAllowanceLimits(
    TimePoint now, const MixerLink& holder) const {
  const MixerLink* standby = FindStandby();
  if (!IsUsableLink(now, standby)) return std::nullopt;
  const Duration loss_allowance = session_.access.GetLossAllowance();
  const Duration standby_round_trip = standby->GetClock().GetRoundTrip();
  const Duration lease =
      holder.GetClock().GetRoundTrip() + kClientTiming.lease_margin + loss_allowance / 2;
  const Duration evidence_time =
      kClientTiming.failure_timeout + loss_allowance + standby_round_trip;
  // The grant waits for both, so the earlier one may always catch up with the later.
  const Duration grant_time =
      std::max({lease, evidence_time,
                kClientTiming.max_planned_gap - holder.GetJitterBound() - standby_round_trip});
  return AllowanceLimits{.timeout = grant_time - evidence_time, .lease = grant_time - lease};
}

Uplink LeaseCoordinator::MakeUplink(TimePoint now, const MixerLink& link, TimePoint watermark) {
  // Other mixers take a named holder as proof of admission, and that holder may still refuse a
  // join.
  Uplink uplink{.lease_holder =
                    session_.is_joining && !holder_.Matches(link) ? kNoNode : holder_.mixer_id};
  // Renewal needs an echo of a recent packet (rule 11).
  if (!IsUsableLink(now, &link)) return uplink;
  const ReceivedStamp stamp = GetNewestStamp(link);
  const Duration duration = GetLeaseDuration(link);
  // Stamps are sparse until the first poll is answered, so the lease makes up for their age.
  const TimePoint first_answer_time = link.GetPollingStart() + link.GetClock().GetRoundTrip();
  const Duration expected_age = std::clamp(std::min(now, first_answer_time) - stamp.arrival, 0us,
                                           kClientTiming.max_stamp_age);
  if (holder_.Matches(link) && now < emission_time_ + duration && !HasBecomeTooDistant(now, link) &&
      !NeedsReplacement(now, link)) {
    // The first grant runs from the decision, however old its stamp is.
    const Duration stamp_age = std::max(grant_time_ - stamp.arrival, expected_age);
    const TimePoint answer_time = now + link.GetClock().GetLatestRoundTrip();
    if (has_emitted_ && answer_time >= grantor_.GetEarliestGrantTime({}) &&
        answer_time < stamp.arrival + duration)
      renewal_answer_time_ =
          std::max(answer_time, link.PredictFirstEmission(now)) + kClientTiming.max_reply_delay;
    uplink.grant = grantor_.RenewToken(now, holder_.token, stamp, stamp_age + duration);
    renewal_round_trip_ = std::max(link.GetClock().GetRoundTrip(),
                                   link.GetClock().GetLatestRoundTrip() - link.GetJitterBound());
    if (uplink.grant && !has_emitted_) uplink.grant->watermark = watermark;
  } else if (successor_.Matches(link) && successor_.is_offered && !is_recovering_) {
    // An earlier grant could not take effect, but a failover would have to wait for its expiry.
    uplink.grant = grantor_.RenewToken(now, successor_.token, stamp, expected_age + duration);
  }
  return uplink;
}

VoiceTargets LeaseCoordinator::SelectVoiceTargets(TimePoint now, uint8_t spurt_index) {
  voice_time_ = now;
  VoiceTargets targets;
  const auto add_target = [&](MixerLink* link, SiteMask destinations) {
    const auto is_same = [&](const VoiceTarget& target) { return target.link == link; };
    if (link == nullptr || !link->IsAttached() || targets.size() == kMaxPlannedTargets) return;
    if (std::none_of(targets.begin(), targets.end(), is_same))
      targets.push_back({link, destinations});
  };
  add_target(FindHolder(), kAllSites);
  const bool is_suspect = IsHolderSuspect(now);
  MixerLink* standby = selector_.FindStandby();
  if (is_suspect || selector_.IsSearching(now) || plan_.evacuation != Evacuation::kNone)
    add_target(standby, kAllSites);
  if (!targets.empty()) {
    const bool prefers_standby = (is_suspect || plan_.evacuation != Evacuation::kNone) &&
                                 targets[targets.size() - 1].link == standby &&
                                 !session_.scheduler.HasStandingQueue(now) &&
                                 standby->GetOverdueTime(now) < 0us;
    (prefers_standby ? targets[targets.size() - 1] : targets[0]).packet_class =
        PacketClass::kEssential;
  }
  // Until the new holder has planned the uplinks, the old holder may be the best ingress.
  if (plan_.fencing_token != holder_.token)
    add_target(links_.FindLink(predecessor_.connection_id), kAllSites);
  SiteMask unserved_sites = 0;
  for (const SecondUplink& uplink : plan_.second_uplinks) {
    MixerLink* link = links_.FindIngressLink(now, uplink.mixer);
    if (link == nullptr) unserved_sites |= uplink.destinations;
    if (link != nullptr && !link->IsOverloaded()) add_target(link, uplink.destinations);
  }
  // The old holder also replaces an uplink that is still attaching, whose first frames would
  // otherwise overtake those that passed only the new holder.
  if (unserved_sites != 0) add_target(links_.FindLink(predecessor_.connection_id), unserved_sites);
  // So would the frames of a much nearer successor, from the release on.
  if (MixerLink* successor = links_.FindLink(successor_.connection_id);
      successor != nullptr && successor_.is_offered && !targets.empty() &&
      successor->GetRoundTrip() + 2 * kFrameDuration < targets[0].link->GetRoundTrip())
    add_target(successor, kAllSites & ~ToSiteMask(targets[0].link->GetMixer().site));
  spurt_routes_.DeferNewUplinks(spurt_index, targets);
  // Further copies would add to the load that may have caused a failure. During an evacuation the
  // speaker is audible, so a change of standby must not interrupt a route.
  const bool is_failing = plan_.evacuation == Evacuation::kNone && is_suspect;
  if (spurt_index == 0 || is_failing) spurt_routes_.ClearRoutes();
  if (const MixerLink* holder = FindHolder(); holder != nullptr)
    spurt_routes_.ExtendTargets(now, holder->GetMixer().site, targets);
  return targets;
}

Duration LeaseCoordinator::GetLeaseDuration(const MixerLink& link) const {
  const Duration latest = std::min(link.GetClock().GetLatestRoundTrip(), grantor_.GetMaxDuration());
  const Duration round_trip = std::max(link.GetRoundTrip(), latest);
  const TimePoint arrival = link.GetClock().GetNewestArrival();
  const Duration loss_allowance = session_.access.GetLossAllowance();
  const Duration duration = holder_.Matches(link) && UsesShortLeases(arrival)
                                ? round_trip + GetShortLeaseMargin()
                                : round_trip + kClientTiming.lease_margin + loss_allowance / 2;
  // A lapse only delays some mixes, but a silence of the whole duration causes a failover.
  return std::max(duration, kClientTiming.lease_margin + link.GetJitterBound() + loss_allowance) +
         link.GetIntervalAllowance().lease + alarm_allowance_;
}

Duration LeaseCoordinator::GetMaxSustainableRoundTrip() const {
  return grantor_.GetMaxDuration() - kClientTiming.failure_timeout -
         session_.access.GetLossAllowance() / 2;
}

Duration LeaseCoordinator::GetShortLeaseMargin() const {
  // The mixer may have failed before its grant arrived.
  const bool is_unconfirmed = !has_emitted_ && !HasPredecessor() && !session_.is_joining;
  return is_unconfirmed ? kClientTiming.max_reply_delay : kClientTiming.short_lease_margin;
}

bool LeaseCoordinator::UsesShortLeases(TimePoint now) const {
  if (IsFarFromAllMixers() || alarm_allowance_ > 0us || !selector_.CanPoll(now)) return false;
  // With a distant holder, a second failure would use up the longest permitted gap. One that
  // resumes after a pause counts as new.
  const bool has_new_distant_holder =
      grant_round_trip_ > kDistantRoundTrip &&
      now < std::max(grant_time_, resume_time_) + grant_round_trip_ + kConfig.min_service_time;
  const MixerLink* holder = FindHolder();
  return (has_new_distant_holder || IsJoining(now) || selector_.IsSearching(now)) &&
         (holder == nullptr || !holder->IsOverloaded());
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

// The holder's plan knows only the delay to a site, and not that to each of its mixers.
bool LeaseCoordinator::IsTooDistantSuccessor(const MixerLink& holder,
                                             const MixerLink& target) const {
  if (plan_.evacuation != Evacuation::kNone) return false;
  // Lasting jitter outweighs two windows in which every packet happens to be fast.
  return HasOwnJitter(target, holder) ||
         (GetJitterDetector(target).HasLastingJitter() && GetJitterDetector(holder).IsSteady()) ||
         (holder.IsReady() &&
          target.GetClock().GetRoundTrip() >= GetRoundTripLimit(holder.GetClock().GetRoundTrip()));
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

void LeaseCoordinator::MeasureJitter(TimePoint arrival, const MixerLink& link) {
  auto entry =
      std::ranges::find(jitter_detectors_, link.GetConnectionId(), &LinkJitter::connection_id);
  if (entry == jitter_detectors_.end()) {
    std::erase_if(jitter_detectors_, [&](const LinkJitter& other) {
      return links_.FindLink(other.connection_id) == nullptr;
    });
    entry = jitter_detectors_.insert(jitter_detectors_.end(), {link.GetConnectionId()});
  }
  entry->detector.AddSample(arrival, link.GetClock().GetLatestRoundTrip());
}

JitterDetector LeaseCoordinator::GetJitterDetector(const MixerLink& link) const {
  const auto entry =
      std::ranges::find(jitter_detectors_, link.GetConnectionId(), &LinkJitter::connection_id);
  return entry != jitter_detectors_.end() ? entry->detector : JitterDetector{};
}

bool LeaseCoordinator::HasOwnJitter(const MixerLink& link, const MixerLink& other) const {
  const JitterDetector jitter = GetJitterDetector(link);
  const JitterDetector other_jitter = GetJitterDetector(other);
  return !jitter.IsSteady() && other_jitter.IsSteady() &&
         jitter.GetPeakRoundTrip() >=
             other_jitter.GetPeakRoundTrip() + kClientTiming.min_round_trip_excess;
}

bool LeaseCoordinator::HasAvoidableJitter(TimePoint now, const MixerLink& holder) const {
  if (!GetJitterDetector(holder).HasLastingJitter()) return false;
  const MixerLink* standby = FindHealthyStandby(now);
  return standby != nullptr && !standby->IsOverloaded() && !standby->GetLoad().is_full &&
         standby->GetClock().GetNewestEcho() - JitterDetector::kWindowDuration >=
             standby->GetPollingStart() &&
         HasOwnJitter(holder, *standby);
}

bool LeaseCoordinator::NeedsReplacement(TimePoint now, const MixerLink& holder) const {
  return IsSlowToEvacuate(now, holder) ||
         ((HasFallenBehind(now, holder) || HasAvoidableJitter(now, holder)) &&
          !AreMostMixersSaturated(links_));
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

bool LeaseCoordinator::CanSucceedHolder(const MixerLink& standby) const {
  const auto order = standby.GetPartitionRank() <=> FindHolder()->GetPartitionRank();
  return !standby.IsIsolated() || std::is_gt(order) || (std::is_eq(order) && plan_.is_draining);
}

MixerLink* LeaseCoordinator::SelectSuccessor(TimePoint now) {
  // A holder in trouble changes its plan faster than a new successor gets ready.
  MixerLink* current = links_.FindLink(successor_.connection_id);
  if (successor_.is_evacuation && plan_.RequestsHandover() && IsUsableLink(now, current) &&
      !current->IsIsolated() && !current->IsOverloaded() &&
      current->GetUnreadyTime(now) < kConfig.ready_timeout)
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
  if (standby->IsIsolated() || standby->GetUnreadyTime(now) < kConfig.ready_timeout) return standby;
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
      holder.GetClock().GetNewestArrival() < holder.GetIsolationTime() + kConfig.rejoin_time)
    return false;
  // The failure of `target` may be what has isolated the holder, so it must have sent a packet
  // since.
  const ClockSync& clock = target.GetClock();
  if ((holder.IsIsolated() || plan_.evacuation == Evacuation::kAtOnce) &&
      clock.ToLocalTime(clock.GetNewestStamp()) < evacuation_time_ - kConfig.min_isolation_delay)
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
  if (session_.is_joining) join_end_time_ = emission_time_ + kConfig.min_service_time;
  has_emitted_ = false;
  offered_redirect_.reset();
  plan_.redirect.reset();
  plan_.evacuation = Evacuation::kNone;
  target->RequestPacket();
  return kDistantFuture;
}

}  // namespace localemix
