#include "channels/channel_peers.h"

#include <algorithm>

namespace localemix {
namespace {

// Longer than subscribers take to notice that a source's watermarks have stopped.
constexpr Duration kAbsenceTimeout = 2s;

}  // namespace

ChannelPeers::ChannelPeers(NodeId local_id, PeerNetwork& network, Receiver& receiver)
    : local_id_(local_id), network_(network), receiver_(receiver) {
  network.SetHandler(
      PeerChannel::kChannelControl, [this](TimePoint arrival, NodeId sender, ByteView message) {
        CheckSession(arrival, sender);
        ReceiveMessage(arrival, sender, network_.GetCurrentPacket().clock_offset, message);
      });
}

ChannelPeers::~ChannelPeers() { network_.SetHandler(PeerChannel::kChannelControl, nullptr); }

void ChannelPeers::SetMembers(std::span<const Member> members) {
  for (auto& [id, peer] : peers_) peer.site.reset();
  for (const Member& member : members) {
    if (member.role == MemberRole::kMixer) peers_[member.id].site = member.site;
  }
  has_new_members_ = true;
}

bool ChannelPeers::UpdateStatus(TimePoint now) {
  bool has_changed = std::exchange(has_new_members_, false);
  available_mixers_.clear();
  for (const NodeId id : ListPeers()) {
    CheckSession(now, id);
    Peer& peer = peers_[id];
    const PeerStatus status = id == local_id_ ? PeerStatus::kReachable : network_.GetStatus(id);
    const bool is_available = status == PeerStatus::kReachable || status == PeerStatus::kSuspected;
    has_changed |= is_available != (peer.failure_time == kDistantFuture);
    peer.failure_time = is_available ? kDistantFuture : std::min(peer.failure_time, now);
    const bool is_absent = peer.failure_time < now - kAbsenceTimeout;
    has_changed |= std::exchange(peer.is_absent, is_absent) != is_absent;
    if (is_available && peer.site) available_mixers_.push_back({id, *peer.site});
  }
  return has_changed;
}

bool ChannelPeers::IsAbsent(NodeId peer) const {
  const auto entry = peers_.find(peer);
  return entry != peers_.end() && entry->second.is_absent;
}

SiteMask ChannelPeers::GetSiteMask(NodeId mixer) const {
  const auto entry = peers_.find(mixer);
  return entry != peers_.end() && entry->second.site ? ToSiteMask(*entry->second.site) : kAllSites;
}

TimePoint ChannelPeers::GetWatermarkTime(NodeId peer) const {
  if (peer == local_id_) return kDistantFuture;
  const auto entry = peers_.find(peer);
  return entry != peers_.end() ? entry->second.watermark_time : kDistantPast;
}

void ChannelPeers::QueueRecord(NodeId destination, const ChannelRecord& record) {
  Bytes& bytes = peers_[destination].unsent_records;
  if (bytes.empty()) pending_peers_.push_back(destination);
  const size_t size = GetSerializedSize(record);
  bytes.resize(bytes.size() + size);
  Writer(MutableByteView(bytes).last(size)).Write(record);
  ++sent_record_count_;
}

void ChannelPeers::SendWatermarks(TimePoint now) {
  // A congested link's queue is bounded, and the time of its watermarks is incomplete.
  constexpr size_t kMaxUnsentSize = 16384;
  for (const NodeId id : ListPeers()) {
    Peer& peer = peers_[id];
    if (std::exchange(peer.needs_watermark, false) && id != local_id_ && !peer.is_absent &&
        network_.GetUnsentSize(id, PeerChannel::kChannelControl) <= kMaxUnsentSize)
      QueueRecord(id, ChannelWatermark{now});
  }
}

void ChannelPeers::SendRecords(TimePoint now) {
  while (!pending_peers_.empty()) {
    const NodeId id = pending_peers_.back();
    pending_peers_.pop_back();
    const Bytes message = std::exchange(peers_[id].unsent_records, {});
    if (id == local_id_) {
      ReceiveMessage(now, id, 0us, message);
    } else {
      network_.SendReliableMessage(id, PeerChannel::kChannelControl, message);
    }
  }
}

void ChannelPeers::ReceiveMessage(TimePoint now, NodeId sender, Duration clock_offset,
                                  ByteView message) {
  Reader reader(message);
  for (ChannelRecord record; !reader.GetRemainder().empty();) {
    if (!reader.Read(record)) {
      ++malformed_count_;
      return;
    }
    if (const auto* watermark = std::get_if<ChannelWatermark>(&record)) {
      peers_[sender].watermark_time = std::min(now, watermark->time - clock_offset);
    } else {
      receiver_.ReceiveRecord(now, sender, clock_offset, record);
    }
  }
}

void ChannelPeers::CheckSession(TimePoint now, NodeId peer_id) {
  const uint32_t tag = network_.GetSessionTag(peer_id);
  if (std::exchange(peers_[peer_id].session_tag, tag) != tag) receiver_.ResetPeer(now, peer_id);
}

// In ascending order, so that simulations repeat.
std::vector<NodeId> ChannelPeers::ListPeers() const {
  std::vector<NodeId> ids;
  for (const auto& [id, peer] : peers_) ids.push_back(id);
  std::ranges::sort(ids);
  return ids;
}

}  // namespace localemix
