#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <span>
#include <vector>

#include "protocol/media.h"

namespace localemix {

// The talk spurts that this mixer has published lately.
//
// Each frame states its index in its spurt, so a subscriber detects every loss that a later frame
// of the spurt follows. For the other losses it gets a spurt record: the header of the spurt's last
// frame, and of one frame in each second before. Records are sent reliably, also to mixers that
// subscribe later, so they reveal a loss whichever link, gateway or late subscription caused it.
class SpurtLog {
 public:
  using SubscriberLookup = absl::FunctionRef<std::span<const NodeId>(const VerifiedPose&)>;
  using RecordSender = absl::FunctionRef<void(NodeId, const VoiceFrame&)>;

  // `frame` has just been forwarded to `subscribers`.
  void AddFrame(TimePoint now, const VoiceFrame& frame, std::span<const NodeId> subscribers);
  // Speeds up a following AddFrame.
  void PrefetchSpeaker(PlayerId speaker_id) const;
  // The speaker has sent the spurt that ends with `record` to another mixer.
  void AddRecord(const VoiceFrame& record);
  // `mixer` has a new session, and so may lack the records that were sent to it.
  void RemoveRecipient(NodeId mixer);

  // Sends each record that is due to the subscribers that lack it. Returns when to poll again.
  TimePoint Poll(TimePoint now, SubscriberLookup find_subscribers, RecordSender send_record);

 private:
  struct Entry {
    VoiceFrame record;
    uint32_t first_sequence = 0;
    TimePoint due_time{};
    std::vector<NodeId> recipients;
    size_t sent_count = 0;       // The prefix of `recipients` that has the record.
    size_t last_added_hash = 0;  // Most frames have the subscribers of their predecessor.

    void AddRecipients(std::span<const NodeId> mixers);
  };

  std::deque<Entry> entries_;                           // Oldest first.
  absl::flat_hash_map<PlayerId, Entry*> open_entries_;  // Those that a further frame may extend.
  TimePoint poll_time_ = kDistantPast;
};

}  // namespace localemix
