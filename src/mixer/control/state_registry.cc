#include "mixer/control/state_registry.h"

#include <algorithm>
#include <iterator>

namespace localemix {
namespace {

constexpr Duration kBatchInterval = 20ms;
// By then, the client has passed an update to its other attachments, in order with its voice.
constexpr Duration kUpdateDelay = 1s;
// By then, a new attachment has the reports that were on their way to its home.
constexpr Duration kLookupDuration = 1s;
// A player who is attached anywhere has a position of less than this age on each home.
constexpr Duration kMaxRecentPositionAge = 10s;
// Beyond the delay of the link, which bounds the error of a settled offset.
constexpr Duration kClockOffsetMargin = 250ms;
constexpr Duration kUpdateRequestTimeout = 1s;
constexpr size_t kMaxMessageRecordCount = 100;

}  // namespace

StateRegistry::StateRegistry(const MixerClock& clock, const MixerView& view, PeerNetwork& network,
                             HomeNetwork& homes, const RegistrationTable& registrations,
                             AttachmentRegistry& attachments, RecordStore& store)
    : clock_(clock),
      view_(view),
      network_(network),
      homes_(homes),
      registrations_(registrations),
      attachments_(attachments),
      table_(clock, store) {
  homes.AddHandler(std::bind_front(&StateRegistry::ReceiveHomeMessage, this));
  network.SetHandler(PeerChannel::kPlayerState, [this](TimePoint, NodeId sender, ByteView bytes) {
    ReceiveMessage(sender, bytes);
  });
}

void StateRegistry::CheckAttachment(AttachmentRecord& attachment) {
  for (const StateRecord& record : table_.FindRecords(attachment.identity.player_id))
    attachments_.SendCommand(attachment, record);
}

bool StateRegistry::SendRecords(NodeId mixer_id, PlayerId player_id) {
  bool has_recent_position = false;
  for (const StateRecord& record : table_.FindRecords(player_id)) {
    has_recent_position |= record.bound.radius < PositionBound{}.radius &&
                           record.bound.time > clock_.now - kMaxRecentPositionAge;
    // CheckAttachment has applied the local ones.
    if (mixer_id != view_.self.id) homes_.GetUrgentMessage(mixer_id).records.push_back(record);
  }
  return has_recent_position;
}

void StateRegistry::SendToHomes(const StateRecord& record) {
  for (const auto& home : homes_.GetTable().ListHomes(record.state.player_id)) {
    if (network_.IsReachable(home.id)) homes_.GetDeferredMessage(home.id).reports.push_back(record);
  }
}

void StateRegistry::ForwardReport(const StateRecord& record) {
  for (const auto& registration : registrations_.ListRegistrations(record.state.player_id)) {
    if (clock_.now < registration.lookup_time + kLookupDuration)
      homes_.GetUrgentMessage(registration.mixer_id).records.push_back(record);
  }
}

void StateRegistry::ReceiveHomeMessage(NodeId sender, HomeMessage& message) {
  const bool is_local = sender == view_.self.id;
  for (StateRecord& record : message.reports) {
    if (is_local || MergePeerRecord(record)) ForwardReport(record);
  }
  for (StateRecord& record : message.records) {
    if (is_local || MergePeerRecord(record)) CorrectAttachments(record);
  }
}

void StateRegistry::AddReport(const StateReport& report) {
  StateRecord record = report.record;
  // A late report may yet refute this position, and until then it must not move other attachments.
  if (clock_.now < report.hello_arrival + kLookupDuration) {
    deferred_reports_.push_back({clock_.now + kLookupDuration, record, report.is_passive});
    record.bound = {};
  } else if (!report.is_passive) {
    SendToHomes(record);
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

Result<> StateRegistry::ApplyDirectUpdate(ByteView signed_update) {
  const UnixTime now = clock_.GetUnixTime();
  const auto update = VerifySignedUpdate(view_.token_keys, now, signed_update);
  if (!update)
    return MakeError("the signature of the update matches no unexpired key of token.keys");
  for (StateRecord& record : StateRecord::FromDirectUpdate(now, *update)) {
    // A repeat must not reach a token that has followed the first arrival.
    const auto is_same_update = [&](const StateRecord& stored) {
      return stored.is_direct && stored.token_digest == record.token_digest &&
             stored.state.version == record.state.version;
    };
    if (std::ranges::any_of(table_.FindRecords(update->player_id), is_same_update)) continue;
    const StateRecord* merged = table_.MergeRecord(record);
    // An attached token precedes the arrival, whatever this mixer's clock says.
    record.expires_at = UnixTime::max();
    if (merged != nullptr) record.login_generation = merged->login_generation;
    CorrectAttachments(record);
  }
  return {};
}

template <typename Function>
TimePoint StateRegistry::ConsumeDueRecords(std::deque<DeferredRecord>& queue,
                                           const Function& function) const {
  for (; !queue.empty() && queue.front().due_time <= clock_.now; queue.pop_front())
    function(queue.front());
  return queue.empty() ? kDistantFuture : queue.front().due_time;
}

TimePoint StateRegistry::Poll() {
  if (!std::exchange(has_loaded_updates_, true)) table_.LoadUpdates();
  if (clock_.now >= send_time_) BroadcastBatch();
  const TimePoint report_time =
      ConsumeDueRecords(deferred_reports_, [&](const DeferredRecord& report) {
        table_.MergeRecord(report.record);
        if (!report.is_passive) SendToHomes(report.record);
      });
  const TimePoint correction_time =
      ConsumeDueRecords(deferred_corrections_,
                        [&](const DeferredRecord& update) { CorrectAttachments(update.record); });
  const TimePoint next_time = std::min({send_time_, report_time, correction_time});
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
  next_update_time_ = clock_.now + kBatchInterval;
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
    if (!MergePeerRecord(record)) continue;
    ScheduleCorrection(record);
    // The update may precede such an attachment, whose client then does not send it.
    const TimePoint crossing_time =
        clock_.now - 2 * (network_.GetCurrentPacket().direct_delay + kBatchInterval);
    for (AttachmentRecord* attachment : attachments_.FindPlayerRecords(record.state.player_id)) {
      if (attachment->hello_arrival >= crossing_time) attachments_.SendCommand(*attachment, record);
    }
  }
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
  if (message.records.empty() && message.new_updates.empty() && !message.digests &&
      !message.ends_updates)
    return;
  network_.SendReliableMessage(peer, PeerChannel::kPlayerState, Serialize(message));
}

}  // namespace localemix
