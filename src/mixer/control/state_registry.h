#pragma once

#include <deque>
#include <vector>

#include "mixer/control/attachment_registry.h"
#include "mixer/control/state_table.h"
#include "peer/peer_network.h"

namespace localemix {

// Exchanges StateRecords with the other mixers, and corrects attachments by them.
//
// A mixer asks all others for their records of each player that attaches. It also sends them each
// update at once, which so outlasts this mixer, and applies from the first packet of a later
// attachment.
class StateRegistry {
 public:
  StateRegistry(const MixerClock& clock, const MixerView& view, PeerNetwork& network,
                AttachmentRegistry& attachments, RecordStore& store);

  // Call directly after PostAttachment.
  void CheckAttachment(AttachmentRecord& attachment);
  void AddReport(const StateReport& report);
  // Call when a session with the mixer `peer` starts. Fetches the updates that this mixer missed.
  void AddPeer(NodeId peer);
  TimePoint Poll();

 private:
  struct Message {
    std::vector<PlayerId> queries;
    std::vector<StateRecord> records;  // On the sender's clock.
    // Those that the sender has just applied. They correct attachments only after a delay.
    std::vector<StateRecord> new_updates;
    // Requests the updates that differ from these.
    std::optional<std::vector<StateTable::ShardDigest>> digests;
    bool ends_updates = false;  // The last message of the answer to `digests`.
    LOCALEMIX_FIELDS(queries, records, new_updates, digests, ends_updates)
  };
  struct DeferredRecord {
    TimePoint due_time{};
    StateRecord record;
  };

  // Passes the due records of `queue` to `function`. Returns when the next is due.
  template <typename Function>
  TimePoint ConsumeDueRecords(std::deque<DeferredRecord>& queue, const Function& function) const;
  void BroadcastBatch();
  void CorrectAttachments(const StateRecord& record);
  void ScheduleCorrection(const StateRecord& record);
  // Converts `record` to the local clock. Returns false if it is invalid.
  bool MergePeerRecord(StateRecord& record);
  void ReceiveMessage(NodeId sender, ByteView bytes);
  void SendUpdates(NodeId peer, std::span<const StateTable::ShardDigest> digests);
  void SendMessage(NodeId peer, const Message& message);

  const MixerClock& clock_;
  const MixerView& view_;
  PeerNetwork& network_;
  AttachmentRegistry& attachments_;
  StateTable table_;
  bool has_loaded_updates_ = false;
  Message batch_;  // For all other mixers.
  TimePoint send_time_ = kDistantFuture;
  TimePoint next_update_time_ = kDistantPast;  // Limits the rate of batches with updates.
  std::deque<DeferredRecord> deferred_corrections_;
  std::deque<DeferredRecord> deferred_reports_;
  // One peer is asked at a time, so that the next sends only what is still missing.
  std::deque<NodeId> unasked_peers_;
  TimePoint request_time_ = kDistantPast;
};

}  // namespace localemix
