// The part of LeaseCoordinator that renews leases, and chooses their duration.

#include <algorithm>

#include "client/failover/lease_coordinator.h"

namespace localemix {
namespace {

ReceivedStamp GetNewestStamp(const MixerLink& link) {
  return {link.GetClock().GetNewestStamp(), link.GetClock().GetNewestArrival()};
}

}  // namespace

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
      now < std::max(grant_time_, resume_time_) + grant_round_trip_ + kMinServiceTime;
  const MixerLink* holder = FindHolder();
  return (has_new_distant_holder || IsJoining(now) || selector_.IsSearching(now)) &&
         (holder == nullptr || !holder->IsOverloaded());
}

std::optional<AllowanceLimits> LeaseCoordinator::ComputeAllowanceLimits(
    const MixerLink& holder) const {
  const MixerLink* standby = FindStandby();
  // A standby that answers late may be short of CPU time, like the holder.
  if (standby == nullptr) return std::nullopt;
  const Duration loss_allowance = session_.access.GetLossAllowance();
  const Duration standby_round_trip =
      standby->IsAttached() ? standby->GetClock().GetRoundTrip() : standby->GetRoundTrip();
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

}  // namespace localemix
