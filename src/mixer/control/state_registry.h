#pragma once

#include <deque>
#include <vector>

#include "mixer/control/attachment_registry.h"
#include "mixer/control/home_network.h"
#include "mixer/control/registration_table.h"
#include "mixer/control/state_table.h"

namespace localemix {

// Exchanges StateRecords with the other mixers, and corrects attachments by them.
//
// Each update goes to all mixers at once. So it outlasts this mixer, and applies from the first
// packet of a later attachment. Positions change all the time, so they go only to the player's
// homes, and a new attachment gets them from there (HomeLookups).
class StateRegistry {
 public:
  StateRegistry(const MixerClock& clock, const MixerView& view, PeerNetwork& network,
                HomeNetwork& homes, const RegistrationTable& registrations,
                AttachmentRegistry& attachments, RecordStore& store);

  // Call directly after PostAttachment.
  void CheckAttachment(AttachmentRecord& attachment);
  // Sends the player's records to `mixer_id`. Returns whether one of them has a recent position.
  bool SendRecords(NodeId mixer_id, PlayerId player_id);
  void AddReport(const StateReport& report);
  // Call when a session with the mixer `peer` starts. Fetches the updates that this mixer missed.
  void AddPeer(NodeId peer);
  TimePoint Poll();
  // For an update that the backend has sent to every mixer.
  Result<> ApplyDirectUpdate(ByteView signed_update);

 private:
  struct Message {
    std::vector<StateRecord> records;  // On the sender's clock.
    // Those that the sender has just applied. They correct attachments only after a delay.
    std::vector<StateRecord> new_updates;
    // Requests the updates that differ from these.
    std::optional<std::vector<StateTable::ShardDigest>> digests;
    bool ends_updates = false;  // The last message of the answer to `digests`.
    LOCALEMIX_FIELDS(records, new_updates, digests, ends_updates)
  };
  struct DeferredRecord {
    TimePoint due_time{};
    StateRecord record;
    bool is_passive = false;  // As in StateReport.
  };

  // Passes the due records of `queue` to `function`. Returns when the next is due.
  template <typename Function>
  TimePoint ConsumeDueRecords(std::deque<DeferredRecord>& queue, const Function& function) const;
  void BroadcastBatch();
  void CorrectAttachments(const StateRecord& record);
  void ScheduleCorrection(const StateRecord& record);
  void SendToHomes(const StateRecord& record);
  // On a home. The report may have crossed the answer to a lookup.
  void ForwardReport(const StateRecord& record);
  void ReceiveHomeMessage(NodeId sender, HomeMessage& message);
  // Converts `record` to the local clock. Returns false if it is invalid.
  bool MergePeerRecord(StateRecord& record);
  void ReceiveMessage(NodeId sender, ByteView bytes);
  void SendUpdates(NodeId peer, std::span<const StateTable::ShardDigest> digests);
  void SendMessage(NodeId peer, const Message& message);

  const MixerClock& clock_;
  const MixerView& view_;
  PeerNetwork& network_;
  HomeNetwork& homes_;
  const RegistrationTable& registrations_;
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
