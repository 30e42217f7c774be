#include "map/map_replica.h"

#include "map/map_channel.h"

namespace localemix {
namespace {

constexpr size_t kMaxLogSize = 2 << 20;
constexpr size_t kMaxLogEntryCount = 256;
constexpr Duration kConflictReportInterval = 500ms;

Bytes EncodeSnapshotReply(const LocaleMap& map) {
  const Bytes snapshot = EncodeDelta(map.MakeSnapshot());
  return Serialize(MapMessage(FetchReply{{snapshot}}));
}

}  // namespace

bool MapReplica::ApplyDelta(const MapDelta& delta, ByteView encoded_delta) {
  if (!map_.ApplyDelta(delta)) return false;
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

void MapReplica::LoadSnapshot(Bytes encoded_snapshot) {
  is_loading_snapshot_ = true;
  const auto map = std::make_shared<LocaleMap>();
  const auto build_map = [map, bytes = std::make_shared<Bytes>(std::move(encoded_snapshot))] {
    // A malformed snapshot leaves the map empty.
    if (const Result<MapDelta> snapshot = DecodeDelta(*bytes))
      std::ignore = map->ApplyDelta(*snapshot);
  };
  task_runner_.RunTask(build_map, [this, map](Duration /*elapsed*/) {
    is_loading_snapshot_ = false;
    ReplaceMap(*map);
  });
}

void MapReplica::ReplaceMap(LocaleMap map) {
  if (map.GetEpoch() <= map_.GetEpoch()) return;
  const MapHistory history = map.GetHistory();
  if (map_.GetEpoch() != kNoEpoch && !history.SupersedesBranch(map_.GetHistory().branches.back())) {
    AddConflictingMap(map_);
  }
  ResolveConflicts(history);
  ClearLog();
  const auto old_map = std::make_shared<LocaleMap>(std::exchange(map_, std::move(map)));
  task_runner_.RunTask([old_map] { *old_map = LocaleMap(); }, [](Duration /*elapsed*/) {});
}

void MapReplica::AddConflictingMap(const LocaleMap& map) {
  if (!HasConflictingMap(map.GetHistory().branches.back()))
    conflicting_maps_.emplace(map.GetEpoch(), map);
}

bool MapReplica::HasConflictingMap(const MapBranch& branch) const {
  const auto [first, last] = conflicting_maps_.equal_range(branch.last_epoch);
  return std::any_of(first, last, [&](const auto& entry) {
    return entry.second.GetHistory().branches.back() == branch;
  });
}

void MapReplica::ResolveConflicts(const MapHistory& history) {
  std::erase_if(conflicting_maps_, [&](const auto& entry) {
    return history.SupersedesBranch(entry.second.GetHistory().branches.back());
  });
}

TimePoint MapReplica::ReportConflicts(TimePoint now) {
  if (conflicting_maps_.empty()) return kDistantFuture;
  if (now < next_report_time_) return next_report_time_;
  for (const auto& [epoch, map] : conflicting_maps_) {
    const Bytes report = Serialize(MapMessage(ConflictReport{map.GetHistory().branches.back()}));
    for (const Member& member : map_.GetMembers()) {
      if (member.role == MemberRole::kController) {
        network_.SendMessage(member.id, PeerChannel::kMap, report);
      }
    }
  }
  return next_report_time_ = now + kConflictReportInterval;
}

void MapReplica::AnswerConflictRequest(NodeId requester, const ConflictRequest& request) {
  for (const auto& [epoch, conflicting_map] : conflicting_maps_) {
    if (epoch != request.epoch) continue;
    const auto message = std::make_shared<Bytes>();
    task_runner_.RunTask([message, map = conflicting_map] { *message = EncodeSnapshotReply(map); },
                         [this, requester, message](Duration /*elapsed*/) {
                           SendMapMessage(network_, requester, *message);
                         });
  }
}

void MapReplica::ClearMap() {
  map_ = LocaleMap();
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
  if (reply.deltas.empty() && request.epoch < map_.GetEpoch()) return SendSnapshot(requester);
  SendMapMessage(network_, requester, Serialize(MapMessage(reply)));
}

void MapReplica::SendSnapshot(NodeId requester) {
  const bool is_encoding = !snapshot_requesters_.empty();
  snapshot_requesters_.insert(requester);
  if (is_encoding) return;
  const auto message = std::make_shared<Bytes>();
  const auto encode_message = [message, map = map_] { *message = EncodeSnapshotReply(map); };
  task_runner_.RunTask(encode_message, [this, message](Duration /*elapsed*/) {
    for (const NodeId id : std::exchange(snapshot_requesters_, {})) {
      SendMapMessage(network_, id, *message);
    }
  });
}

void MapReplica::PushDelta(std::span<const NodeId> recipients, ByteView encoded_delta) {
  if (recipients.empty()) return;
  const MapMessage push = DeltaPush{{recipients.begin() + 1, recipients.end()}, encoded_delta};
  SendMapMessage(network_, recipients.front(), Serialize(push));
}

}  // namespace localemix
