#include "peer/link_table.h"

#include <algorithm>

namespace localemix {

LinkTable::LinkTable(uint64_t seed, const MemberDirectory& directory, PeerTransport& transport,
                     LinkOutput& output)
    : random_(seed), directory_(directory), transport_(transport), output_(output) {}

void LinkTable::AddLink(NodeId peer) {
  if (peer == directory_.GetLocalId() || entries_.contains(peer)) return;
  entries_[peer].link = MakeLink(peer, PeerStatus::kConnecting);
  probe_budget_.SetPeerCount(entries_.size());
  ActivateLink(peer);
}

PeerLink* LinkTable::ActivateLink(NodeId peer) {
  const auto entry = entries_.find(peer);
  if (entry == entries_.end()) return nullptr;
  if (!std::exchange(entry->second.is_active, true)) active_peers_.push_back(peer);
  return entry->second.link.get();
}

PeerLink* LinkTable::FindLink(NodeId peer) const {
  const auto entry = entries_.find(peer);
  return entry == entries_.end() ? nullptr : entry->second.link.get();
}

PeerStatus LinkTable::GetStatus(NodeId node) const {
  if (node == directory_.GetLocalId()) return PeerStatus::kReachable;
  const PeerLink* link = FindLink(node);
  return link == nullptr ? PeerStatus::kFailed : link->GetHealth().GetStatus();
}

std::vector<NodeId> LinkTable::ListReachablePeers() const {
  std::vector<NodeId> peers;
  for (const auto& [peer, entry] : entries_) {
    if (entry.link->GetHealth().GetStatus() == PeerStatus::kReachable) peers.push_back(peer);
  }
  std::sort(peers.begin(), peers.end());  // The hash map's order differs between runs.
  return peers;
}

Duration LinkTable::FindSharedQueueDelay() const {
  constexpr size_t kMinLinkCount = 3;
  std::vector<Duration> delays;
  for (const auto& [peer, entry] : entries_) {
    const LinkHealth& health = entry.link->GetHealth();
    if (health.GetStatus() == PeerStatus::kReachable)
      delays.push_back(health.GetDirectPath().GetCongestion().GetQueueDelay());
  }
  if (delays.size() < kMinLinkCount) return {};
  const auto quartile = delays.begin() + std::ssize(delays) / 4;
  std::ranges::nth_element(delays, quartile);
  return *quartile;
}

void LinkTable::DiscountStall(TimePoint now, Duration duration) {
  for (auto& [peer, entry] : entries_) entry.link->GetHealth().DiscountStall(now, duration);
}

void LinkTable::PollLinks(TimePoint now) {
  for (; GetNextTimer() <= now; timers_.pop()) {
    const auto entry = entries_.find(timers_.top().second);
    if (entry == entries_.end() || entry->second.timer != timers_.top().first) continue;
    entry->second.timer = kDistantFuture;
    ActivateLink(entry->first);
  }
  // The events of one link may activate others, so `active_peers_` grows during the loop.
  for (size_t index = 0; index < active_peers_.size(); ++index)
    PrepareLink(now, active_peers_[index]);
  // Only now does the link to each gateway have the records of all other links.
  for (const NodeId peer : active_peers_) SendPackets(now, peer);
  active_peers_.clear();
}

std::unique_ptr<PeerLink> LinkTable::MakeLink(NodeId peer, PeerStatus status) {
  const SessionId session{std::max<uint64_t>(random_() >> 1, 1)};
  return std::make_unique<PeerLink>(peer, session, status, transport_, probe_budget_, output_);
}

void LinkTable::PrepareLink(TimePoint now, NodeId peer) {
  Entry& entry = entries_.at(peer);
  entry.is_active = false;
  if (entry.link->GetHealth().HasExpired(now)) return ExpireLink(peer);
  entry.link->PrepareRecords(now);
}

void LinkTable::SendPackets(TimePoint now, NodeId peer) {
  const auto found = entries_.find(peer);
  if (found == entries_.end()) return;
  Entry& entry = found->second;
  const TimePoint next_time = entry.link->SendPackets(now);
  // An earlier timer is left to fire, which saves a heap operation per packet.
  if (next_time >= entry.timer) return;
  entry.timer = next_time;
  timers_.emplace(next_time, peer);
}

void LinkTable::ExpireLink(NodeId peer) {
  const bool had_session = FindLink(peer)->HasSession();
  entries_.erase(peer);
  if (directory_.FindMember(peer) != nullptr) {
    entries_[peer].link = MakeLink(peer, PeerStatus::kFailed);
    ActivateLink(peer);
  }
  if (!had_session) return;
  output_.HandleStatusChange(peer, PeerStatus::kFailed);
  output_.HandleSessionEnd(peer);
}

}  // namespace localemix
