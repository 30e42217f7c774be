#include "client/failover/lease_coordinator.h"

#include <algorithm>

namespace localemix {
namespace {

struct CoordinatorConfig {
  // Longer than nearly every failover to an active mixer.
  Duration emission_timeout = 500ms;
  Duration steady_update_interval = 200ms;
  Duration transition_update_interval = kFrameDuration;
};
constexpr CoordinatorConfig kConfig;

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

}  // namespace

bool LeaseCoordinator::ReceiveEmission(TimePoint arrival, const MixerLink& link, uint32_t token) {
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
    join_end_time_ = std::max(join_end_time_, now + kMinServiceTime);
  if (is_recovering_ && holder_.token != 0 && alarm_allowance_ == 0us &&
      now < gap_time_ + kClientTiming.repeated_failure_window)
    selector_.StartSearch(now);
  if (now >= update_time_ || is_recovering_ != was_recovering) UpdateLinks(now);
  if (now >= update_time_) UpdateLinks(now);  // It has made room for a link.
  // In the steady state, the keepalives wake the client often enough for its updates.
  return is_recovering_ ? update_time_ : GetFailureTime();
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
                                                holder->GetJitterDetector().HasRecentJitter() &&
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
  router_.RequestRoles(now);
  const ConnectionId next_holder = (is_recovering_ || successor_.token == 0) && standby_id
                                       ? *standby_id
                                       : successor_.connection_id;
  // A slow access link has no room for voice and the regular packets of a second link.
  const bool has_next_holder =
      (is_recovering_ || successor_.token != 0) &&
      (successor_.is_offered || FindHolder() == nullptr ||
       now > router_.GetVoiceTime() + kMaxFrameWait || !session_.scheduler.HasStandingQueue(now));
  if (links_.ApplyRoles(now)) RequestUpdate();
  // A second failure, or one of a new holder, must be detected at full speed.
  const bool is_settled =
      !is_recovering_ && plan_.evacuation == Evacuation::kNone && !selector_.IsSearching(now) &&
      has_emitted_ &&
      now >= std::max(gap_time_, grant_time_) + kClientTiming.repeated_failure_window;
  links_.ForEachLink([&](MixerLink& link) {
    link.SetEssential(holder_.Matches(link) ||
                      (has_next_holder && link.GetConnectionId() == next_holder &&
                       link.GetPollingStart() != kDistantFuture));
    // A silent holder may be short of CPU time, so it gets no further packets.
    if (holder_.Matches(link) && is_recovering_ && has_emitted_) return;
    const bool has_grant =
        holder_.Matches(link) || (successor_.Matches(link) && successor_.is_offered);
    link.SetAllowanceLimits(has_grant && is_settled ? ComputeAllowanceLimits(link) : std::nullopt);
  });
}

VoiceTargets LeaseCoordinator::SelectVoiceTargets(TimePoint now, uint8_t spurt_index) {
  const LinkRoles roles{
      .holder = FindHolder(),
      .standby = FindStandby(),
      .predecessor = links_.FindLink(predecessor_.connection_id),
      .successor = successor_.is_offered ? links_.FindLink(successor_.connection_id) : nullptr,
      .holder_token = holder_.token,
      .is_holder_suspect = IsHolderSuspect(now),
      .is_searching = selector_.IsSearching(now)};
  return router_.SelectTargets(now, spurt_index, roles, plan_);
}

}  // namespace localemix
