#include "controller/map_log.h"

#include <fmt/core.h>

namespace localemix {
namespace {

// Also bounds the commit rate, which SelectUnusedEpoch relies on.
constexpr Duration kMinOperationInterval = 20ms;
constexpr Duration kFollowerReadInterval = 200ms;
constexpr Duration kLeaderReadInterval = 2s;
constexpr Duration kHeartbeatInterval = 200ms;
// Longer than an etcd election, so that commands wait through one.
constexpr Duration kQuorumTimeout = 3s;
constexpr Duration kMinCompactionInterval = 10s;
constexpr size_t kCompactionWriteCount = 512;
constexpr size_t kCompactionSize = 8 << 20;

}  // namespace

bool MapLog::OperationTimer::TryStart(TimePoint now, Duration interval) {
  if (is_running || now - start_time < interval) return false;
  is_running = true;
  start_time = now;
  return true;
}

MapLog::MapLog(MapStore& store, MapReplica& replica, TaskRunner& task_runner, uint64_t seed,
               ApplyHandler apply_handler)
    : store_(store),
      replica_(replica),
      task_runner_(task_runner),
      random_(seed),
      apply_handler_(std::move(apply_handler)) {}

void MapLog::Poll(TimePoint now, bool is_leader) {
  now_ = now;
  Duration read_interval = is_leader ? kLeaderReadInterval : kFollowerReadInterval;
  const bool is_behind = highest_epoch_ > replica_.GetMap().GetEpoch();
  const bool is_healthy =
      operation_error_.empty() && write_error_.empty() && record_error_.empty() && !is_rolled_back_;
  // Reads tell a store that refuses writes from one without a quorum.
  if (is_behind || !write_error_.empty() || requested_read_ > completed_read_) {
    read_interval = is_healthy ? kMinOperationInterval : kFollowerReadInterval;
  }
  if (read_timer_.TryStart(now, read_interval)) StartRead();
  // A rolled-back store would accept an obsolete proposal, and so reuse its epoch.
  const bool can_append =
      proposal_ && proposal_->is_prepared && proposal_->delta.epoch > highest_epoch_;
  if (can_append && append_timer_.TryStart(now, kMinOperationInterval)) StartAppend();
  if (!is_leader) return;
  if (heartbeat_timer_.TryStart(now, kHeartbeatInterval)) StartHeartbeat();
  if (NeedsCompaction() && compaction_timer_.TryStart(now, kMinCompactionInterval)) {
    StartCompaction();
  }
}

template <typename T>
bool MapLog::FinishOperation(OperationTimer& timer, const Result<T>& result) {
  timer.is_running = false;
  if (&timer != &read_timer_) {
    if (write_error_.empty()) first_write_error_time_ = now_;
    write_error_ = result ? "" : result.error();
  }
  if (result) {
    // Writes that failed without a quorum do not show that the store is read-only.
    if (GetStoreFault() == StoreFault::kNoQuorum) write_error_.clear();
    success_time_ = now_;
    operation_error_.clear();
  } else {
    ++failure_count_;
    operation_error_ = result.error();
    first_idle_read_time_.reset();
  }
  return result.has_value();
}

void MapLog::StartRead() {
  ++started_read_;
  store_.ReadRecords(replica_.GetMap().GetEpoch(),
                     [this, minimum_epoch = highest_epoch_](const Result<StoreContents>& contents) {
                       if (FinishOperation(read_timer_, contents)) {
                         HandleContents(*contents, minimum_epoch);
                       }
                     });
}

void MapLog::HandleContents(const StoreContents& contents, Epoch minimum_epoch) {
  const bool has_changed =
      contents.epoch != read_epoch_ || contents.heartbeat_count != heartbeat_count_;
  if (has_changed) write_error_.clear();
  if (has_changed || completed_read_ == 0) progress_time_ = now_;
  if (has_changed || !first_idle_read_time_) first_idle_read_time_ = now_;
  last_idle_read_time_ = read_timer_.start_time;
  read_epoch_ = contents.epoch;
  heartbeat_count_ = contents.heartbeat_count;

  const bool was_rolled_back = std::exchange(is_rolled_back_, contents.epoch < minimum_epoch);
  if (is_rolled_back_) {
    if (proposal_ && (!was_rolled_back || has_changed)) FinishProposal(false);
    return;
  }
  for (const Bytes& record : contents.records) {
    const Result<MapDelta> delta = DecodeDelta(record);
    if (!delta) {
      record_error_ = delta.error();
      return;
    }
    if (!ApplyRecord(*delta, record)) return;
  }
  if (was_rolled_back && proposal_) FinishProposal(false);  // The store is already repaired.
  record_error_.clear();
  completed_read_ = started_read_;
}

bool MapLog::ApplyRecord(const MapDelta& delta, ByteView encoded_delta) {
  if (delta.epoch <= replica_.GetMap().GetEpoch()) return true;
  const bool is_own = proposal_ && proposal_->delta.proposal_id == delta.proposal_id;
  if (is_own && delta.IsSnapshot()) {
    replica_.ReplaceMap(proposal_->map);
  } else if (!replica_.ApplyDelta(delta, encoded_delta)) {
    record_error_ = fmt::format("the record of epoch {} is not based on the map of epoch {}",
                                ToInteger(delta.epoch), ToInteger(replica_.GetMap().GetEpoch()));
    replica_.ClearMap();  // The next read starts from the store's snapshot.
    completed_read_ = 0;
    return false;
  }
  ObserveEpoch(delta.epoch);
  ++uncompacted_write_count_;
  if (!delta.IsSnapshot()) uncompacted_size_ += encoded_delta.size();

  apply_handler_(delta, encoded_delta, is_own);
  if (proposal_ && delta.epoch > proposal_->expected_epoch) FinishProposal(is_own);
  return true;
}

void MapLog::ApplyFetchedRecord(ByteView record) {
  if (!is_rolled_back_ || proposal_) return;
  if (const Result<MapDelta> delta = DecodeDelta(record)) ApplyRecord(*delta, record);
}

Epoch MapLog::SelectUnusedEpoch(UnixTime wall_time) const {
  // Commits are more than 1 ms apart, so no lost epoch can have overtaken the clock.
  const auto milliseconds = static_cast<uint64_t>(wall_time.time_since_epoch() / 1ms);
  return Epoch{std::max(ToInteger(highest_epoch_) + 1, milliseconds)};
}

void MapLog::ProposeDelta(MapDelta delta, ProposalCallback callback) {
  LOCALEMIX_CHECK(!proposal_);
  delta.proposal_id = random_() | 1;  // A compacted record has the ID 0.
  proposal_ = std::make_shared<Proposal>(
      Proposal{.delta = std::move(delta),
               .expected_epoch = is_rolled_back_ ? read_epoch_ : replica_.GetMap().GetEpoch(),
               .callback = std::move(callback)});
  const auto prepare = [proposal = proposal_] {
    proposal->encoded_delta = EncodeDelta(proposal->delta);
    if (proposal->delta.IsSnapshot()) LOCALEMIX_CHECK(proposal->map.ApplyDelta(proposal->delta));
  };
  TaskRunner& runner = proposal_->delta.IsSnapshot() ? task_runner_ : GetInlineTaskRunner();
  runner.RunTask(prepare,
                 [proposal = proposal_](Duration /*elapsed*/) { proposal->is_prepared = true; });
}

void MapLog::StartAppend() {
  const auto handle_result = [this, id = proposal_->delta.proposal_id](const Result<bool>& result) {
    if (!FinishOperation(append_timer_, result)) return;
    if (!proposal_ || proposal_->delta.proposal_id != id) return;  // A read was faster.
    if (*result) {
      is_rolled_back_ = false;
      ApplyRecord(proposal_->delta, proposal_->encoded_delta);
    } else {
      RequestRead();  // The conflicting record may be an earlier attempt of this proposal.
    }
  };
  store_.AppendRecord(proposal_->expected_epoch, proposal_->delta.epoch, proposal_->encoded_delta,
                      handle_result);
}

void MapLog::FinishProposal(bool is_committed) {
  const ProposalCallback callback = std::move(proposal_->callback);
  proposal_.reset();
  if (callback) callback(is_committed);
}

void MapLog::StartHeartbeat() {
  store_.WriteHeartbeat(replica_.GetMap().GetEpoch(), [this](const Result<bool>& result) {
    if (!FinishOperation(heartbeat_timer_, result)) return;
    ++uncompacted_write_count_;
    if (!*result) RequestRead();
  });
}

bool MapLog::NeedsCompaction() const {
  return uncompacted_write_count_ >= kCompactionWriteCount || uncompacted_size_ >= kCompactionSize;
}

void MapLog::StartCompaction() {
  const auto snapshot = std::make_shared<Bytes>();
  const auto handle_result = [this](const Result<bool>& result) {
    if (!FinishOperation(compaction_timer_, result)) return;
    uncompacted_write_count_ = 0;
    uncompacted_size_ = 0;
  };
  task_runner_.RunTask(
      [snapshot, map = replica_.GetMap()] { *snapshot = EncodeDelta(map.MakeSnapshot()); },
      [this, snapshot, handle_result, epoch = replica_.GetMap().GetEpoch()](Duration /*elapsed*/) {
        store_.CompactRecords(epoch, std::move(*snapshot), handle_result);
      });
}

StoreFault MapLog::GetStoreFault() const {
  if (now_ - success_time_ > kQuorumTimeout || success_time_ == kDistantPast)
    return StoreFault::kNoQuorum;
  if (is_rolled_back_) return StoreFault::kLostData;
  if (!record_error_.empty()) return StoreFault::kCorrupt;
  const bool is_read_only =
      !write_error_.empty() && success_time_ - first_write_error_time_ > kQuorumTimeout;
  return is_read_only ? StoreFault::kReadOnly : StoreFault::kNone;
}

std::string MapLog::GetStoreError() const {
  switch (GetStoreFault()) {
    case StoreFault::kNoQuorum:
      return "the map store has no quorum or is unreachable: " + operation_error_;
    case StoreFault::kReadOnly:
      return "the map store refuses writes: " + write_error_;
    case StoreFault::kLostData:
      return fmt::format(
          "the map store has lost data. It is at epoch {}, but epoch {} was committed: restore a "
          "backup",
          ToInteger(read_epoch_), ToInteger(highest_epoch_));
    case StoreFault::kCorrupt:
    case StoreFault::kNone:
      break;
  }
  return record_error_;
}

Duration MapLog::GetConfirmedLeaderSilence() const {
  return first_idle_read_time_ ? last_idle_read_time_ - *first_idle_read_time_ : Duration{};
}

}  // namespace localemix
