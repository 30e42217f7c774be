#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <span>
#include <vector>

#include "protocol/media.h"
#include "routing/subscriber_table.h"
#include "routing/watermark.h"

namespace localemix {

// Logs the frames of this mixer's speakers, and lists them to each mixer that subscribes to their
// cell, at their publication or in the next kEvidenceTimeout. Not thread-safe.
class WatermarkSender {
 public:
  using SubscriberLookup = absl::FunctionRef<std::span<const NodeId>(const CellAddress&)>;
  using RecordOutput = absl::FunctionRef<void(NodeId, WatermarkRecord)>;

  // Logs `frame` and the recent frames before it that have not arrived. `capture` contains its
  // capture time, and `pause_length` is as in UplinkVoice. Accepts duplicates and any order. Frames
  // up to one with `is_joining` are never listed.
  void AddFrame(TimePoint now, const VoiceFrame& frame, TimeInterval capture, uint8_t pause_length,
                SubscriberLookup find_subscribers);
  // Speeds up AddFrame for a few `frames`.
  void PrefetchStreams(std::span<const VoiceFrame* const> frames) const;
  // Adds to `mixers` those that have been sent recent frames of the stream of `frame`.
  void AppendRecipients(const VoiceFrame& frame, std::vector<NodeId>& mixers) const;
  void AddUplinkGap(TimePoint now, const UplinkGap& gap);

  // Outputs one record for each of `mixers`, which are in ascending order, and forgets all others.
  // Those in `congested_mixers` get their runs later. Call directly after the subscription
  // changes up to `now` have been queued.
  void SendWatermarks(TimePoint now, std::span<const NodeId> mixers,
                      SubscriberLookup find_subscribers, RecordOutput output,
                      const NodeSet& congested_mixers = {});
  // Converts the times of a record from `source`, whose stamp the next record to it echoes.
  // `link_offset` is the peer link's estimate of the clock of `source` minus the local clock.
  Watermark ReceiveRecord(TimePoint arrival, NodeId source, WatermarkRecord record,
                          Duration link_offset);
  // The session with `mixer` has ended, so it may lack the runs that were listed to it.
  void RemoveRecipient(NodeId mixer);

 private:
  struct Entry {
    PublishedRun run;
    CellAddress cell;
    TimePoint log_time{};
    bool is_closed = false;
    bool is_joining = false;
    std::vector<NodeId> recipients;
    size_t listed_count = 0;     // The prefix of `recipients` to which `run` has been listed.
    size_t subscriber_hash = 0;  // Of the last argument of AddRecipients, which rarely changes.

    void AddRecipients(std::span<const NodeId> mixers);
  };
  struct Stream {
    Entry* newest_entry = nullptr;
    uint32_t last_sequence = 0;
    uint8_t last_spurt_index = 0;
    VerifiedPose last_pose;
    std::vector<NodeId> past_recipients;  // Of the entries before `newest_entry`.
  };
  struct Recipient {
    TimePoint start_time{};  // Since when the two mixers share a tile.
    ClockSync clock;
    bool is_ready = true;
    std::vector<PublishedRun> runs;  // For the next record.
  };

  Entry& AppendEntry(TimePoint now, const PublishedRun& run);
  // Logs the missing end of the previous talk spurt, `spurt_distance` sequences before `frame`.
  void AddSpurtEnd(TimePoint now, const Stream& stream, const VoiceFrame& frame,
                   TimeInterval capture, int spurt_distance);
  void RemoveExpiredEntries(TimePoint now);
  void ListEntry(Entry& entry);

  std::deque<Entry> entries_;  // Oldest first.
  absl::flat_hash_map<std::pair<PlayerId, StreamId>, Stream> streams_;
  absl::flat_hash_map<NodeId, Recipient> recipients_;
};

}  // namespace localemix
