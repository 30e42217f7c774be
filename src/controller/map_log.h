#pragma once

#include <map>

#include "controller/map_store.h"
#include "map/map_replica.h"

namespace localemix {

// Keeps a controller's replica in step with the store, and commits its proposals. Nothing reaches
// the replica before the store has committed it.
class MapLog {
 public:
  // Called after each delta is applied. `is_own` is true if this process proposed it.
  using ApplyHandler = std::function<void(const MapDelta&, ByteView encoded_delta, bool is_own)>;
  // `is_committed` is false if another record took the epoch, or a snapshot hides which one did.
  using ProposalCallback = std::function<void(bool is_committed)>;

  MapLog(MapStore& store, MapReplica& replica, TaskRunner& task_runner, uint64_t seed,
         ApplyHandler apply_handler);

  // Starts the operations that are due. Only the leader writes heartbeats and compacts.
  void Poll(TimePoint now, bool is_leader);

  // Each retries until the outcome is known, and requires !HasProposal().
  void ProposeDelta(MapDelta delta, ProposalCallback callback);
  // Starts an incarnation with `contents`, a change to the empty map. It discards the conflicting
  // maps and the orphaned branches that are known now, and no others.
  void ProposeRestore(MapChange contents, ProposalCallback callback);
  // Starts an incarnation with the local map, and discards nothing.
  void ProposeRepair(NodeId leader);
  bool HasProposal() const { return proposal_ != nullptr; }

  // Returns the number of a linearizable read that has not started yet.
  uint64_t RequestRead() { return requested_read_ = started_read_ + 1; }
  // True once the replica includes the result of that read, or of a later one.
  bool HasCompletedRead(uint64_t read_number) const { return completed_read_ >= read_number; }

  // `epoch` is known to have been committed.
  void ObserveEpoch(Epoch epoch) { highest_epoch_ = std::max(highest_epoch_, epoch); }
  Epoch GetHighestSeenEpoch() const { return highest_epoch_; }
  // A mixer once applied `branches`, and no longer holds their map.
  void ObserveOrphanedBranches(const MapBranches& branches) {
    if (!branches.empty()) MergeBranches(orphaned_branches_, branches);
  }
  Epoch GetStoreEpoch() const { return read_epoch_; }
  // While the store is rolled back, applies the snapshot of another server's map if that succeeds
  // the local one. If neither succeeds the other, it becomes a conflicting map.
  void ApplyFetchedSnapshot(ByteView encoded_snapshot);
  const std::multimap<Epoch, LocaleMap>& GetConflictingMaps() const {
    return replica_.GetConflictingMaps();
  }
  // A mixer once applied `branch`. If the local map has lost it, the store counts as rolled back.
  void ObserveBranch(const MapBranch& branch);
  // The last epoch of such a branch until a restore, and otherwise kNoEpoch.
  Epoch GetLostBranchEpoch() const { return lost_branch_ ? lost_branch_->last_epoch : kNoEpoch; }
  // True while a conflicting map or a lost branch awaits an operator's restore.
  bool NeedsRestore() const { return lost_branch_ || !GetConflictingMaps().empty(); }
  // True while it is unknown whether the local map conflicts with the store's.
  bool NeedsComparison() const { return has_mismatch_ || HasUnreadRollback(); }
  // True while the store is rolled back, and may hold a map that this process has not seen.
  bool HasUnreadRollback() const {
    return is_rolled_back_ && compared_head_ != MapVersion{read_epoch_, head_digest_};
  }
  // True while the store lacks an epoch that it once committed, or is unverified. Only a snapshot
  // repairs that, and only a restore while NeedsRestore().
  bool IsRolledBack() const { return is_rolled_back_; }
  bool IsSynchronized() const { return completed_read_ > 0 && !is_rolled_back_; }
  // Why the store cannot commit now, or an empty string.
  std::string GetStoreError() const;
  StoreFault GetStoreFault() const;

  // The time since a new epoch or heartbeat was last seen.
  Duration GetLeaderSilence() const { return now_ - progress_time_; }
  // The part of it that an unbroken series of successful reads has confirmed.
  Duration GetConfirmedLeaderSilence() const;
  uint64_t GetFailureCount() const { return failure_count_; }

 private:
  struct Proposal {
    MapDelta delta;
    Epoch expected_epoch{};
    ProposalCallback callback;
    bool is_prepared = false;  // Until then, a task may write the remaining members.
    Bytes encoded_delta;
    Digest record_digest = 0;
    std::optional<LocaleMap> map;  // The result of a snapshot.
    std::string append_error;      // Of the latest attempt.
    TimePoint first_error_time{};
    TimePoint last_error_time{};
  };

  // A record and, for a snapshot, the map that a task has built from it.
  struct DecodedRecord {
    Bytes bytes;
    Result<MapDelta> delta;
    std::optional<LocaleMap> map;
  };
  using RecordsCallback = std::function<void(const std::vector<DecodedRecord>&)>;

  struct Compaction {
    Epoch epoch{};
    Digest head_digest = 0;  // At `epoch`.
    Bytes snapshot;
  };

  // Allows one operation of a kind at a time.
  struct OperationTimer {
    bool is_running = false;
    TimePoint start_time = kDistantPast;

    bool TryStart(TimePoint now, Duration interval);
  };

  void StartRead();
  // Skips the records before the last snapshot, and uses a task if there is one.
  void DecodeRecords(std::vector<Bytes> records, Epoch after, const RecordsCallback& callback);
  // `records` are all of the store's. Clears the local map if it conflicts with theirs.
  void CompareWithStore(const std::vector<DecodedRecord>& records);
  void ResolveConflicts(const MapHistory& history);
  void HandleContents(const StoreContents& contents, const std::vector<DecodedRecord>& records,
                      Epoch minimum_epoch);
  // `snapshot_map` is the result of `delta` if that is a snapshot.
  bool ApplyRecord(const MapDelta& delta, ByteView encoded_delta,
                   const std::optional<LocaleMap>& snapshot_map);
  void ProposeIncarnation(MapChange contents, ProposalCallback callback);
  void StartProposal(MapDelta delta, ProposalCallback callback);
  void StartAppend();
  void FinishProposal(bool is_committed);
  void StartHeartbeat();
  bool RefusesWrites() const;
  bool FailsAppends() const;
  bool NeedsCompaction() const;
  void StartCompaction();
  template <typename T>
  bool FinishOperation(OperationTimer& timer, const Result<T>& result);

  MapStore& store_;
  MapReplica& replica_;
  TaskRunner& task_runner_;
  Random random_;
  ApplyHandler apply_handler_;
  TimePoint now_ = kDistantPast;
  OperationTimer read_timer_, append_timer_, heartbeat_timer_, compaction_timer_;
  std::shared_ptr<Proposal> proposal_;
  std::shared_ptr<Compaction> compaction_;  // Kept after a failure, so that its upload resumes.

  uint64_t requested_read_ = 0;
  uint64_t started_read_ = 0;
  uint64_t completed_read_ = 0;
  uint64_t last_read_before_append_ = 0;  // The last one that started before an append succeeded.
  Epoch highest_epoch_{};
  Epoch read_epoch_{};  // The store's epoch at the last read.
  // The store's epoch and head digest at the last CompareWithStore of this rollback.
  MapVersion compared_head_;
  bool is_rolled_back_ = false;
  std::optional<MapBranch> lost_branch_;
  MapBranches orphaned_branches_;
  Digest head_digest_ = 0;     // The store's, at the last read or append.
  bool has_mismatch_ = false;  // The store's head digest or next delta did not match the local map.
  bool is_last_record_own_ = false;

  uint64_t heartbeat_count_ = 0;
  TimePoint progress_time_ = kDistantPast;
  std::optional<TimePoint> first_idle_read_time_;
  TimePoint last_idle_read_time_{};

  TimePoint success_time_ = kDistantPast;
  std::string operation_error_ = "no response yet";
  std::string write_error_;  // Of the latest write, unless a later read has shown progress.
  TimePoint first_write_error_time_{};
  std::string record_error_;
  uint64_t failure_count_ = 0;
  size_t uncompacted_write_count_ = 0;
  size_t uncompacted_size_ = 0;
};

}  // namespace localemix
