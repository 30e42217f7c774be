#include "mixer/control/state_registry.h"

#include <algorithm>
#include <iterator>

namespace localemix {
namespace {

constexpr Duration kBatchInterval = 20ms;
// By then, the client has passed an update to its other attachments, in order with its voice.
constexpr Duration kUpdateDelay = 1s;
// Beyond the delay of the link, which bounds the error of a settled offset.
constexpr Duration kClockOffsetMargin = 250ms;
constexpr int kMaxUpdateRequestCount = 2;  // The first peer may have restarted too.
constexpr size_t kMaxMessageRecordCount = 100;
constexpr size_t kMaxPlayerRecordCount = 16;

bool IsPreferred(TimePoint now, const StateRecord& record, const StateRecord& stored) {
  if (record.state.version != stored.state.version)
    return record.state.version > stored.state.version;
  const float radius = record.bound.GetRadius(now, record.state.max_speed);
  const float stored_radius = stored.bound.GetRadius(now, stored.state.max_speed);
  // Of two bounds that contradict each other, the later is from an attachment that did not yet know
  // the earlier.
  if (GetLength(record.bound.center - stored.bound.center) > radius + stored_radius)
    return record.bound.time < stored.bound.time;
  return radius <= stored_radius;
}

}  // namespace

StateRegistry::StateRegistry(const MixerClock& clock, const MixerView& view, PeerNetwork& network,
                             AttachmentRegistry& attachments)
    : clock_(clock), view_(view), network_(network), attachments_(attachments) {
  network.SetHandler(PeerChannel::kPlayerState, [this](TimePoint, NodeId sender, ByteView bytes) {
    ReceiveMessage(sender, bytes);
  });
}

void StateRegistry::CheckAttachment(AttachmentRecord& attachment) {
  const PlayerId player_id = attachment.identity.player_id;
  for (const StateRecord& record : FindRecords(player_id))
    attachments_.SendCommand(attachment, record);
  queries_.push_back(player_id);
  send_time_ = std::min(send_time_, clock_.now + kBatchInterval);
}

void StateRegistry::AddReport(const StateReport& report) {
  StoreRecord(report.record);
  if (!report.is_new_version) return;
  pending_updates_.push_back({clock_.now + kUpdateDelay, report.record});
  send_time_ = std::min(send_time_, clock_.now + kUpdateDelay);
}

void StateRegistry::AddPeer(NodeId peer) {
  if (peer == view_.self.id || update_request_count_ == kMaxUpdateRequestCount) return;
  ++update_request_count_;
  SendMessage(peer, {.requests_updates = true});
}

TimePoint StateRegistry::Poll() {
  if (clock_.now < send_time_) return send_time_;
  Message message{.queries = std::exchange(queries_, {})};
  for (; !pending_updates_.empty() && pending_updates_.front().send_time <= clock_.now;
       pending_updates_.pop_front()) {
    CorrectAttachments(message.records.emplace_back(std::move(pending_updates_.front().record)));
  }
  for (const Member& member : view_.map.GetMembers()) {
    if (member.role == MemberRole::kMixer) SendMessage(member.id, message);
  }
  send_time_ = pending_updates_.empty()
                   ? kDistantFuture
                   : std::max(pending_updates_.front().send_time, clock_.now + kBatchInterval);
  return send_time_;
}

std::span<const StateRecord> StateRegistry::FindRecords(PlayerId player_id) const {
  const auto entry = records_.find(player_id);
  if (entry == records_.end()) return {};
  return entry->second.records;
}

void StateRegistry::StoreRecord(const StateRecord& record) {
  records_.EraseExpiredEntries(clock_.GetUnixTime());
  PlayerRecords& player = records_[record.state.player_id];
  player.expires_at = std::max(player.expires_at, record.expires_at);
  std::vector<StateRecord>& records = player.records;
  const auto entry = std::ranges::find(records, record.token_digest, &StateRecord::token_digest);
  if (entry == records.end()) {
    if (records.size() == kMaxPlayerRecordCount)
      records.erase(std::ranges::min_element(records, {}, &StateRecord::expires_at));
    records.push_back(record);
    return;
  }
  StateRecord& stored = *entry;
  const UnixTime expires_at = std::max(stored.expires_at, record.expires_at);
  if (IsPreferred(clock_.now, record, stored)) stored = record;
  stored.expires_at = expires_at;
}

void StateRegistry::CorrectAttachments(const StateRecord& record) {
  for (AttachmentRecord* attachment : attachments_.FindPlayerRecords(record.state.player_id))
    attachments_.SendCommand(*attachment, record);
}

void StateRegistry::ReceiveMessage(NodeId sender, ByteView bytes) {
  Message message;
  if (!Deserialize(bytes, message)) return;
  const PeerPacketInfo& packet = network_.GetCurrentPacket();
  for (StateRecord& record : message.records) {
    if (!ValidatePlayerState(record.state) || !IsValidPosition(record.bound.center) ||
        record.bound.radius < 0)
      continue;
    record.bound.time -= packet.clock_offset + packet.direct_delay + kClockOffsetMargin;
    StoreRecord(record);
    CorrectAttachments(record);
  }
  Message reply;
  for (const PlayerId player_id : message.queries)
    std::ranges::copy(FindRecords(player_id), std::back_inserter(reply.records));
  SendMessage(sender, reply);
  if (message.requests_updates) SendUpdates(sender);
}

void StateRegistry::SendUpdates(NodeId peer) {
  Message message;
  for (const auto& [player_id, player] : records_) {
    if (player.expires_at <= clock_.GetUnixTime()) continue;
    std::ranges::copy_if(player.records, std::back_inserter(message.records),
                         &StateRecord::is_update);
    if (message.records.size() >= kMaxMessageRecordCount)
      SendMessage(peer, std::exchange(message, {}));
  }
  SendMessage(peer, message);
}

void StateRegistry::SendMessage(NodeId peer, const Message& message) {
  if (message.queries.empty() && message.records.empty() && !message.requests_updates) return;
  network_.SendReliableMessage(peer, PeerChannel::kPlayerState, Serialize(message));
}

}  // namespace localemix
