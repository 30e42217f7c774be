#pragma once

#include <absl/container/inlined_vector.h>

#include <deque>
#include <optional>
#include <vector>

#include "base/rate_limiter.h"
#include "peer/packet_pacer.h"
#include "peer/peer_records.h"

namespace localemix {

// The sending end of one reliable channel: a window with selective retransmission. Messages that
// wait share segments.
class ReliableSender {
 public:
  explicit ReliableSender(PeerChannel channel) : channel_(channel) {}

  // `message_number` increases from call to call.
  void QueueMessage(uint64_t message_number, ByteView message);
  void ReceiveAcknowledgement(const AcknowledgementRecord& acknowledgement);
  // Makes every unacknowledged segment due, because the path that it took has probably failed.
  void ExpireTransmissions();
  // Calls `send` for the segments that are due, and returns when more will be. `round_trip`
  // includes margins for jitter and pacing. After a burst, a segment that is not full leaves only
  // once in each `pacing_interval`.
  TimePoint SendSegments(TimePoint now, Duration round_trip,
                         std::optional<Duration> pacing_interval, StreamRecordSender send);

  // True if every message with a number below `message_number` has been delivered.
  bool IsAcknowledgedBelow(uint64_t message_number) const {
    return IsIdle() || segments_.front().message_number >= message_number;
  }
  bool IsIdle() const { return segments_.empty(); }
  size_t GetUnsentSegmentCount() const {
    return segments_.size() - (next_new_sequence_ - first_sequence_);
  }

 private:
  struct Segment {
    uint64_t message_number = 0;            // Of the first message in `data`.
    absl::InlinedVector<uint8_t, 48> data;  // Most subscriptions and logins fit inline.
    bool is_acknowledged = false;
    int transmission_count = 0;
    uint64_t transmission_number = 0;  // Of the latest transmission, counted over all segments.
    uint64_t first_transmission_number = 0;
    TimePoint send_time{};
  };
  struct Transmission {
    uint64_t number = 0;
    TimePoint send_time{};
  };

  // Returns null unless the segment has been sent and is unacknowledged.
  Segment* FindSegmentInFlight(uint64_t sequence);
  void AcknowledgeSegment(uint64_t sequence, bool confirms_loss);
  // Whether a later transmission than the oldest one in flight has arrived.
  bool IsOvertaken() const;
  TimePoint GetRetransmissionTime(Duration round_trip) const;
  bool CanSendNewSegment() const;
  // Returns the result of `send`.
  std::optional<TimePoint> TransmitSegment(TimePoint now, uint64_t sequence,
                                           StreamRecordSender send);
  void PopAcknowledgedTransmissions();

  PeerChannel channel_;
  std::deque<Segment> segments_;  // From the oldest unacknowledged one.
  uint64_t first_sequence_ = 0;   // Of `segments_.front()`.
  uint64_t next_new_sequence_ = 0;
  std::deque<uint64_t> in_flight_;  // In order of transmission. The first is unacknowledged.
  uint64_t transmission_count_ = 0;
  uint64_t newest_acknowledged_transmission_ = 0;
  PacketPacer pacer_;
  std::vector<Transmission> repairs_;  // Acknowledged with `confirms_loss` since SendSegments.
  TimePoint sampled_send_time_ = kDistantPast;  // Of a segment acknowledged since then, sent once.
  std::optional<Duration> lowest_round_trip_;
  // For retransmissions without evidence of loss. A backlogged peer lets every segment time out.
  RateLimiter timeout_limiter_{250ms, 32};
};

}  // namespace localemix
