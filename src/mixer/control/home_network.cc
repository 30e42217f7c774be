#include "mixer/control/home_network.h"

#include <algorithm>

namespace localemix {
namespace {

// A join's announcement and its confirmation can each wait this long, within the client's start
// wait of kMaxLeaseDuration.
constexpr Duration kRemoteBatchInterval = 50ms;
constexpr int kUrgentBurstCount = 4;
constexpr Duration kDeferredBatchInterval = 500ms;

// Messages that leave at the same time share packets.
TimePoint CeilToInterval(TimePoint time, Duration interval) {
  return time + (interval - time.time_since_epoch() % interval) % interval;
}

}  // namespace

HomeNetwork::HomeNetwork(const MixerClock& clock, const MixerView& view, PeerNetwork& network)
    : clock_(clock), view_(view), network_(network) {
  network.SetHandler(PeerChannel::kLogin, [this](TimePoint, NodeId sender, ByteView bytes) {
    ReceiveMessage(sender, bytes);
  });
}

bool HomeNetwork::UpdateMixers() {
  const uint64_t previous_digest = table_.GetDigest();
  if (std::exchange(members_digest_, view_.map.GetMembersDigest()) != members_digest_)
    table_.SetMembers(view_.map.GetMembers());
  const bool has_new_table = table_.GetDigest() != previous_digest;
  bool is_changed = has_new_table;
  is_each_reachable_ = true;
  for (const Member& member : view_.map.GetMembers()) {
    if (member.role != MemberRole::kMixer || member.id == view_.self.id) continue;
    Peer& peer = GetPeer(member.id);
    if (has_new_table) {
      const bool is_local = member.site == view_.self.site;
      peer.limiter = {is_local ? kSiteBatchInterval : kRemoteBatchInterval, kUrgentBurstCount};
      peer.session_tag = 0;
    }
    const bool is_reachable = network_.IsReachable(member.id);
    is_changed |= std::exchange(peer.is_reachable, is_reachable) != is_reachable;
    is_each_reachable_ &= is_reachable;
    const uint32_t tag = network_.GetSessionTag(member.id);
    if (!is_reachable || std::exchange(peer.session_tag, tag) == tag) continue;
    is_changed = true;
    GetUrgentMessage(member.id).table_digest = table_.GetDigest();
  }
  if (is_changed) UpdateDivergentMixers();
  return is_changed;
}

void HomeNetwork::UpdateDivergentMixers() {
  divergent_ids_.clear();
  for (const Member& member : view_.map.GetMembers()) {
    if (member.role != MemberRole::kMixer || member.id == view_.self.id) continue;
    const Peer& peer = GetPeer(member.id);
    if (peer.is_reachable &&
        (peer.table_digest != table_.GetDigest() || peer.received_session_tag != peer.session_tag))
      divergent_ids_.push_back(member.id);
  }
}

HomeNetwork::Peer& HomeNetwork::GetPeer(NodeId mixer_id) {
  const auto entry = peers_.find(mixer_id);
  if (entry != peers_.end()) return *entry->second;
  return *(peers_[mixer_id] =
               std::make_unique<Peer>(Peer{.limiter = {kRemoteBatchInterval, kUrgentBurstCount}}));
}

TimePoint HomeNetwork::GetUrgentSendTime(NodeId mixer_id) {
  return mixer_id == view_.self.id
             ? clock_.now
             : std::max(clock_.now, GetPeer(mixer_id).limiter.GetAdmissionTime());
}

HomeMessage& HomeNetwork::GetUrgentMessage(NodeId mixer_id) {
  return ScheduleMessage(mixer_id, GetUrgentSendTime(mixer_id));
}

HomeMessage& HomeNetwork::GetDeferredMessage(NodeId mixer_id) {
  return ScheduleMessage(mixer_id, CeilToInterval(clock_.now, kDeferredBatchInterval));
}

HomeMessage& HomeNetwork::ScheduleMessage(NodeId mixer_id, TimePoint send_time) {
  if (mixer_id == view_.self.id) return local_message_ ? *local_message_ : local_message_.emplace();
  Peer& peer = GetPeer(mixer_id);
  peer.send_time = std::min(peer.send_time, send_time);
  send_time_ = std::min(send_time_, send_time);
  return peer.message;
}

TimePoint HomeNetwork::Poll() {
  while (std::optional<HomeMessage> message = std::exchange(local_message_, std::nullopt)) {
    for (const Handler& handler : handlers_) handler(view_.self.id, *message);
  }
  if (clock_.now < send_time_) return send_time_;
  send_time_ = kDistantFuture;
  for (auto& [id, peer] : peers_) {
    if (peer->send_time <= clock_.now) {
      if (peer->limiter.AdmitEvent(clock_.now)) {
        network_.SendReliableMessage(id, PeerChannel::kLogin,
                                     Serialize(std::exchange(peer->message, {})));
        peer->send_time = kDistantFuture;
      } else {
        peer->send_time = peer->limiter.GetAdmissionTime();
      }
    }
    send_time_ = std::min(send_time_, peer->send_time);
  }
  return send_time_;
}

void HomeNetwork::ReceiveMessage(NodeId sender, ByteView bytes) {
  HomeMessage message;
  if (!Deserialize(bytes, message)) return;
  for (const Handler& handler : handlers_) handler(sender, message);
  if (!message.table_digest) return;
  Peer& peer = GetPeer(sender);
  peer.table_digest = *message.table_digest;
  peer.received_session_tag = network_.GetSessionTag(sender);
  if (peer.table_digest == table_.GetDigest() && peer.received_session_tag == peer.session_tag) {
    std::erase(divergent_ids_, sender);
  } else {
    UpdateDivergentMixers();
  }
}

}  // namespace localemix
