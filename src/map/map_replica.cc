#include "map/map_replica.h"

namespace localemix {
namespace {

constexpr size_t kMaxLogSize = 2 << 20;
constexpr size_t kMaxLogEntryCount = 256;

}  // namespace

bool MapReplica::ApplyDelta(const MapDelta& delta, ByteView encoded_delta) {
  if (!map_.ApplyDelta(delta)) return false;
  encoded_snapshot_ = Bytes();
  if (delta.IsSnapshot()) {
    ClearLog();
    return true;
  }
  log_.push_back({delta.base_epoch, Bytes(encoded_delta.begin(), encoded_delta.end())});
  log_size_ += encoded_delta.size();
  while (log_size_ > kMaxLogSize || log_.size() > kMaxLogEntryCount) {
    log_size_ -= log_.front().encoded_delta.size();
    log_.pop_front();
  }
  return true;
}

void MapReplica::ClearMap() {
  map_ = LocaleMap();
  encoded_snapshot_.clear();
  ClearLog();
}

void MapReplica::ClearLog() {
  log_.clear();
  log_size_ = 0;
}

void MapReplica::AnswerFetch(NodeId requester, const FetchRequest& request) {
  FetchReply reply;
  for (const LogEntry& entry : log_) {
    if (entry.base_epoch == request.epoch || !reply.deltas.empty()) {
      reply.deltas.emplace_back(entry.encoded_delta);
    }
  }
  if (reply.deltas.empty() && request.epoch < map_.GetEpoch()) {
    if (encoded_snapshot_.empty()) encoded_snapshot_ = EncodeDelta(map_.MakeSnapshot());
    reply.deltas.emplace_back(encoded_snapshot_);
  }
  network_.SendReliableMessage(requester, PeerChannel::kMap, Serialize(MapMessage(reply)));
}

void MapReplica::PushDelta(std::span<const NodeId> recipients, ByteView encoded_delta) {
  if (recipients.empty()) return;
  const MapMessage push = DeltaPush{{recipients.begin() + 1, recipients.end()}, encoded_delta};
  network_.SendReliableMessage(recipients.front(), PeerChannel::kMap, Serialize(push));
}

}  // namespace localemix
