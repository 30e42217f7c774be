#pragma once

#include <deque>
#include <span>
#include <vector>

#include "base/expiring_map.h"
#include "mixer/control/attachment_registry.h"
#include "peer/peer_network.h"

namespace localemix {

// Keeps each token's newest StateRecord until its ticket expires, and corrects attachments by it.
//
// A mixer asks all others for their records of each player that attaches. It also sends them each
// update, which so outlasts this mixer, and applies from the first packet of a later attachment.
class StateRegistry {
 public:
  StateRegistry(const MixerClock& clock, const MixerView& view, PeerNetwork& network,
                AttachmentRegistry& attachments);

  // Call directly after PostAttachment.
  void CheckAttachment(AttachmentRecord& attachment);
  void AddReport(const StateReport& report);
  // Call when a session with the mixer `peer` starts. After a restart, this fetches the updates.
  void AddPeer(NodeId peer);
  TimePoint Poll();

 private:
  struct Message {
    std::vector<PlayerId> queries;
    std::vector<StateRecord> records;  // On the sender's clock.
    bool requests_updates = false;
    LOCALEMIX_FIELDS(queries, records, requests_updates)
  };
  struct PlayerRecords {
    std::vector<StateRecord> records;  // One for each token.
    UnixTime expires_at{};             // The latest of `records`.
  };
  struct PendingUpdate {
    TimePoint send_time{};
    StateRecord record;
  };

  std::span<const StateRecord> FindRecords(PlayerId player_id) const;
  void StoreRecord(const StateRecord& record);
  void CorrectAttachments(const StateRecord& record);
  void ReceiveMessage(NodeId sender, ByteView bytes);
  void SendUpdates(NodeId peer);
  void SendMessage(NodeId peer, const Message& message);

  const MixerClock& clock_;
  const MixerView& view_;
  PeerNetwork& network_;
  AttachmentRegistry& attachments_;
  ExpiringMap<PlayerId, PlayerRecords> records_;
  std::vector<PlayerId> queries_;
  std::deque<PendingUpdate> pending_updates_;
  TimePoint send_time_ = kDistantFuture;
  int update_request_count_ = 0;
};

}  // namespace localemix
