#include "peer/peer_topology.h"

#include <algorithm>
#include <bit>

#include "base/random.h"

namespace localemix {
namespace {

constexpr Duration kUpdateInterval = 200ms;
// A shorter interruption of all links is more likely a stall than a partition.
constexpr Duration kIsolationDelay = 150ms;
// After a stall, peers say for one round trip that they hear nothing.
constexpr Duration kStallRecoveryTime = 400ms;
constexpr Duration kControllerHeartbeatInterval = 240ms;
// The links between mixers that do not monitor each other share 100 heartbeats a second.
constexpr Duration kSlowHeartbeatSpacing = 10ms;
constexpr int kReducedHeartbeatFactor = 5;
// Until the monitors of a mixer that was idle have answered its request for fast heartbeats.
constexpr Duration kIdleExitTime = 1s;
constexpr Duration kSlowHeartbeatInterval = 500ms;
constexpr Duration kMaxSlowHeartbeatInterval = 20s;

// A congested server takes a direct path for dead only after this much further silence.
constexpr Duration kCongestedPathTimeout = 1500ms;

// A lossy relay still bypasses a dead link.
constexpr CompactDelay kLossyRelayPenalty = ToCompactDelay(200ms);
// A lossy link has windows without a gap, especially once it is avoided.
constexpr Duration kLossMemory = 5s;
// Nothing says which neighbour reaches an unreachable peer, so each is tried for this long.
constexpr Duration kNeighborRelayTrialTime = 500ms;

// In a smaller site, a gateway would save no packet.
constexpr size_t kMinGatewaySiteSize = 3;
// The links that carry bundled channels share 1,000 paced packets a second.
constexpr Duration kPacedPacketSpacing = 1ms;
constexpr Duration kDeferralInterval = kFastHeartbeatInterval;
// Outlasts the relief that avoiding a backlogged peer brings it, so that routes do not oscillate.
constexpr Duration kBacklogMemory = 3s;
// A backlogged peer is avoided within this limit, or within kSiteMixersPerAvoidedPeer.
constexpr size_t kMembersPerAvoidedPeer = 20;

SiteMask GetReachableSites(const SiteDelays& row) {
  SiteMask sites = 0;
  for (size_t index = 0; index < row.delays.size(); ++index) {
    if (row.delays[index] < kUnreachable) sites |= ToSiteMask(static_cast<SiteId>(index));
  }
  return sites;
}

// Returns the first node that satisfies `predicate`, searching cyclically from `start_index`.
template <typename Predicate>
NodeId FindInRing(std::span<const NodeId> nodes, size_t start_index, const Predicate& predicate) {
  for (size_t step = 0; step < nodes.size(); ++step) {
    const NodeId node = nodes[(start_index + step) % nodes.size()];
    if (predicate(node)) return node;
  }
  return kNoNode;
}

}  // namespace

void PeerTopology::SetIdle(bool is_idle) {
  if (std::exchange(is_idle_, is_idle) != is_idle) RequestUpdate();
}

void PeerTopology::ReceiveDelays(NodeId peer, const SiteDelays& delays) {
  if (!directory_.IsMixer(peer)) return;
  const SiteId site = directory_.FindMember(peer)->site;
  if (is_mixer_ && directory_.IsLocalSite(site)) return;
  SiteDelays& row = matrix_[ToInteger(site)];
  if (GetReachableSites(row) != GetReachableSites(delays)) RequestUpdate();
  row = delays;
}

void PeerTopology::RecordBacklog(TimePoint arrival, NodeId peer) {
  backlog_ends_[peer] = arrival + kBacklogMemory;
}

bool PeerTopology::IsAvoided(NodeId peer) const {
  if (degraded_mixers_.contains(peer)) return true;
  if (!backlog_ends_.contains(peer)) return false;
  if (backlog_ends_.size() <= 1 + directory_.GetMembers().size() / kMembersPerAvoidedPeer)
    return true;
  if (!directory_.IsMixer(peer)) return false;
  const std::span<const NodeId> mixers = directory_.GetMixers(directory_.FindMember(peer)->site);
  const auto is_backlogged = [&](NodeId mixer) { return backlog_ends_.contains(mixer); };
  return kSiteMixersPerAvoidedPeer * std::ranges::count_if(mixers, is_backlogged) <=
         std::ssize(mixers);
}

void PeerTopology::DiscountStall(TimePoint now, Duration duration) {
  if (duration > kIsolationDelay) recovery_end_ = now + kStallRecoveryTime;
}

void PeerTopology::UpdateView(TimePoint now) {
  if (now < next_update_) return;
  is_mixer_ = directory_.IsMixer(directory_.GetLocalId());
  is_congested_ = has_link_queue_ || DetectCongestion(now);
  absl::erase_if(backlog_ends_, [&](const auto& entry) { return now >= entry.second; });
  monitored_mixers_.clear();
  if (is_mixer_) SelectMonitoredMixers(*directory_.FindLocalMember());
  if (is_idle_) {
    idle_time_ = now;
    idle_monitors_ = monitored_mixers_;
  }
  UpdateMatrix();
  UpdateDegradedMixers(now);
  UpdateRelays(now);
  UpdateGateways();
  UpdateLinks(now);

  responding_sites_ = FindRespondingSites(now);
  cut_off_since_ =
      now >= recovery_end_ && IsCutOff() ? std::min(cut_off_since_, now) : kDistantFuture;
  is_isolated_ = now >= cut_off_since_ + kIsolationDelay;
  last_update_ = now;
  next_update_ = now + kUpdateInterval;
  if (!is_isolated_) next_update_ = std::min(next_update_, cut_off_since_ + kIsolationDelay);
}

// Congestion toward most sites is that of this server's own link or host.
bool PeerTopology::DetectCongestion(TimePoint now) const {
  SiteMask sites = 0;
  SiteMask congested_sites = 0;
  size_t peer_count = 0;
  size_t congested_count = 0;
  for (const Member& peer : directory_.GetMembers()) {
    const PeerLink* link = links_.FindLink(peer.id);
    if (link == nullptr || peer.role != MemberRole::kMixer) continue;
    sites |= ToSiteMask(peer.site);
    ++peer_count;
    if (!link->GetHealth().GetDirectPath().GetCongestion().IsCongested(now)) continue;
    congested_sites |= ToSiteMask(peer.site);
    ++congested_count;
  }
  // In a cluster of one site, a single path may be congested at its other end.
  return 2 * std::popcount(congested_sites) > std::popcount(sites) &&
         congested_count >= std::min<size_t>(peer_count, 2);
}

void PeerTopology::SelectMonitoredMixers(const Member& local) {
  // While congested, this mixer takes over no duties: each adds fast heartbeats.
  const auto is_available = [&](NodeId node) { return is_congested_ || IsAvailable(node); };
  const std::span<const NodeId> local_mixers = directory_.GetMixers(local.site);
  const size_t local_index = directory_.GetLocalMixerIndex();
  // Inside the site: the successors in a ring, up to the first that is available.
  for (size_t step = 1; step < local_mixers.size(); ++step) {
    const NodeId successor = local_mixers[(local_index + step) % local_mixers.size()];
    monitored_mixers_.insert(successor);
    if (is_available(successor)) break;
  }
  for (size_t step = local_mixers.size() - 1; step > 0; --step) {
    local_monitor_ = local_mixers[(local_index + step) % local_mixers.size()];
    if (is_available(local_monitor_)) break;
  }
  // Elsewhere: the mixers of equal index, those of unavailable monitors, and at least one that is
  // available, which provides the delay to its site.
  for (const SiteId site : directory_.GetMixerSites()) {
    if (site == local.site) continue;
    const std::span<const NodeId> mixers = directory_.GetMixers(site);
    for (size_t index = 0; index < mixers.size(); ++index) {
      if (FindInRing(local_mixers, index, is_available) == local.id) {
        monitored_mixers_.insert(mixers[index]);
      }
    }
    monitored_mixers_.insert(FindInRing(mixers, local_index, is_available));
  }
}

NodeId PeerTopology::SelectRelayMixer(SiteId site) const {
  // Starting at a monitored mixer spreads the relayed traffic over the site.
  const std::span<const NodeId> mixers = directory_.GetMixers(site);
  const auto monitored = std::find_if(mixers.begin(), mixers.end(), [&](NodeId mixer) {
    return monitored_mixers_.contains(mixer);
  });
  return FindInRing(mixers, monitored - mixers.begin(),
                    [&](NodeId mixer) { return CanRelay(mixer); });
}

NodeId PeerTopology::SelectNeighborRelay(TimePoint now, const Member& peer,
                                         std::optional<SiteId> third_site) const {
  const Member* local = directory_.FindLocalMember();
  BoundedVector<SiteId, 3> sites;
  // With more sites, a mixer that reaches none of the peer's site is isolated instead.
  if (local != nullptr && (directory_.GetMixerSites().size() <= 2 || peer.site == local->site ||
                           local_delays_.GetDelay(peer.site) != kUnreachable)) {
    sites.push_back(local->site);
    sites.push_back(peer.site);
  }
  if (third_site) sites.push_back(*third_site);
  const auto is_eligible = [&](NodeId mixer) {
    const Member* member = directory_.FindMember(mixer);
    return member != nullptr && mixer != directory_.GetLocalId() && mixer != peer.id &&
           std::ranges::count(sites, member->site) > 0 && CanRelay(mixer);
  };
  const NodeId current = links_.FindLink(peer.id)->GetHealth().GetPolicy().relay;
  if (IsAvailable(peer.id) && is_eligible(current)) return current;
  // The two ends must not repeat one combination of relays.
  const uint64_t hash = HashInteger(HashInteger(now.time_since_epoch() / kNeighborRelayTrialTime) +
                                    ToInteger(directory_.GetLocalId()) + ToInteger(peer.id));
  for (size_t step = 0; step < sites.size(); ++step) {
    const SiteId site = sites[(hash % sites.size() + step) % sites.size()];
    const NodeId relay = FindInRing(directory_.GetMixers(site), hash / sites.size(), is_eligible);
    if (relay != kNoNode) return relay;
  }
  return kNoNode;
}

bool PeerTopology::CanRelay(NodeId mixer) const {
  return links_.FindLink(mixer)->GetHealth().GetDirectPath().IsWorking() && CanForward(mixer);
}

CompactDelay PeerTopology::MeasureDelay(SiteId site) const {
  // Slow links follow a changed delay late, so they count only if no monitored link works.
  CompactDelay monitored_delay = kUnreachable;
  CompactDelay other_delay = kUnreachable;
  for (const NodeId mixer : directory_.GetMixers(site)) {
    if (mixer == directory_.GetLocalId()) continue;
    const PathMonitor& path = links_.FindLink(mixer)->GetHealth().GetDirectPath();
    if (!path.IsWorking()) continue;
    CompactDelay& delay = monitored_mixers_.contains(mixer) ? monitored_delay : other_delay;
    delay = std::min(delay, ToCompactDelay(path.GetClock().GetRoundTrip() / 2));
  }
  return monitored_delay < kUnreachable ? monitored_delay : other_delay;
}

SiteDelays PeerTopology::MeasureHighestDelays() const {
  SiteDelays highest;
  highest.delays.resize(kMaxSites);
  for (const Member& peer : directory_.GetMembers()) {
    const PeerLink* link = links_.FindLink(peer.id);
    if (link == nullptr || peer.role != MemberRole::kMixer) continue;
    const PathMonitor& path = link->GetHealth().GetDirectPath();
    CompactDelay& delay = highest.delays[ToInteger(peer.site)];
    if (path.IsWorking())
      delay = std::max(delay, ToCompactDelay(path.GetClock().GetLatestRoundTrip() / 2));
  }
  return highest;
}

void PeerTopology::UpdateMatrix() {
  local_delays_ = {};
  for (const SiteId site : directory_.GetMixerSites()) {
    local_delays_.SetDelay(site, MeasureDelay(site));
  }
  for (size_t site = 0; site < kMaxSites; ++site) {
    if (!HasAvailableMixer(static_cast<SiteId>(site))) matrix_[site] = {};
  }
  if (!is_mixer_) return;
  const SiteId local_site = directory_.FindLocalMember()->site;
  if (local_delays_.GetDelay(local_site) == kUnreachable) local_delays_.SetDelay(local_site, 0);
  matrix_[ToInteger(local_site)] = local_delays_;
}

void PeerTopology::UpdateDegradedMixers(TimePoint now) {
  degraded_mixers_.clear();
  absl::erase_if(link_loss_times_,
                 [&](const auto& entry) { return entry.second <= now - kLossMemory; });
  for (const Member& peer : directory_.GetMembers()) {
    const PeerLink* link = links_.FindLink(peer.id);
    if (link == nullptr || peer.role != MemberRole::kMixer) continue;
    const Duration delay = link->GetHealth().GetDirectPath().GetClock().GetRoundTrip() / 2;
    if (link->IsLossy()) relay_loss_times_[ToInteger(peer.site)] = link_loss_times_[peer.id] = now;
    if (link_loss_times_.contains(peer.id) ||
        ToCompactDelay(delay) > local_delays_.GetDelay(peer.site) + kMaxForwarderDelay)
      degraded_mixers_.insert(peer.id);
  }
}

void PeerTopology::UpdateRelays(TimePoint now) {
  SitePenalties penalties = relay_penalties_;
  BoundedVector<SiteId, kMaxSites> candidates;
  for (const SiteId site : directory_.GetMixerSites()) {
    if (directory_.IsLocalSite(site)) continue;
    const size_t index = ToInteger(site);
    relay_mixers_[index] = SelectRelayMixer(site);
    if (relay_mixers_[index] == kNoNode) continue;
    candidates.push_back(site);
    if (relay_loss_times_[index] > now - kLossMemory)
      penalties[index] = std::max(penalties[index], kLossyRelayPenalty);
  }
  for (size_t site = 0; site < kMaxSites; ++site) {
    relay_choices_[site] =
        SelectRelaySite(local_delays_, matrix_, candidates, static_cast<SiteId>(site),
                        relay_choices_[site], penalties);
  }
}

void PeerTopology::UpdateGateways() {
  gateways_ = {};
  size_t remote_link_count = 0;
  size_t max_site_size = 1;
  for (const SiteId site : directory_.GetMixerSites()) {
    const std::span<const NodeId> mixers = directory_.GetMixers(site);
    const bool has_gateways = mixers.size() >= kMinGatewaySiteSize;
    remote_link_count += has_gateways ? 1 : mixers.size();
    max_site_size = std::max(max_site_size, mixers.size());
    if (!has_gateways || directory_.IsLocalSite(site)) continue;
    // Normally the monitor, so that the records replace heartbeats.
    gateways_[ToInteger(site)] = FindInRing(mixers, directory_.GetLocalMixerIndex(),
                                            [&](NodeId mixer) { return CanBeGateway(mixer); });
  }
  pacing_interval_ = static_cast<int>(remote_link_count + max_site_size) * kPacedPacketSpacing;
}

void PeerTopology::UpdateLinks(TimePoint now) {
  // A mixer that has just started would tell its peers that its site reaches nobody.
  const std::span<const SiteId> sites = directory_.GetMixerSites();
  const bool has_measured_sites = std::none_of(sites.begin(), sites.end(), [&](SiteId site) {
    return local_delays_.GetDelay(site) == kUnreachable &&
           links_.GetStatus(directory_.GetMixers(site)[0]) == PeerStatus::kConnecting;
  });
  for (const Member& peer : directory_.GetMembers()) {
    PeerLink* link = links_.FindLink(peer.id);
    if (link == nullptr) continue;
    const LinkPolicy policy = MakePolicy(now, peer);
    if (policy != link->GetHealth().GetPolicy()) {
      links_.ActivateLink(peer.id)->GetHealth().SetPolicy(policy);
    }
    if (is_mixer_ && has_measured_sites &&
        (policy.is_monitored ||
         link->GetHealth().GetDirectPath().GetInterval() <= kControllerHeartbeatInterval)) {
      link->AttachDelays(local_delays_);
    }
  }
}

LinkPolicy PeerTopology::MakePolicy(TimePoint now, const Member& peer) const {
  const bool is_between_mixers = is_mixer_ && peer.role == MemberRole::kMixer;
  LinkPolicy policy{kControllerHeartbeatInterval,
                    is_idle_ ? kSlowHeartbeatInterval : kHeartbeatGrid,
                    monitored_mixers_.contains(peer.id)};
  // Slow heartbeats would take seconds to confirm the loss.
  const bool needs_loss_samples = is_between_mixers && !is_congested_ && !is_idle_ &&
                                  !link_loss_times_.contains(peer.id) &&
                                  links_.FindLink(peer.id)->MayBeLossy();
  if (policy.is_monitored || peer.id == local_monitor_ || needs_loss_samples ||
      (!is_mixer_ && peer.role == MemberRole::kController)) {
    policy.heartbeat_interval = is_idle_ ? kSlowHeartbeatInterval : kFastHeartbeatInterval;
  } else if (is_between_mixers) {
    Duration interval = std::ssize(directory_.GetMembers()) * kSlowHeartbeatSpacing;
    if (is_idle_ || is_congested_)
      interval =
          kReducedHeartbeatFactor * interval / kSlowHeartbeatInterval * kSlowHeartbeatInterval;
    policy.heartbeat_interval =
        std::clamp(interval, kSlowHeartbeatInterval, kMaxSlowHeartbeatInterval);
  }
  // A relay doubles the packets, and does not bypass the congestion of this server's own link.
  const LinkHealth& health = links_.FindLink(peer.id)->GetHealth();
  if (!is_congested_ || health.GetDirectPath().GetLastArrival() <
                            now - 2 * policy.heartbeat_interval - kCongestedPathTimeout)
    policy.relayed_heartbeat_interval = policy.heartbeat_interval;
  const RelayChoice& choice = relay_choices_[ToInteger(peer.site)];
  // The matrix says only that some mixer of the relay's site reaches some mixer of the peer's.
  policy.has_failed_relay =
      choice.site && !health.GetDirectPath().IsWorking() &&
      (health.GetPolicy().has_failed_relay || health.GetStatus() == PeerStatus::kFailed);
  if (policy.has_failed_relay) {
    policy.relay = SelectNeighborRelay(now, peer, choice.site);
  } else if (choice.site) {
    policy.relay = relay_mixers_[ToInteger(*choice.site)];
    policy.prefers_relay =
        is_relay_enabled_ && !is_idle_ && !is_congested_ && is_between_mixers && choice.is_faster;
  } else {
    policy.relay = SelectNeighborRelay(now, peer, std::nullopt);
  }
  policy.bundling = MakeBundlingPolicy(peer);
  return policy;
}

BundlingPolicy PeerTopology::MakeBundlingPolicy(const Member& peer) const {
  BundlingPolicy policy{.pacing_interval = pacing_interval_,
                        .max_added_delay = 2 * pacing_interval_,
                        .deferral_interval = is_idle_ ? kSlowHeartbeatInterval : kDeferralInterval};
  const NodeId gateway = GetGateway(peer.site);
  if (!is_mixer_ || peer.role != MemberRole::kMixer || gateway == kNoNode || gateway == peer.id)
    return policy;
  policy.gateway = gateway;
  policy.alternate_gateway = SelectAlternateGateway(peer);
  policy.max_added_delay = 2 * (kGatewayHopCount * pacing_interval_ + GetLocalHopDelay());
  return policy;
}

// The peer's monitor in this site, which normally has the peer as its own gateway.
NodeId PeerTopology::SelectAlternateGateway(const Member& peer) const {
  const std::span<const NodeId> mixers = directory_.GetMixers(peer.site);
  const NodeId gateway = FindInRing(directory_.GetMixers(directory_.FindLocalMember()->site),
                                    std::ranges::lower_bound(mixers, peer.id) - mixers.begin(),
                                    [&](NodeId mixer) { return CanBeGateway(mixer); });
  return gateway == directory_.GetLocalId() ? kNoNode : gateway;
}

Duration PeerTopology::GetLocalHopDelay() const {
  // Rounded, so that noise changes no policy.
  const CompactDelay delay = local_delays_.GetDelay(directory_.FindLocalMember()->site);
  return std::chrono::floor<std::chrono::duration<int64_t, std::centi>>(FromCompactDelay(delay));
}

SiteMask PeerTopology::FindRespondingSites(TimePoint now) const {
  SiteMask sites = 0;
  for (const SiteId site : directory_.GetMixerSites()) {
    if (IsSiteResponding(now, site)) sites |= ToSiteMask(site);
  }
  return sites;
}

bool PeerTopology::IsCutOff() const {
  // Each balance is the number of available voters minus the number of unavailable ones.
  const int site_balance =
      2 * std::popcount(responding_sites_) - static_cast<int>(directory_.GetMixerSites().size());
  int mixer_balance = 0;
  int controller_balance = 0;
  for (const Member& member : directory_.GetMembers()) {
    int& balance = member.role == MemberRole::kMixer ? mixer_balance : controller_balance;
    balance += IsAvailable(member.id) ? 1 : -1;
  }
  const int balance = directory_.GetMixerSites().size() > 1 ? site_balance : mixer_balance;
  return balance < 0 || (balance == 0 && controller_balance < 0);
}

bool PeerTopology::IsSiteResponding(TimePoint now, SiteId site) const {
  if (!is_mixer_ || directory_.IsLocalSite(site)) return HasAvailableMixer(site);
  if (loss_monitor_.IsLossy()) return false;
  // A mixer that is cut off from its own site too gets no health records, so the status of its slow
  // links is stale. It has a fast link to every site, though.
  const std::span<const NodeId> mixers = directory_.GetMixers(site);
  return std::any_of(mixers.begin(), mixers.end(), [&](NodeId mixer) {
    const LinkHealth& health = links_.FindLink(mixer)->GetHealth();
    if (now < idle_time_ + kIdleExitTime && idle_monitors_.contains(mixer) && IsAvailable(mixer))
      return true;
    return health.GetStatus() == PeerStatus::kConnecting || health.HasRecentPacket(now);
  });
}

bool PeerTopology::IsAvailable(NodeId node) const {
  const PeerStatus status = links_.GetStatus(node);
  return status == PeerStatus::kReachable || status == PeerStatus::kConnecting;
}

bool PeerTopology::CanBeGateway(NodeId mixer) const {
  return links_.GetStatus(mixer) == PeerStatus::kReachable && CanForward(mixer);
}

bool PeerTopology::CanForward(NodeId node) const {
  return directory_.FindMember(node)->state == MemberState::kActive && !IsAvoided(node);
}

bool PeerTopology::HasAvailableMixer(SiteId site) const {
  const std::span<const NodeId> mixers = directory_.GetMixers(site);
  return std::any_of(mixers.begin(), mixers.end(), [&](NodeId node) { return IsAvailable(node); });
}

}  // namespace localemix
