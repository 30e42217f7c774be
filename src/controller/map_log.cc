#include "controller/map_log.h"

#include <fmt/core.h>

namespace localemix {
namespace {

constexpr Duration kMinOperationInterval = 20ms;
constexpr Duration kFollowerReadInterval = 200ms;
constexpr Duration kLeaderReadInterval = 2s;
constexpr Duration kHeartbeatInterval = 200ms;
// Longer than an etcd election, so that commands wait through one.
constexpr Duration kQuorumTimeout = 3s;
constexpr Duration kMinCompactionInterval = 10s;
constexpr size_t kCompactionWriteCount = 512;
constexpr size_t kCompactionSize = 8 << 20;

bool SupersedesMap(const MapHistory& history, const LocaleMap& map) {
  return history.SupersedesBranch(map.GetHistory().branches.back());
}

bool HaveDiverged(const LocaleMap& first, const LocaleMap& second) {
  return first.GetEpoch() != kNoEpoch && second.GetEpoch() != kNoEpoch &&
         !SupersedesMap(first.GetHistory(), second) && !SupersedesMap(second.GetHistory(), first);
}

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
  if (is_behind || has_mismatch_ || !write_error_.empty() || requested_read_ > completed_read_) {
    read_interval = is_healthy ? kMinOperationInterval : kFollowerReadInterval;
  }
  if (read_timer_.TryStart(now, read_interval)) StartRead();
  // A rolled-back store would accept an obsolete proposal, and so reuse its epoch.
  const bool can_append =
      proposal_ && proposal_->is_prepared && proposal_->delta.epoch > highest_epoch_;
  if (can_append && append_timer_.TryStart(now, kMinOperationInterval)) StartAppend();
  if (!is_leader) return compaction_.reset();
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
    if (GetStoreFault() == StoreFault::kNoQuorum) {
      write_error_.clear();
      if (proposal_) proposal_->append_error.clear();
    }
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
  const Epoch after = NeedsComparison() ? kNoEpoch : replica_.GetMap().GetEpoch();
  const auto handle_result = [this, after,
                              minimum_epoch = highest_epoch_](Result<StoreContents> result) {
    if (!result && result.error().starts_with(kCorruptStoreText)) {
      success_time_ = now_;  // The store has answered.
      record_error_ = result.error();
    }
    if (!FinishOperation(read_timer_, result)) return;
    ObserveEpoch(result->epoch);
    read_timer_.is_running = true;  // Until the records are applied.
    std::vector<Bytes> records = std::exchange(result->records, {});
    DecodeRecords(std::move(records), after,
                  [this, after, contents = *result, minimum_epoch](const auto& decoded) {
                    read_timer_.is_running = false;
                    // A read that overlaps this process's repair or restore is obsolete.
                    if (after == kNoEpoch && started_read_ > last_read_before_append_) {
                      CompareWithStore(decoded);
                      compared_head_ = {contents.epoch, contents.head_digest};
                    }
                    HandleContents(contents, decoded, minimum_epoch);
                  });
  };
  store_.ReadRecords(after, handle_result);
}

void MapLog::DecodeRecords(std::vector<Bytes> records, Epoch after,
                           const RecordsCallback& callback) {
  const auto decoded = std::make_shared<std::vector<DecodedRecord>>();
  bool has_snapshot = false;
  for (Bytes& record : records) {
    if (const std::optional<Epoch> epoch = PeekSnapshotEpoch(record)) {
      if (*epoch <= after) continue;
      decoded->clear();
      has_snapshot = true;
    }
    decoded->push_back({.bytes = std::move(record)});
  }
  const auto decode = [decoded] {
    for (DecodedRecord& record : *decoded) {
      record.delta = DecodeDelta(record.bytes);
      if (record.delta && record.delta->IsSnapshot()) {
        LOCALEMIX_CHECK(record.map.emplace().ApplyDelta(*record.delta));
      }
    }
  };
  TaskRunner& runner = has_snapshot ? task_runner_ : GetInlineTaskRunner();
  runner.RunTask(decode, [decoded, callback](Duration /*elapsed*/) { callback(*decoded); });
}

void MapLog::CompareWithStore(const std::vector<DecodedRecord>& records) {
  LocaleMap stored_map;
  for (const DecodedRecord& record : records) {
    if (record.map) {
      stored_map = *record.map;
    } else if (!record.delta || !stored_map.ApplyDelta(*record.delta)) {
      break;
    }
  }
  if (!HaveDiverged(stored_map, replica_.GetMap())) return;
  replica_.AddConflictingMap(replica_.GetMap());
  replica_.ClearMap();
}

void MapLog::ObserveBranch(const MapBranch& branch) {
  ObserveOrphanedBranches({branch});
  if (branch.last_epoch <= GetLostBranchEpoch() ||
      !replica_.GetMap().GetHistory().HasLostBranch(branch))
    return;
  lost_branch_ = branch;
  RequestRead();
}

void MapLog::ResolveConflicts(const MapHistory& history) {
  replica_.ResolveConflicts(history);
  if (lost_branch_ && history.SupersedesBranch(*lost_branch_)) lost_branch_.reset();
}

void MapLog::HandleContents(const StoreContents& contents,
                            const std::vector<DecodedRecord>& records, Epoch minimum_epoch) {
  ResolveConflicts(replica_.GetMap().GetHistory());
  for (const DecodedRecord& record : records) {
    if (record.map) ResolveConflicts(record.map->GetHistory());
  }
  // An empty store has no history to verify, and takes the initial map as usual.
  const bool is_rolled_back = contents.epoch < minimum_epoch || NeedsRestore() ||
                              (contents.is_unverified && contents.epoch != kNoEpoch);
  if (is_rolled_back && started_read_ <= last_read_before_append_) return;  // It is repaired.

  const Epoch epoch = replica_.GetMap().GetEpoch();
  // A read that overlaps an append may return the previous head.
  const bool has_new_head = contents.head_digest != head_digest_ &&
                            (started_read_ > last_read_before_append_ || contents.epoch > epoch);
  if (has_new_head) {
    // The next read compares the whole store. Until then, it refuses this process's writes.
    if (contents.epoch == epoch && !std::exchange(has_mismatch_, true)) return;
    head_digest_ = contents.head_digest;
  }

  const bool has_changed =
      has_new_head || contents.epoch != read_epoch_ || contents.heartbeat_count != heartbeat_count_;
  if (has_changed) write_error_.clear();
  if (has_changed || completed_read_ == 0) progress_time_ = now_;
  if (has_changed || !first_idle_read_time_) first_idle_read_time_ = now_;
  last_idle_read_time_ = read_timer_.start_time;
  read_epoch_ = contents.epoch;
  heartbeat_count_ = contents.heartbeat_count;

  const bool was_rolled_back = std::exchange(is_rolled_back_, is_rolled_back);
  if (is_rolled_back_ && proposal_ && (!was_rolled_back || has_changed)) FinishProposal(false);
  // The records of a rolled-back store may still be the newest copy that a backup can save.
  for (const DecodedRecord& record : records) {
    if (!record.delta) {
      record_error_ = record.delta.error();
      return;
    }
    if (!ApplyRecord(*record.delta, record.bytes, record.map)) return;
  }
  has_mismatch_ = false;
  if (is_rolled_back_) return;
  if (was_rolled_back && proposal_) FinishProposal(false);  // The store is already repaired.
  record_error_.clear();
  compared_head_ = {};
  completed_read_ = started_read_;
}

bool MapLog::ApplyRecord(const MapDelta& delta, ByteView encoded_delta,
                         const std::optional<LocaleMap>& snapshot_map) {
  if (delta.epoch <= replica_.GetMap().GetEpoch()) return true;
  const bool is_own = proposal_ && proposal_->delta.proposal_id == delta.proposal_id;
  if (snapshot_map) {
    replica_.ReplaceMap(*snapshot_map);
    compaction_.reset();
  } else if (!replica_.ApplyDelta(delta, encoded_delta)) {
    // The next read compares the whole store, and keeps the local map if it conflicts.
    if (!std::exchange(has_mismatch_, true)) return false;
    record_error_ = fmt::format("the record of epoch {} is not based on the map of epoch {}",
                                ToInteger(delta.epoch), ToInteger(replica_.GetMap().GetEpoch()));
    replica_.ClearMap();  // The next read starts from the store's snapshot.
    completed_read_ = 0;
    return false;
  }
  ObserveEpoch(delta.epoch);
  is_last_record_own_ = is_own;
  ++uncompacted_write_count_;
  if (!delta.IsSnapshot()) uncompacted_size_ += encoded_delta.size();

  apply_handler_(delta, encoded_delta, is_own);
  if (proposal_ && delta.epoch > proposal_->expected_epoch) FinishProposal(is_own);
  return true;
}

void MapLog::ApplyFetchedSnapshot(ByteView encoded_snapshot) {
  if (!PeekSnapshotEpoch(encoded_snapshot)) return;
  const auto apply_records = [this](const std::vector<DecodedRecord>& records) {
    const LocaleMap& map = replica_.GetMap();
    for (const DecodedRecord& record : records) {
      if (!record.map) return;
      if (HaveDiverged(*record.map, map)) {
        replica_.AddConflictingMap(*record.map);
        ObserveEpoch(record.map->GetEpoch());
        RequestRead();
      } else if (is_rolled_back_ && !proposal_) {
        ApplyRecord(*record.delta, record.bytes, record.map);
      }
    }
  };
  DecodeRecords({Bytes(encoded_snapshot.begin(), encoded_snapshot.end())}, kNoEpoch, apply_records);
}

void MapLog::ProposeRestore(MapChange contents, ProposalCallback callback) {
  const MapHistory restored = contents.history.value_or(MapHistory{});
  MapHistory local = replica_.GetMap().GetHistory();
  MapBranches foreign_branches = orphaned_branches_;
  for (const auto& [epoch, map] : GetConflictingMaps()) {
    const MapHistory conflicting = map.GetHistory();
    MergeBranches(foreign_branches, conflicting.branches);
    MergeBranches(foreign_branches, conflicting.discarded_branches);
    // The operator rejects the local map, so a later restore of it must apply its members.
    if (restored.IncludesHistory(conflicting))
      MergeBranches(foreign_branches, std::exchange(local.branches, {}));
  }
  contents.history = local.BeginBranch(random_(), restored);
  contents.history->DiscardBranches(foreign_branches);
  ProposeIncarnation(std::move(contents), std::move(callback));
}

void MapLog::ProposeRepair(NodeId leader) {
  MapChange contents = replica_.GetMap().MakeSnapshot().change;
  contents.leader = leader;
  contents.history = replica_.GetMap().GetHistory().BeginBranch(random_(), {});
  ProposeIncarnation(std::move(contents), nullptr);
}

void MapLog::ProposeIncarnation(MapChange contents, ProposalCallback callback) {
  const Epoch highest_epoch = std::max(highest_epoch_, contents.history->GetHighestEpoch());
  StartProposal(
      {.epoch = StartIncarnation(highest_epoch, random_()), .change = std::move(contents)},
      std::move(callback));
}

void MapLog::ProposeDelta(MapDelta delta, ProposalCallback callback) {
  // Only the process that began a branch extends it.
  if (delta.IsSnapshot() || !is_last_record_own_)
    delta.change.history = replica_.GetMap().GetHistory().BeginBranch(random_(), {});
  StartProposal(std::move(delta), std::move(callback));
}

void MapLog::StartProposal(MapDelta delta, ProposalCallback callback) {
  LOCALEMIX_CHECK(!proposal_);
  delta.proposal_id = random_() | 1;  // A compacted record has the ID 0.
  proposal_ = std::make_shared<Proposal>(
      Proposal{.delta = std::move(delta),
               .expected_epoch = is_rolled_back_ ? read_epoch_ : replica_.GetMap().GetEpoch(),
               .callback = std::move(callback)});
  const auto prepare = [proposal = proposal_] {
    proposal->encoded_delta = EncodeDelta(proposal->delta);
    proposal->record_digest = HashBytes(proposal->encoded_delta);
    if (proposal->delta.IsSnapshot())
      LOCALEMIX_CHECK(proposal->map.emplace().ApplyDelta(proposal->delta));
  };
  TaskRunner& runner = proposal_->delta.IsSnapshot() ? task_runner_ : GetInlineTaskRunner();
  runner.RunTask(prepare,
                 [proposal = proposal_](Duration /*elapsed*/) { proposal->is_prepared = true; });
}

void MapLog::StartAppend() {
  const auto handle_result = [this, id = proposal_->delta.proposal_id](const Result<bool>& result) {
    FinishOperation(append_timer_, result);
    if (!proposal_ || proposal_->delta.proposal_id != id) return;  // A read was faster.
    if (proposal_->append_error.empty()) proposal_->first_error_time = now_;
    proposal_->last_error_time = now_;
    proposal_->append_error = result ? "" : result.error();
    if (!result) return;
    if (*result) {
      is_rolled_back_ = false;
      last_read_before_append_ = started_read_;
      head_digest_ = proposal_->record_digest;
      ApplyRecord(proposal_->delta, proposal_->encoded_delta, proposal_->map);
    } else {
      RequestRead();  // The conflicting record may be an earlier attempt of this proposal.
    }
  };
  store_.AppendRecord(proposal_->expected_epoch, proposal_->delta.epoch, proposal_->encoded_delta,
                      head_digest_, handle_result);
}

void MapLog::FinishProposal(bool is_committed) {
  const ProposalCallback callback = std::move(proposal_->callback);
  proposal_.reset();
  if (callback) callback(is_committed);
}

void MapLog::StartHeartbeat() {
  store_.WriteHeartbeat(replica_.GetMap().GetEpoch(), head_digest_,
                        [this](const Result<bool>& result) {
                          if (!FinishOperation(heartbeat_timer_, result)) return;
                          ++uncompacted_write_count_;
                          if (!*result) RequestRead();
                        });
}

bool MapLog::RefusesWrites() const {
  return !write_error_.empty() && success_time_ - first_write_error_time_ > kQuorumTimeout;
}

// Heartbeats are small, so they may succeed while a large append cannot.
bool MapLog::FailsAppends() const {
  return proposal_ && !proposal_->append_error.empty() &&
         std::min(proposal_->last_error_time, success_time_) - proposal_->first_error_time >
             kQuorumTimeout;
}

bool MapLog::NeedsCompaction() const {
  if (has_mismatch_) return false;
  if (RefusesWrites()) return true;  // It may free the space that the store lacks.
  // It would delete the chunks that the snapshot's append has written so far.
  if (proposal_ && proposal_->delta.IsSnapshot()) return false;
  return uncompacted_write_count_ >= kCompactionWriteCount || uncompacted_size_ >= kCompactionSize;
}

void MapLog::StartCompaction() {
  const auto handle_result = [this](const Result<bool>& result) {
    if (!FinishOperation(compaction_timer_, result)) return;
    compaction_.reset();
    uncompacted_write_count_ = 0;
    uncompacted_size_ = 0;
  };
  if (!compaction_) {
    compaction_ =
        std::make_shared<Compaction>(Compaction{replica_.GetMap().GetEpoch(), head_digest_});
  }
  task_runner_.RunTask(
      [compaction = compaction_, map = replica_.GetMap()] {
        if (compaction->snapshot.empty()) compaction->snapshot = EncodeDelta(map.MakeSnapshot());
      },
      [this, compaction = compaction_, handle_result](Duration /*elapsed*/) {
        store_.CompactRecords(compaction->epoch, compaction->snapshot, compaction->head_digest,
                              handle_result);
      });
}

StoreFault MapLog::GetStoreFault() const {
  if (now_ - success_time_ > kQuorumTimeout || success_time_ == kDistantPast)
    return StoreFault::kNoQuorum;
  if (is_rolled_back_) return StoreFault::kLostData;
  if (!record_error_.empty()) return StoreFault::kCorrupt;
  return RefusesWrites() || FailsAppends() ? StoreFault::kReadOnly : StoreFault::kNone;
}

std::string MapLog::GetStoreError() const {
  switch (GetStoreFault()) {
    case StoreFault::kNoQuorum:
      return "the map store has no quorum or is unreachable: " + operation_error_;
    case StoreFault::kReadOnly:
      return "the map store refuses writes: " +
             (RefusesWrites() ? write_error_ : proposal_->append_error);
    case StoreFault::kLostData:
      if (!GetConflictingMaps().empty()) {
        const LocaleMap& conflicting_map = GetConflictingMaps().rbegin()->second;
        std::string error = fmt::format(
            "the map store has lost data. A server has a conflicting map of epoch {}, and this one "
            "has epoch {}: save both, and restore one",
            ToInteger(conflicting_map.GetEpoch()), ToInteger(replica_.GetMap().GetEpoch()));
        if (lost_branch_ && !conflicting_map.GetHistory().IncludesBranch(*lost_branch_)) {
          error += fmt::format(
              ". A mixer applied epoch {} of a history that both lack, and that an existing backup "
              "may have",
              ToInteger(lost_branch_->last_epoch));
        }
        return error;
      }
      if (lost_branch_) {
        return fmt::format(
            "the map store has lost data. A mixer applied epoch {} of a history that this map of "
            "epoch {} lacks: restore a backup",
            ToInteger(lost_branch_->last_epoch), ToInteger(replica_.GetMap().GetEpoch()));
      }
      if (read_epoch_ >= highest_epoch_) {
        return fmt::format(
            "the map store was recovered from too few disks, and may lack the epochs after {}: "
            "start every member, or restore a backup",
            ToInteger(read_epoch_));
      }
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
