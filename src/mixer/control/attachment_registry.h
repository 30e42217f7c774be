#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>

#include "mixer/control/core_policy.h"
#include "mixer/control/event_outbox.h"

namespace localemix {

// Knows the core of each attachment, routes commands to it, and activates the cores that have one.
class AttachmentRegistry {
 public:
  using PlayerRecords = absl::InlinedVector<AttachmentRecord*, 2>;

  AttachmentRegistry(const MixerClock& clock, const MixerView& view, CoreExchange& exchange,
                     EventOutbox& events, std::unique_ptr<CorePolicy> policy)
      : clock_(clock),
        view_(view),
        exchange_(exchange),
        events_(events),
        policy_(std::move(policy)),
        cores_(exchange.GetCoreCount()) {}

  // Sets the index and the core of `record`, whose connection ID is new. Call PostAttachment before
  // any SendCommand.
  AttachmentRecord& InsertRecord(const AttachmentRecord& record);
  void PostAttachment(const AttachmentRecord& record, std::unique_ptr<Attachment> attachment);
  void EraseRecord(AttachmentRecord& record);
  void UpdateRecord(AttachmentRecord& record, const PlayerUpdate& update);

  AttachmentRecord& GetRecord(ConnectionId connection_id) {
    return by_connection_.at(connection_id);
  }
  AttachmentRecord* FindRecord(ConnectionId connection_id);
  PlayerRecords FindPlayerRecords(PlayerId player_id) const;
  std::span<AttachmentRecord* const> GetRecords() const { return records_; }

  void SendCommand(AttachmentRecord& record, AttachmentCommand::Body body);
  // Ignores an unknown `connection_id`.
  void SendCommand(ConnectionId connection_id, AttachmentCommand::Body body);

  // Starts the migrations of the policy, and deactivates empty cores. Call about every 100 ms.
  void BalanceCores(std::span<const double> utilizations);
  void FinishMigration(AttachmentRecord& record);
  // `frame` is from another mixer, and starts a talk spurt.
  void ObserveSpurt(PlayerId speaker_id, const CoreRegion& region) {
    if (!by_player_.contains(speaker_id)) policy_->ObserveRemoteSpeaker(speaker_id, region);
  }

 private:
  struct Core {
    size_t attachment_count = 0;  // A migrating one counts on both cores.
    TimePoint removal_time{};     // Of the last attachment that has left.
  };

  void AddToCore(CoreIndex core);
  void RemoveFromCore(CoreIndex core);

  const MixerClock& clock_;
  const MixerView& view_;
  CoreExchange& exchange_;
  EventOutbox& events_;
  std::unique_ptr<CorePolicy> policy_;
  std::vector<Core> cores_;
  absl::node_hash_map<ConnectionId, AttachmentRecord> by_connection_;
  absl::flat_hash_map<PlayerId, PlayerRecords> by_player_;
  std::vector<AttachmentRecord*> records_;
  std::vector<size_t> positions_;  // In `records_`, by AttachmentRecord::index.
  std::vector<PlayerIndex> free_indexes_;
};

}  // namespace localemix
