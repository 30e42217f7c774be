#pragma once

#include <map>
#include <vector>

#include "map/map_replica.h"

namespace localemix {

// As many as fit into an EpochReply.
inline constexpr size_t kMaxStoredBranchCount = 48;

// A mixer's durable record of the highest epoch that it has seen, and of its map's last branches.
class EpochStore {
 public:
  virtual ~EpochStore() = default;

  // Starts to persist `epoch`, and returns without waiting for the disk.
  virtual void StoreEpoch(Epoch epoch) = 0;
  // The highest epoch that is on disk; 0 on an empty disk.
  virtual Epoch GetStoredEpoch() const = 0;
  // The same for at most kMaxStoredBranchCount branches, oldest first. The `last_epoch` of the last
  // one only rises. By default, none is kept.
  virtual void StoreBranches(const MapBranches& /*branches*/, Epoch /*change_epoch*/) {}
  virtual MapBranches GetStoredBranches() const { return {}; }
  // The epochs of the stored branches after this one hold only elections and placements.
  virtual Epoch GetStoredChangeEpoch() const { return Epoch{UINT64_MAX}; }
};

// Keeps a mixer's copy of the locale map current. It handles the kMap channel of `network`, and
// keeps that network's members and cited epoch in step with the map.
//
// The cited epoch is kNoEpoch until HasCaughtUp, and then the highest epoch seen. Nothing waits
// for the disk: every epoch on the wire is committed, so the linearizable read after a restart is
// at or above it. The stored epoch and branches only guard against a store that was rolled back.
class MapFollower {
 public:
  // `controllers` need only `id`, `role` and `peer_address`. `seed` differs at every start.
  MapFollower(std::vector<Member> controllers, PeerNetwork& network, EpochStore& store,
              uint64_t seed, TaskRunner& task_runner = GetInlineTaskRunner());
  MapFollower(const MapFollower&) = delete;

  // Call before PeerNetwork::Poll. Returns when it is next needed.
  TimePoint Poll(TimePoint now);

  // Marks mixers that are shutting down as draining in GetMembers, whatever the map says.
  void SetDepartingMixers(std::vector<NodeId> ids);

  // `handler` gets each signed update that the backend has sent to the cluster, and returns why it
  // is invalid. An obsolete or repeated update is valid.
  using UpdateHandler = std::function<Result<>(ByteView signed_update)>;
  void SetUpdateHandler(UpdateHandler handler) { update_handler_ = std::move(handler); }

  // The members that `network` has.
  std::span<const Member> GetMembers() const { return members_; }
  const LocaleMap& GetMap() const { return replica_.GetMap(); }
  // True from the first time that the map reached the epoch of a linearizable read.
  bool HasCaughtUp() const { return has_caught_up_; }
  // True while the map may be acted on: it has caught up, and no newer epoch was cited or stored.
  bool IsCurrent() const { return has_caught_up_ && GetMap().GetEpoch() >= GetHighestSeenEpoch(); }
  // True if IsCurrent, and every packet that cites an older epoch left before the last Poll began.
  // A decision is dated by its Poll, so it would otherwise precede those packets.
  bool IsCitable() const { return IsCurrent() && previous_cited_epoch_ == GetMap().GetEpoch(); }
  Epoch GetHighestSeenEpoch() const;
  // The leading controller, or kNoNode.
  NodeId GetLeader() const { return GetMap().GetLeader(); }
  // The leader's wall clock at `time`, plus the delay of the last answered TimeRequest. Nullopt
  // before the first answer.
  std::optional<UnixTime> ToLeaderTime(TimePoint time) const;

 private:
  struct PendingDelta {
    MapDelta delta;
    Bytes encoded_delta;
  };

  void HandleMessage(TimePoint arrival, NodeId sender, const EpochRequest& request);
  void HandleMessage(TimePoint arrival, NodeId sender, const EpochReply& reply);
  void HandleMessage(TimePoint arrival, NodeId sender, const FetchRequest& request);
  void HandleMessage(TimePoint arrival, NodeId sender, const FetchReply& reply);
  void HandleMessage(TimePoint arrival, NodeId sender, const DeltaPush& push);
  void HandleMessage(TimePoint /*arrival*/, NodeId /*sender*/, const KickReport& /*report*/) {}
  void HandleMessage(TimePoint arrival, NodeId sender, const MessagePart& part);
  void HandleMessage(TimePoint /*arrival*/, NodeId /*sender*/, const TimeRequest& /*request*/) {}
  void HandleMessage(TimePoint arrival, NodeId sender, const TimeReply& reply);
  void HandleMessage(TimePoint /*arrival*/, NodeId /*sender*/, const ConflictReport& /*report*/) {}
  void HandleMessage(TimePoint /*arrival*/, NodeId sender, const ConflictRequest& request) {
    replica_.AnswerConflictRequest(sender, request);
  }
  void HandleMessage(TimePoint /*arrival*/, NodeId /*sender*/, const LostBranchReport& /*report*/) {
  }
  void HandleMessage(TimePoint arrival, NodeId sender, const UpdatePush& push);
  void HandleMessage(TimePoint /*arrival*/, NodeId /*sender*/, const UpdateReply& /*reply*/) {}
  void QueueDelta(ByteView encoded_delta);
  void ApplyPendingDeltas();
  void UpdateMembers();
  void UpdateStoredBranches();
  bool SupersedesStoredBranches(const MapHistory& history) const;
  // True if neither the map nor a conflicting one has the changes of `stored_branches_`.
  bool AreStoredBranchesOrphaned() const;
  // Returns when it is next needed.
  TimePoint ReportLostBranch(TimePoint now);
  void SendToControllers(ByteView message);
  void RequestEpochs(TimePoint now);

  const std::vector<Member> configured_controllers_;
  PeerNetwork& network_;
  EpochStore& store_;
  Random random_;
  const uint64_t session_id_;
  MapReplica replica_;
  std::vector<Member> members_;  // The map's members, and the configured controllers.
  std::vector<NodeId> departing_mixers_;
  Digest members_digest_ = 0;
  std::map<Epoch, PendingDelta> pending_deltas_;
  Epoch snapshot_epoch_{};        // Of the newest snapshot that `replica_` has been given.
  Epoch applied_epoch_{};         // Of the map at the last Poll.
  Epoch highest_epoch_;           // In a kMap message or on disk.
  Epoch cited_epoch_{};           // By packets since the last Poll.
  Epoch previous_cited_epoch_{};  // The same for the Poll before that.
  Epoch stored_epoch_;            // Passed to `store_`, or read from it.
  MapBranches stored_branches_;   // Likewise. They stay until a map supersedes the last one.
  Epoch stored_change_epoch_;     // Likewise.
  Epoch change_epoch_{};          // The same for the map.
  std::optional<TimePoint> next_loss_report_time_;  // Set while the map has lost that branch.
  std::optional<Epoch> catch_up_epoch_;
  bool has_caught_up_ = false;
  bool needs_snapshot_ = false;
  std::optional<TimePoint> stalled_since_;  // Not current, and with no new epoch applied.
  TimePoint next_request_time_ = kDistantPast;
  NodeId fetch_source_ = kNoNode;
  TimePoint fetch_time_ = kDistantPast;
  std::optional<TimeReply> time_reply_;
  UpdateHandler update_handler_;
};

}  // namespace localemix
