#include "client/link/site_prober.h"

#include <algorithm>
#include <bit>

#include "client/client_timing.h"

namespace localemix {
namespace {

// Both count the probe that is in flight. A lossy access link often reaches the first, which only
// takes a mixer off the failover candidates. The second withdraws the site's delay.
constexpr int kSuspectProbeCount = 4;
constexpr int kMaxUnansweredProbes = 12;
// During a join, an estimate is settled if the last of this many samples agrees with it.
constexpr size_t kJoinSampleCount = 2;

}  // namespace

bool SiteProber::Target::IsReachable() const {
  return sample_count > 0 && unanswered_count < kSuspectProbeCount;
}

void SiteProber::Target::AddSample(Duration sample, Duration jitter_bound) {
  if (sample_count == 0) round_trips.fill(round_trip = sample);
  round_trips[sample_count++ % round_trips.size()] = sample;
  const Duration rise = *std::min_element(round_trips.begin(), round_trips.end()) - round_trip;
  // The estimate follows a rise slowly if jitter can explain it.
  round_trip += rise > 0us && rise < jitter_bound ? rise / 16 : rise;
  lowest_round_trip = std::min(lowest_round_trip, round_trip);
}

bool SiteProber::IsDifferentRoute(const Target& target, Duration round_trip) const {
  return std::chrono::abs(round_trip - target.round_trip) >
         std::max<Duration>(8ms, session_.access.GetJitterBound());
}

Duration SiteProber::GetProbeInterval(TimePoint now, const Target& target) const {
  const bool is_distant = target.round_trip > GetNearestRoundTrip().value_or(0us) +
                                                  kClientTiming.min_round_trip_excess &&
                          target.round_trip > kDistantRoundTrip;
  const bool has_link = now < target.link_time + kClientTiming.link_timeout;
  // A route that has slowed may recover at any time.
  if (IsDifferentRoute(target, target.lowest_round_trip)) return kClientTiming.probe_interval;
  return (is_distant || has_link ? 2 : 1) * kClientTiming.slow_probe_interval;
}

Duration SiteProber::GetProbeTimeout(const Target& target) const {
  if (target.unanswered_count == kMaxUnansweredProbes) return kClientTiming.probe_interval;
  const Duration margin = 2 * kClientTiming.hello_interval;
  if (target.sample_count > 0 || !target.is_bootstrap)
    return target.round_trip + session_.access.GetJitterBound() + margin;
  // The first probes also end an older login, so two leave while its position is still fresh.
  return std::min(kMaxPositionAge * (1 << target.unanswered_count) / 6, margin);
}

SiteProber::SiteProber(TimePoint now, ClientSession& session)
    : session_(session),
      connection_id_(ConnectionId{session.random() | kProbeConnectionBit}),
      poll_time_(now) {
  SetResolvedAddresses(now, {});
}

void SiteProber::SetResolvedAddresses(TimePoint now, std::span<const Address> addresses) {
  for (Target& target : targets_) target.is_bootstrap = false;
  for (const auto list :
       {std::span<const Address>(session_.token.bootstrap_addresses), addresses}) {
    for (const Address& address : list) {
      if (FindTarget(address) == nullptr)
        targets_.push_back({.mixer = {.address = address}, .probe_time = now});
      FindTarget(address)->is_bootstrap = true;
    }
  }
  std::erase_if(targets_, [](const Target& target) {
    return !target.is_bootstrap && target.is_listed && target.mixer.id == kNoNode;
  });
  poll_time_ = std::min(poll_time_, now);
}

std::vector<Address> SiteProber::ListBootstrapAddresses() const {
  std::vector<Address> addresses;
  for (const Target& target : targets_) {
    if (target.is_bootstrap) addresses.push_back(target.mixer.address);
  }
  return addresses;
}

void SiteProber::SetDirectory(TimePoint now, const Directory& directory) {
  if (directory.is_partial) {
    for (const auto* mixers : {&directory.mixers, &directory.alternates}) {
      for (const MixerEndpoint& mixer : *mixers) {
        Target& target = FindOrAddTarget(SelectAddress(mixer));
        target.is_alternate = true;
        const auto is_listed_in_site = [&](const Target& other) {
          return other.is_listed && other.mixer.id != kNoNode && other.mixer.site == mixer.site;
        };
        if (std::ranges::any_of(targets_, is_listed_in_site)) continue;
        // Only a probed mixer can succeed the isolated holder.
        target.is_listed = true;
        ScheduleProbe(target, now);
      }
    }
    return;
  }
  for (Target& target : targets_) target.is_listed = target.is_alternate = target.is_owner = false;
  for (const MixerEndpoint& mixer : directory.mixers) {
    Target& target = FindOrAddTarget(SelectAddress(mixer));
    target.is_listed = true;
    if (!target.IsReachable()) ScheduleProbe(target, now);
    if (target.probe_time == kDistantFuture)
      ScheduleProbe(target, std::max(now, target.newest_echo + GetProbeInterval(now, target)));
  }
  for (const MixerEndpoint& mixer : directory.alternates)
    FindOrAddTarget(SelectAddress(mixer)).is_alternate = true;
  std::erase_if(targets_, [](const Target& target) {
    return !target.is_listed && !target.is_alternate && !target.is_bootstrap;
  });
}

MixerEndpoint SiteProber::SelectAddress(const MixerEndpoint& mixer) const {
  MixerEndpoint selected = mixer;
  if (!IsIpv4Address(mixer.address)) return selected;
  for (const Target& target : targets_) {
    if (target.mixer.id != mixer.id || target.newest_echo == kDistantPast) continue;
    if (target.mixer.address == mixer.address) return mixer;
    if (target.is_bootstrap && !IsIpv4Address(target.mixer.address))
      selected.address = target.mixer.address;
  }
  return selected;
}

void SiteProber::AddReferral(const HelloReply& reply) {
  session_.referring_sites |= ToSiteMask(reply.site);
  Target* target = FindTarget(*reply.referral);
  // An owner is in the site of `reply`, even if its probe is still unanswered.
  if (target == nullptr || (reply.map && target->sample_count == 0))
    target = &FindOrAddTarget({.site = reply.site, .address = *reply.referral});
  target->is_owner = reply.map.has_value();
}

SiteProber::Target& SiteProber::FindOrAddTarget(const MixerEndpoint& mixer) {
  if (FindTarget(mixer.address) == nullptr)
    targets_.push_back({.mixer = mixer, .is_listed = false, .probe_time = kDistantFuture});
  Target& target = *FindTarget(mixer.address);
  target.mixer = mixer;
  // Until it answers, its delay is that of another mixer of its site.
  for (const Target& other : targets_) {
    if (target.sample_count > 0 || !other.IsReachable() || other.mixer.site != mixer.site) continue;
    target.round_trips = other.round_trips;
    target.round_trip = other.round_trip;
    target.sample_count = other.sample_count;
  }
  return target;
}

HelloKind SiteProber::ClassifyProbe(const Address& address) {
  if (session_.eviction_probes.ContainsMixer(address)) return HelloKind::kEvictionProbe;
  const Target* target = FindTarget(address);
  const bool has_answered = target != nullptr && target->newest_echo != kDistantPast;
  if (!has_answered && (session_.is_joining || (target != nullptr && target->is_bootstrap)))
    return HelloKind::kLoginProbe;
  return session_.is_failing_over ? HelloKind::kSearchProbe : HelloKind::kDelayProbe;
}

bool SiteProber::SendProbe(TimePoint now, const Address& address) {
  if (!session_.scheduler.AdmitsPacket(now, PacketClass::kSearch)) return false;
  session_.SendHello(now, PacketClass::kSearch, address, connection_id_, ClassifyProbe(address),
                     std::nullopt);
  return true;
}

void SiteProber::ReceiveReply(TimePoint arrival, const Address& source, const HelloReply& reply) {
  session_.eviction_probes.RecordReply(source, reply.client_time);
  if (reply.referral && FindTarget(*reply.referral) == nullptr) {
    targets_.push_back({.mixer = {.address = *reply.referral}, .is_listed = false});
    ScheduleProbe(targets_.back(), arrival);
  }
  if (FindTarget(source) == nullptr && reply.mixer_id != kNoNode && reserves_.Contains(source))
    FindOrAddTarget({reply.mixer_id, reply.site, source});
  Target* target = FindTarget(source);
  if (target == nullptr || reply.mixer_id == kNoNode) return;
  // A probe that left by both transports has a second reply, with another stamp.
  const bool is_second_reply = reply.client_time == target->newest_echo &&
                               target->single_reply_stamp.value_or(reply.stamp) != reply.stamp;
  if (reply.client_time <= target->newest_echo && !is_second_reply) {
    session_.dropped_packets.CountError(PacketError::kReplayed);
    return;
  }
  // A transport that reaches only unavailable or refusing mixers is of no use.
  if (reply.refusal != DisconnectReason::kUnavailable && !IsFinalReason(reply.refusal) &&
      arrival - reply.client_time <= kClientTiming.probe_interval)
    session_.sink.ConfirmDelivery();
  target->single_reply_stamp = is_second_reply ? std::nullopt : std::optional(reply.stamp);
  if (is_second_reply) return;
  // The probe, or an earlier one, has waited or been lost.
  const bool was_overdue = target->unanswered_count > 1 || search_.IsRepeated() ||
                           reply.hold_time > kClientTiming.max_reply_delay;
  session_.evidence.AddAnswer(arrival, reply.client_time, was_overdue && !session_.is_joining);
  search_.RecordAnswer();
  // This mixer can announce the login, so the other first probes get the time for their answers.
  if (!GetNearestRoundTrip() && reply.refusal == DisconnectReason::kNone &&
      reply.partition_sites == 0) {
    for (Target& other : targets_) {
      if (other.unanswered_count > 0)
        other.probe_time =
            std::max(other.probe_time, arrival + kClientTiming.max_backbone_round_trip);
    }
  }
  target->newest_echo = reply.client_time;
  target->partition_sites = reply.partition_sites;
  target->mixer = {reply.mixer_id, reply.site, source};
  target->unanswered_count = 0;
  target->retry_time = arrival + reply.retry_after;

  const Duration round_trip = std::max(arrival - reply.client_time - reply.hold_time, 0us);
  // Until a link carries packets, only probes show the jitter.
  if (session_.is_joining && target->sample_count > 0)
    session_.access.AddRoundTripExcess(arrival, std::chrono::abs(round_trip - target->round_trip));
  const Duration jitter_bound = session_.access.GetJitterBound();
  const Duration previous_round_trip = target->round_trip;
  target->AddSample(round_trip, jitter_bound);
  // The change may be that of the access link, which all sites share.
  if (IsDifferentRoute(*target, previous_round_trip)) ShortenProbeIntervals();
  // Of several bootstrap addresses in one site, only the first to answer is probed again. The other
  // answers save it its first confirmations.
  for (Target& other : targets_) {
    if (&other == target || !other.is_listed || !other.IsReachable() ||
        other.mixer.site != reply.site)
      continue;
    target->is_listed = false;
    if (other.sample_count >= kJoinSampleCount) continue;
    other.AddSample(round_trip, jitter_bound);
    if (other.unanswered_count == 0) ScheduleNextProbe(arrival, other, round_trip);
  }
  ScheduleNextProbe(arrival, *target, round_trip);
}

void SiteProber::ScheduleNextProbe(TimePoint arrival, Target& target, Duration round_trip) {
  const bool is_settled =
      target.sample_count >= (session_.is_joining ? kJoinSampleCount : target.round_trips.size()) &&
      !IsDifferentRoute(target, round_trip);
  Duration interval = is_settled ? GetProbeInterval(arrival, target) : kClientTiming.probe_interval;
  // The random part keeps clients that joined together from probing together.
  interval -= Duration{session_.random() % (interval / 4).count()};
  target.probe_time = kDistantFuture;
  if (target.is_listed)
    ScheduleProbe(target, arrival + (is_settled || !session_.scheduler.HasFullBudget(arrival)
                                         ? interval
                                         : kClientTiming.hello_interval));
}

void SiteProber::CompareRoundTrip(TimePoint now, SiteId site, Duration round_trip) {
  if (!session_.scheduler.HasFullBudget(now)) return;
  for (Target& target : targets_) {
    if (!target.is_listed) continue;
    // Jitter that has since ended may have hidden the rise of its estimate.
    if (target.unanswered_count == 0 && target.sample_count > 0 &&
        IsDifferentRoute(target, target.lowest_round_trip))
      ScheduleProbe(target, target.newest_echo + kClientTiming.probe_interval);
    if (target.mixer.site != site) continue;
    target.link_time = now;
    if (target.unanswered_count == 0 && IsDifferentRoute(target, round_trip))
      ScheduleProbe(target, now);
  }
}

void SiteProber::ShortenProbeIntervals() {
  for (Target& target : targets_) {
    if (target.is_listed && target.unanswered_count == 0)
      ScheduleProbe(target, target.newest_echo + kClientTiming.probe_interval);
  }
}

void SiteProber::ContinueSearch(TimePoint now) {
  if (search_.RequestPass(now)) search_.StartPass(now, ListSearchAddresses(now));
}

std::vector<Address> SiteProber::ListSearchAddresses(TimePoint now) const {
  std::vector<const Target*> sorted;
  sorted.reserve(targets_.size());
  for (const Target& target : targets_) sorted.push_back(&target);
  // One mixer of each site comes first, because a site often fails as a whole. For the same reason,
  // the sites of the links come last.
  SiteMask linked_sites = 0;
  for (const Target& target : targets_) {
    if (now < target.link_time + kClientTiming.retry_interval)
      linked_sites |= ToSiteMask(target.mixer.site);
  }
  std::ranges::stable_sort(sorted, {}, [&](const Target* target) {
    const bool is_linked = (linked_sites & ToSiteMask(target->mixer.site)) != 0;
    return std::tuple(target->sample_count == 0, is_linked, !target->is_listed, target->round_trip);
  });
  std::vector<Address> addresses;
  addresses.reserve(sorted.size());
  for (const Target* target : sorted) addresses.push_back(target->mixer.address);
  return addresses;
}

TimePoint SiteProber::PollSearch(TimePoint now) {
  while (now >= search_.GetProbeTime(now) && SendProbe(now, search_.GetNextAddress())) {
    search_.AdvancePass(now);
    if (search_.NeedsReserves()) {
      std::vector<Address> addresses;
      for (const Address& address : reserves_.GetAddresses()) {
        if (FindTarget(address) == nullptr) addresses.push_back(address);
      }
      search_.AddReserves(addresses);
    }
  }
  return search_.GetProbeTime(now);
}

TimePoint SiteProber::Poll(TimePoint now) {
  const TimePoint next =
      std::min(session_.eviction_probes.Poll(
                   now, [&](const Address& address) { return SendProbe(now, address); }),
               PollSearch(now));
  if (now >= poll_time_) {
    poll_time_ = kDistantFuture;
    for (Target& target : targets_) {
      if (target.probe_time <= now && SendProbe(now, target.mixer.address)) {
        target.unanswered_count = std::min(target.unanswered_count + 1, kMaxUnansweredProbes);
        target.probe_time = target.is_listed ? now + GetProbeTimeout(target) : kDistantFuture;
      }
      poll_time_ = std::min(poll_time_, target.probe_time);
    }
  }
  return std::max(std::min(poll_time_, next),
                  session_.scheduler.GetAdmissionTime(PacketClass::kSearch));
}

const SiteProber::Target* SiteProber::FindNearestTarget(
    TimePoint now, const std::function<bool(const Target&)>& is_eligible) const {
  const auto compute_rank = [&](const Target& target) {
    const bool is_isolated =
        target.partition_sites != 0 && now < target.newest_echo + 2 * kClientTiming.probe_interval;
    const SiteMask sites = is_isolated ? target.partition_sites : kAllSites;
    return std::tuple(std::popcount(sites), sites, -target.round_trip);
  };
  const auto is_candidate = [&](const Target& target) {
    return target.IsReachable() && now >= target.retry_time && is_eligible(target);
  };
  const Target* nearest = nullptr;
  for (const Target& target : targets_) {
    if (!is_candidate(target)) continue;
    if (nearest == nullptr || compute_rank(target) > compute_rank(*nearest)) nearest = &target;
  }
  const auto owner = std::ranges::find_if(targets_, [&](const Target& target) {
    return target.is_owner && nearest != nullptr && target.mixer.site == nearest->mixer.site &&
           is_candidate(target);
  });
  return owner != targets_.end() ? &*owner : nearest;
}

std::optional<Duration> SiteProber::GetNearestRoundTrip() const {
  // Only a listed target that answers follows a change of the access link.
  const auto compute_rank = [](const Target& target) {
    return std::tuple(target.sample_count == 0, !target.is_listed, !target.IsReachable(),
                      target.round_trip);
  };
  const auto nearest = std::ranges::min_element(targets_, {}, compute_rank);
  if (nearest == targets_.end() || nearest->sample_count == 0) return std::nullopt;
  return nearest->round_trip;
}

Duration SiteProber::EstimateRoundTrip(const MixerEndpoint& mixer) const {
  Duration round_trip =
      GetNearestRoundTrip().value_or(kMaxLeaseDuration) + kClientTiming.max_backbone_round_trip;
  for (const Target& target : targets_) {
    if (target.sample_count > 0 && target.is_listed && target.mixer.site == mixer.site)
      round_trip = std::min(round_trip, target.round_trip);
  }
  return round_trip;
}

SiteDelays SiteProber::GetSiteDelays(Duration jitter) const {
  SiteDelays delays;
  for (const Target& target : targets_) {
    if (!target.is_listed || target.sample_count == 0 ||
        target.unanswered_count == kMaxUnansweredProbes) {
      continue;
    }
    // The estimate already holds about a quarter of the jitter bound each way.
    delays.SetDelay(target.mixer.site, ToCompactDelay(target.round_trip / 2 + jitter * 3 / 4));
  }
  return delays;
}

SiteMask SiteProber::GetSilentSites() const {
  SiteMask sites = 0;
  for (const Target& target : targets_) {
    if (target.is_listed && target.mixer.id != kNoNode &&
        target.unanswered_count == kMaxUnansweredProbes)
      sites |= ToSiteMask(target.mixer.site);
  }
  return sites;
}

SiteProber::Target* SiteProber::FindTarget(const Address& address) {
  for (Target& target : targets_) {
    if (target.mixer.address == address) return &target;
  }
  return nullptr;
}

void SiteProber::ScheduleProbe(Target& target, TimePoint time) {
  target.probe_time = std::min(target.probe_time, time);
  poll_time_ = std::min(poll_time_, time);
}

}  // namespace localemix
