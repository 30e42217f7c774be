#include "client/site_prober.h"

#include <algorithm>
#include <bit>

namespace localemix {
namespace {

// Leaves placement 2 s to use a link within 5 s of its becoming faster.
constexpr Duration kProbeInterval = 2800ms;
// After the first samples of a mixer, and after one that contradicts the estimate.
constexpr Duration kConfirmationInterval = 100ms;
constexpr Duration kProbeTimeout = 200ms;  // Beyond the round trip.
// A join's first probe also ends an older login, whose position becomes stale within 200 ms.
constexpr Duration kFirstProbeTimeout = 50ms;
constexpr Duration kMinFullRoundInterval = 500ms;
// Both count the probe that is in flight. A lossy access link often reaches the first, which only
// takes a mixer off the failover candidates. The second withdraws the site's delay.
constexpr int kSuspectProbeCount = 4;
constexpr int kMaxUnansweredProbes = 12;

bool IsDifferentRoute(Duration a, Duration b) { return std::chrono::abs(a - b) > 8ms; }

}  // namespace

bool SiteProber::Target::IsReachable() const {
  return sample_count > 0 && unanswered_count < kSuspectProbeCount;
}

Duration SiteProber::Target::GetRoundTrip() const {
  return *std::min_element(round_trips.begin(), round_trips.end());
}

Duration SiteProber::Target::GetProbeTimeout() const {
  if (unanswered_count == kMaxUnansweredProbes) return kProbeInterval;
  if (is_bootstrap && sample_count == 0 && unanswered_count == 1) return kFirstProbeTimeout;
  return GetRoundTrip() + kProbeTimeout;
}

void SiteProber::Target::AddSample(Duration round_trip) {
  if (sample_count == 0) round_trips.fill(round_trip);
  round_trips[sample_count++ % round_trips.size()] = round_trip;
}

SiteProber::SiteProber(TimePoint now, ClientSession& session)
    : session_(session), connection_id_(ConnectionId{session.random()}), poll_time_(now) {
  for (const Address& address : session.token.bootstrap_addresses) {
    if (FindTarget(address) != nullptr) continue;
    targets_.push_back({.mixer = {.address = address}, .is_bootstrap = true, .probe_time = now});
  }
}

void SiteProber::SetDirectory(TimePoint now, const Directory& directory) {
  for (Target& target : targets_) target.is_listed = target.is_alternate = false;
  for (const MixerEndpoint& mixer : directory.mixers) {
    Target& target = FindOrAddTarget(mixer);
    target.is_listed = true;
    if (!target.IsReachable() || target.probe_time == kDistantFuture) ScheduleProbe(target, now);
  }
  for (const MixerEndpoint& mixer : directory.alternates)
    FindOrAddTarget(mixer).is_alternate = true;
  std::erase_if(targets_, [](const Target& target) {
    return !target.is_listed && !target.is_alternate && !target.is_bootstrap;
  });
}

void SiteProber::AddReferral(SiteId site, const Address& address) {
  session_.was_referred = true;
  if (FindTarget(address) == nullptr) FindOrAddTarget({.site = site, .address = address});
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
    target.sample_count = other.sample_count;
  }
  return target;
}

void SiteProber::SendProbe(TimePoint now, const Address& address) {
  session_.SendHello(now, address, connection_id_, std::nullopt);
}

void SiteProber::ReceiveReply(TimePoint arrival, const Address& source, const HelloReply& reply) {
  Target* target = FindTarget(source);
  if (target == nullptr) return;
  if (reply.client_time <= target->newest_echo) {
    session_.dropped_packets.CountError(PacketError::kReplayed);
    return;
  }
  target->newest_echo = reply.client_time;
  target->mixer = {reply.mixer_id, reply.site, source};
  target->unanswered_count = 0;
  target->retry_time = arrival + reply.retry_after;

  const Duration round_trip = std::max(arrival - reply.client_time - reply.hold_time, 0us);
  target->AddSample(round_trip);
  // Of several bootstrap addresses in one site, only the first to answer is probed again. The other
  // answers save it its first confirmations.
  for (Target& other : targets_) {
    if (&other == target || !other.is_listed || !other.IsReachable() ||
        other.mixer.site != reply.site)
      continue;
    target->is_listed = false;
    if (other.sample_count + 1 < other.round_trips.size()) other.AddSample(round_trip);
  }
  const bool is_settled = target->sample_count >= target->round_trips.size() &&
                          !IsDifferentRoute(round_trip, target->GetRoundTrip());
  // The random part keeps clients that joined together from probing together.
  const Duration interval =
      kProbeInterval - Duration{session_.random() % (kProbeInterval / 4).count()};
  target->probe_time = kDistantFuture;
  if (target->is_listed)
    ScheduleProbe(
        *target,
        arrival + (is_settled || session_.IsThrottled(arrival) ? interval : kConfirmationInterval));
}

void SiteProber::CompareRoundTrip(TimePoint now, SiteId site, Duration round_trip) {
  if (session_.IsThrottled(now)) return;
  for (Target& target : targets_) {
    if (target.is_listed && target.mixer.site == site && target.unanswered_count == 0 &&
        IsDifferentRoute(round_trip, target.GetRoundTrip())) {
      ScheduleProbe(target, now);
    }
  }
}

void SiteProber::ProbeAllTargets(TimePoint now) {
  if (now < full_round_time_ + kMinFullRoundInterval) return;
  full_round_time_ = now;
  for (Target& target : targets_) ScheduleProbe(target, now);
}

TimePoint SiteProber::Poll(TimePoint now) {
  if (now < poll_time_) return poll_time_;
  poll_time_ = kDistantFuture;
  for (Target& target : targets_) {
    if (target.probe_time <= now) {
      SendProbe(now, target.mixer.address);
      target.unanswered_count = std::min(target.unanswered_count + 1, kMaxUnansweredProbes);
      target.probe_time = target.is_listed ? now + target.GetProbeTimeout() : kDistantFuture;
    }
    poll_time_ = std::min(poll_time_, target.probe_time);
  }
  return poll_time_;
}

const SiteProber::Target* SiteProber::FindNearestTarget(
    TimePoint now, const std::function<bool(const Target&)>& is_eligible) const {
  const Target* nearest = nullptr;
  for (const Target& target : targets_) {
    if (!target.IsReachable() || now < target.retry_time || !is_eligible(target)) continue;
    if (nearest == nullptr || target.GetRoundTrip() < nearest->GetRoundTrip()) nearest = &target;
  }
  return nearest;
}

bool SiteProber::HasSuspectTarget() const {
  return std::any_of(targets_.begin(), targets_.end(), [](const Target& target) {
    return target.unanswered_count >= kSuspectProbeCount;
  });
}

int SiteProber::CountAnsweringSites(TimePoint since) const {
  SiteMask sites = 0;
  for (const Target& target : targets_) {
    if (target.newest_echo >= since) sites |= ToSiteMask(target.mixer.site);
  }
  return std::popcount(sites);
}

SiteDelays SiteProber::GetSiteDelays(Duration jitter) const {
  SiteDelays delays;
  for (const Target& target : targets_) {
    if (!target.is_listed || target.sample_count == 0 ||
        target.unanswered_count == kMaxUnansweredProbes) {
      continue;
    }
    // The fastest of three probes already holds about a third of the jitter bound each way.
    delays.SetDelay(target.mixer.site, ToCompactDelay(target.GetRoundTrip() / 2 + jitter * 2 / 3));
  }
  return delays;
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
