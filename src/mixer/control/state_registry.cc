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
constexpr Duration kUpdateRequestTimeout = 1s;
constexpr size_t kMaxMessageRecordCount = 100;

}  // namespace

StateRegistry::StateRegistry(const MixerClock& clock, const MixerView& view, PeerNetwork& network,
                             AttachmentRegistry& attachments, RecordStore& store)
    : clock_(clock),
      view_(view),
      network_(network),
      attachments_(attachments),
      table_(clock, store) {
  network.SetHandler(PeerChannel::kPlayerState, [this](TimePoint, NodeId sender, ByteView bytes) {
    ReceiveMessage(sender, bytes);
  });
}

void StateRegistry::CheckAttachment(AttachmentRecord& attachment) {
  const PlayerId player_id = attachment.identity.player_id;
  for (const StateRecord& record : table_.FindRecords(player_id))
    attachments_.SendCommand(attachment, record);
  queries_.push_back(player_id);
  send_time_ = std::min(send_time_, clock_.now + kBatchInterval);
}

void StateRegistry::AddReport(const StateReport& report) {
  const StateRecord* update = table_.MergeRecord(report.record);
  if (update == nullptr) return;
  pending_updates_.push_back({clock_.now + kUpdateDelay, *update});
  send_time_ = std::min(send_time_, clock_.now + kUpdateDelay);
}

void StateRegistry::AddPeer(NodeId peer) {
  if (peer != view_.self.id && std::ranges::count(unasked_peers_, peer) == 0)
    unasked_peers_.push_back(peer);
}

TimePoint StateRegistry::Poll() {
  if (!std::exchange(has_loaded_updates_, true)) table_.LoadUpdates();
  if (clock_.now >= send_time_) BroadcastBatch();
  if (unasked_peers_.empty()) return send_time_;
  if (clock_.now >= request_time_) {
    request_time_ = clock_.now + kUpdateRequestTimeout;
    SendMessage(unasked_peers_.front(), {.digests = table_.ListDigests()});
    unasked_peers_.pop_front();
  }
  return std::min(send_time_, request_time_);
}

void StateRegistry::BroadcastBatch() {
  Message message{.queries = std::exchange(queries_, {})};
  for (; !pending_updates_.empty() && pending_updates_.front().send_time <= clock_.now;
       pending_updates_.pop_front()) {
    StateRecord& record = pending_updates_.front().record;
    // The first pose under an update usually arrives in the same packet.
    if (!message.records.empty() && message.records.back().token_digest == record.token_digest)
      message.records.pop_back();
    message.records.push_back(std::move(record));
  }
  for (const StateRecord& record : message.records) CorrectAttachments(record);
  for (const Member& member : view_.map.GetMembers()) {
    if (member.role == MemberRole::kMixer) SendMessage(member.id, message);
  }
  send_time_ = pending_updates_.empty()
                   ? kDistantFuture
                   : std::max(pending_updates_.front().send_time, clock_.now + kBatchInterval);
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
    table_.MergeRecord(record);
    CorrectAttachments(record);
  }
  Message reply;
  for (const PlayerId player_id : message.queries)
    std::ranges::copy(table_.FindRecords(player_id), std::back_inserter(reply.records));
  SendMessage(sender, reply);
  if (message.digests) SendUpdates(sender, *message.digests);
  if (message.ends_updates) request_time_ = clock_.now;
}

void StateRegistry::SendUpdates(NodeId peer, std::span<const StateTable::ShardDigest> digests) {
  Message message;
  for (StateRecord& record : table_.ListDifferingUpdates(digests)) {
    message.records.push_back(std::move(record));
    if (message.records.size() == kMaxMessageRecordCount)
      SendMessage(peer, std::exchange(message, {}));
  }
  message.ends_updates = true;
  SendMessage(peer, message);
}

void StateRegistry::SendMessage(NodeId peer, const Message& message) {
  if (message.queries.empty() && message.records.empty() && !message.digests &&
      !message.ends_updates)
    return;
  network_.SendReliableMessage(peer, PeerChannel::kPlayerState, Serialize(message));
}

}  // namespace localemix
