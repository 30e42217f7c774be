#include "mixer/control/state_registry.h"

#include <algorithm>
#include <iterator>

namespace localemix {
namespace {

constexpr Duration kBatchInterval = 20ms;
// By then, the client has passed an update to its other attachments, in order with its voice.
constexpr Duration kUpdateDelay = 1s;
// By then, the other mixers have answered the query for a new attachment.
constexpr Duration kQueryTimeout = 1s;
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
  batch_.queries.push_back(player_id);
  send_time_ = std::min(send_time_, clock_.now + kBatchInterval);
}

void StateRegistry::AddReport(const StateReport& report) {
  StateRecord record = report.record;
  // The answers may yet refute this position, and until then it must not move other attachments.
  if (clock_.now < report.hello_arrival + kQueryTimeout) {
    deferred_reports_.push_back({clock_.now + kQueryTimeout, record});
    record.bound = {};
  }
  const StateRecord* update = table_.MergeRecord(record);
  if (update == nullptr) return;
  std::vector<StateRecord>& updates = batch_.new_updates;
  // The first pose under an update usually arrives in the same packet.
  if (!updates.empty() && updates.back().token_digest == update->token_digest) updates.pop_back();
  updates.push_back(*update);
  send_time_ = std::min(send_time_, std::max(clock_.now, next_update_time_));
}

void StateRegistry::AddPeer(NodeId peer) {
  if (peer != view_.self.id && std::ranges::count(unasked_peers_, peer) == 0)
    unasked_peers_.push_back(peer);
}

template <typename Function>
TimePoint StateRegistry::ConsumeDueRecords(std::deque<DeferredRecord>& queue,
                                           const Function& function) const {
  for (; !queue.empty() && queue.front().due_time <= clock_.now; queue.pop_front())
    function(queue.front().record);
  return queue.empty() ? kDistantFuture : queue.front().due_time;
}

TimePoint StateRegistry::Poll() {
  if (!std::exchange(has_loaded_updates_, true)) table_.LoadUpdates();
  if (clock_.now >= send_time_) BroadcastBatch();
  const TimePoint next_time =
      std::min({send_time_,
                ConsumeDueRecords(deferred_reports_,
                                  [&](const StateRecord& record) { table_.MergeRecord(record); }),
                ConsumeDueRecords(deferred_corrections_,
                                  [&](const StateRecord& record) { CorrectAttachments(record); })});
  if (unasked_peers_.empty()) return next_time;
  if (clock_.now >= request_time_) {
    request_time_ = clock_.now + kUpdateRequestTimeout;
    SendMessage(unasked_peers_.front(), {.digests = table_.ListDigests()});
    unasked_peers_.pop_front();
  }
  return std::min(next_time, request_time_);
}

void StateRegistry::BroadcastBatch() {
  const Message message = std::exchange(batch_, {});
  for (const StateRecord& record : message.new_updates) ScheduleCorrection(record);
  for (const Member& member : view_.map.GetMembers()) {
    if (member.role == MemberRole::kMixer) SendMessage(member.id, message);
  }
  send_time_ = kDistantFuture;
  if (!message.new_updates.empty()) next_update_time_ = clock_.now + kBatchInterval;
}

void StateRegistry::CorrectAttachments(const StateRecord& record) {
  for (AttachmentRecord* attachment : attachments_.FindPlayerRecords(record.state.player_id))
    attachments_.SendCommand(*attachment, record);
}

void StateRegistry::ScheduleCorrection(const StateRecord& record) {
  // CheckAttachment covers a later attachment.
  if (!attachments_.FindPlayerRecords(record.state.player_id).empty())
    deferred_corrections_.push_back({clock_.now + kUpdateDelay, record});
}

bool StateRegistry::MergePeerRecord(StateRecord& record) {
  if (!ValidatePlayerState(record.state) || !IsValidPosition(record.bound.center) ||
      record.bound.radius < 0)
    return false;
  const PeerPacketInfo& packet = network_.GetCurrentPacket();
  record.bound.time -= packet.clock_offset + packet.direct_delay + kClockOffsetMargin;
  table_.MergeRecord(record);
  return true;
}

void StateRegistry::ReceiveMessage(NodeId sender, ByteView bytes) {
  Message message;
  if (!Deserialize(bytes, message)) return;
  for (StateRecord& record : message.records) {
    if (MergePeerRecord(record)) CorrectAttachments(record);
  }
  for (StateRecord& record : message.new_updates) {
    if (MergePeerRecord(record)) ScheduleCorrection(record);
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
  if (message.queries.empty() && message.records.empty() && message.new_updates.empty() &&
      !message.digests && !message.ends_updates)
    return;
  network_.SendReliableMessage(peer, PeerChannel::kPlayerState, Serialize(message));
}

}  // namespace localemix
