#include "client/failover/standby_selector.h"

#include <algorithm>
#include <tuple>

namespace localemix {
namespace {

constexpr size_t kCandidateCount = 2;

Duration GetMaxSilence(const MixerLink& link) {
  return kClientTiming.max_packet_interval + link.GetJitterBound();
}

bool HasRecentPacket(TimePoint now, const MixerLink& link) {
  return now <= link.GetClock().GetNewestArrival() + GetMaxSilence(link);
}

TimePoint PredictFirstAnswer(TimePoint now, const MixerLink& link) {
  return std::min(link.GetPollingStart(), now) + link.GetRoundTrip();
}

bool HasOverduePacket(TimePoint now, const MixerLink& link) {
  return !HasRecentPacket(now, link) &&
         now > PredictFirstAnswer(now, link) + GetMaxSilence(link) - kKeepaliveInterval;
}

}  // namespace

MixerLink* StandbySelector::SelectStandby(TimePoint now, const StandbyRequest& request) {
  if (now >= start_time_ + kDistantRoundTrip && !std::exchange(has_checked_distance_, true) &&
      !prober_.GetNearestRoundTrip())
    OpenBootstrapLinks(now);
  if (IsSearching(now)) links_.CloseUnresponsiveLinks(now, request.holder);
  MixerLink* standby = FindDefaultLink(now, request);
  const bool awaits_handshake = request.is_joining && request.holder == nullptr &&
                                (standby == nullptr || !standby->IsAttached());
  if (awaits_handshake && (request.needs_grant || session_.is_distant)) {
    if (MixerLink* attached = FindBestLink(now, request)) standby = attached;
  }
  // A join has already used half of the longest permitted gap, so it waits for no overdue packet.
  const bool is_alive = request.is_joining ? CanTakeOver(now, standby) && !HasSlowed(*standby)
                                           : IsUsableLink(now, standby);
  const bool is_suitable = is_alive && !standby->IsIsolated();
  // A distant client's first handshakes end after its first grant is due, without any failure.
  const bool is_handshake_due =
      !awaits_handshake ||
      now >= start_time_ + 2 * (prober_.GetNearestRoundTrip().value_or(kMaxLeaseDuration) +
                                session_.access.GetJitterBound());
  const bool needs_replacement = request.needs_grant && !is_suitable && is_handshake_due;
  // While no mixer answers, a search could only add to their load.
  if (needs_replacement &&
      (request.evidence_time == kDistantPast ||
       session_.evidence.ConfirmsFailure(now, request.evidence_time, kMaxLeaseDuration)))
    StartSearch(now);
  if (request.needs_grant && is_handshake_due &&
      (!is_suitable || standby->GetOverdueTime(now) > 0us))
    prober_.ContinueSearch(now);

  const MixerLink* first_choice = request.holder != nullptr ? request.holder : standby;
  const bool is_isolated = first_choice != nullptr && first_choice->IsIsolated();
  // Only a suitable standby makes a failing holder suspect.
  const bool has_no_replacement =
      first_choice != nullptr && first_choice->IsFailing() && !is_suitable;
  const bool is_cut_off = is_isolated && (!is_suitable || standby->IsFailing());
  cut_off_time_ = is_cut_off ? std::min(cut_off_time_, now) : kDistantFuture;
  if (is_cut_off) prober_.ContinueSearch(now);
  if (IsSearching(now) || is_cut_off || needs_replacement || has_no_replacement ||
      (standby != nullptr && standby->IsFailing() && (request.needs_grant || request.is_joining))) {
    // After a shared pause, idle mixers answer first. The handshakes may overlap the holder's last
    // round trip.
    if (request.evidence_time == kDistantPast || now >= session_.evidence.GetResumeDeadline(0us))
      OpenCandidateLinks(now, request);
    // A silent standby stays one until another mixer answers.
    if (MixerLink* best = FindBestLink(now, request);
        best != nullptr || !request.needs_grant || request.is_joining)
      standby = best;
  } else if (request.is_joining && request.holder == nullptr) {
    MixerLink* nearest = OpenCandidateLinks(now, request);
    if (standby == nullptr || (!request.needs_grant && IsUsableLink(now, nearest)))
      standby = nearest;
  } else {
    if (standby == nullptr) standby = OpenNearestLink(now, request, {});
    if (standby != nullptr && request.is_joining && CanPoll(now)) links_.RequestPolling(*standby);
  }
  standby_ = standby != nullptr ? standby->GetConnectionId() : ConnectionId{};
  return standby;
}

void StandbySelector::OpenBootstrapLinks(TimePoint now) {
  // Tokens list the sites in turn, so these two are in different ones.
  const std::vector<Address> addresses = prober_.ListBootstrapAddresses();
  if (addresses.empty()) return;
  for (const Address& address : {addresses.front(), addresses[addresses.size() > 1 ? 1 : 0]})
    links_.OpenLink(now, {.address = address});
}

void StandbySelector::StartSearch(TimePoint now) {
  if (session_.scheduler.HasSearchBudget(now)) search_end_ = now + 2 * kClientTiming.retry_interval;
}

bool StandbySelector::CanTakeOver(TimePoint now, const MixerLink* link) const {
  if (!IsUsableLink(now, link)) return false;
  // After a single failure, the grant does not wait for the standby's answer to the first poll.
  return IsSearching(now) ? HasRecentPacket(now, *link) : !HasOverduePacket(now, *link);
}

bool StandbySelector::HasSlowed(const MixerLink& link) const {
  // The first slow sample shows half of the rise. A join's jitter bound may be just that sample.
  return link.GetClock().GetLatestRoundTrip() >= prober_.EstimateRoundTrip(link.GetMixer()) +
                                                     session_.access.GetJitterBound() / 2 +
                                                     kClientTiming.min_round_trip_excess / 2;
}

MixerLink* StandbySelector::FindDefaultLink(TimePoint now, const StandbyRequest& request) {
  const auto keep_if_eligible = [&](MixerLink* link) {
    return link != nullptr && link != request.holder && link->IsResponsive(now) ? link : nullptr;
  };
  MixerLink* current = keep_if_eligible(FindStandby());
  if (!request.planned_mixer) return current;
  MixerLink* planned = links_.OpenLink(now, *request.planned_mixer);
  if (planned != nullptr) links_.RequestRole(*planned, AttachmentRole::kStandby);
  planned = keep_if_eligible(planned);
  // A change would restart the evacuation.
  if (request.holder != nullptr && request.holder->IsIsolated() && IsUsableLink(now, current) &&
      !current->IsIsolated())
    return current;
  if (IsUsableLink(now, planned)) {
    if (MixerLink* substitute = OpenSubstituteLink(now, request, *planned)) planned = substitute;
  }
  // The current standby stays until its replacement has attached.
  return current == nullptr || IsUsableLink(now, planned) ? planned : current;
}

MixerLink* StandbySelector::OpenSubstituteLink(TimePoint now, const StandbyRequest& request,
                                               const MixerLink& planned) {
  if (request.holder == nullptr || !session_.scheduler.HasSearchBudget(now)) return nullptr;
  const auto is_much_nearer = [&](Duration round_trip) {
    return planned.GetClock().GetLatestRoundTrip() - session_.access.GetJitterBound() / 2 >=
           GetRoundTripLimit(round_trip);
  };
  // A rise that the holder shares is congestion or overload, which another link would add to.
  if (!is_much_nearer(request.holder->GetClock().GetLatestRoundTrip())) return nullptr;
  const SiteProber::Target* target = prober_.FindNearestTarget(now, [&](const auto& candidate) {
    return is_much_nearer(candidate.round_trip) && candidate.mixer.id != request.evacuated_mixer &&
           candidate.mixer.site != request.holder->GetMixer().site &&
           candidate.mixer.site != planned.GetMixer().site && candidate.is_listed;
  });
  MixerLink* link = target != nullptr ? links_.OpenLink(now, target->mixer) : nullptr;
  if (link == nullptr) return nullptr;
  links_.RequestRole(*link, AttachmentRole::kStandby);
  const bool is_suitable = IsUsableLink(now, link) && !link->IsIsolated() && !link->IsFailing() &&
                           !link->GetLoad().is_full &&
                           is_much_nearer(link->GetClock().GetLatestRoundTrip());
  return is_suitable ? link : nullptr;
}

MixerLink* StandbySelector::OpenCandidateLinks(TimePoint now, const StandbyRequest& request) {
  const bool is_polling = (request.is_joining && CanPoll(now)) || IsSearching(now);
  BoundedVector<MixerLink*, kCandidateCount> opened;
  while (!opened.full()) {
    MixerLink* link = OpenNearestLink(now, request, opened);
    if (link == nullptr) break;
    opened.push_back(link);
    links_.RequestRole(*link, AttachmentRole::kIngress);
    if (is_polling && (link->IsAttached() || IsSearching(now))) links_.RequestPolling(*link);
  }
  return opened.empty() ? nullptr : opened[0];
}

MixerLink* StandbySelector::OpenNearestLink(TimePoint now, const StandbyRequest& request,
                                            std::span<MixerLink* const> opened) {
  SiteMask sites = request.holder != nullptr ? ToSiteMask(request.holder->GetMixer().site) : 0;
  // A silent mixer may have failed with its site. A nearer holder names a standby soon enough.
  if (request.holder != nullptr && request.holder->GetRoundTrip() > kDistantRoundTrip) {
    links_.ForEachLink([&](const MixerLink& link) {
      if (link.IsAttached() && !link.IsResponsive(now)) sites |= ToSiteMask(link.GetMixer().site);
    });
  }
  for (const MixerLink* link : opened) sites |= ToSiteMask(link->GetMixer().site);
  // Once the first candidates have failed, the other sites have probably failed too.
  const TimePoint evidence_time =
      now >= cut_off_time_ + kClientTiming.retry_interval
          ? std::max(cut_off_time_, now - 2 * kClientTiming.probe_interval)
          : request.evidence_time;
  const auto may_answer = [&](const SiteProber::Target& target) {
    // A token may name the holder under a second address.
    if (request.holder != nullptr && target.mixer.id == request.holder->GetMixer().id) return false;
    const MixerLink* link = links_.FindLink(target.mixer.address);
    if (link == nullptr)
      return target.newest_echo >= evidence_time && links_.CanOpenLink(now, target.mixer.address);
    return link != request.holder && link->IsResponsive(now) &&
           std::find(opened.begin(), opened.end(), link) == opened.end();
  };
  const SiteProber::Target* target = prober_.FindNearestTarget(now, [&](const auto& candidate) {
    // An owner has no ID yet.
    return (sites & ToSiteMask(candidate.mixer.site)) == 0 &&
           (candidate.is_owner || candidate.mixer.id != request.evacuated_mixer) &&
           may_answer(candidate);
  });
  // The probes of other sites may still be answered.
  if (target == nullptr && now >= start_time_ + kDistantRoundTrip)
    target = prober_.FindNearestTarget(now, may_answer);
  return target != nullptr ? links_.OpenLink(now, target->mixer) : nullptr;
}

MixerLink* StandbySelector::FindBestLink(TimePoint now, const StandbyRequest& request) const {
  const auto compute_rank = [&](const MixerLink& link) {
    const TimePoint grant_time =
        HasRecentPacket(now, link) ? now : std::max(now, PredictFirstAnswer(now, link));
    // Another link replaces the standby only if its first mix would arrive a frame earlier.
    const Duration delay = link.PredictFirstEmission(grant_time) - now -
                           (link.GetConnectionId() == standby_ ? kFrameDuration : 0us);
    const bool is_in_other_site =
        request.holder == nullptr || link.GetMixer().site != request.holder->GetMixer().site;
    return std::tuple(link.GetPartitionRank(), !link.IsFailing(), !HasOverduePacket(now, link),
                      !request.is_joining || !HasSlowed(link),
                      link.GetMixer().id != request.evacuated_mixer, is_in_other_site, -delay);
  };
  MixerLink* best = nullptr;
  links_.ForEachLink([&](MixerLink& link) {
    if (&link == request.holder || !IsUsableLink(now, &link)) return;
    if (best == nullptr || compute_rank(link) > compute_rank(*best)) best = &link;
  });
  return best;
}

}  // namespace localemix
