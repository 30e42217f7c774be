#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace localemix {

// The sending rate of one path, in packets per second. It halves in each round that shows
// congestion, and otherwise grows. Voice spends it first, and is never dropped: at a low rate it
// only waits for a packet to fill. Segments, retransmissions included, get the remaining bytes.
class CongestionController {
 public:
  // What one packet of the peer says about the path.
  struct Feedback {
    Duration round_trip{};
    Duration read_delay{};     // The wait of packets in the peer's socket.
    uint8_t loss_percent = 0;  // Of the packets recently sent to the peer.
  };

  static constexpr float kMinRate = 25;
  static constexpr float kMaxRate = 8000;

  void AddFeedback(TimePoint arrival, const Feedback& feedback);

  // Call for each packet. `voice_size` is the size of its voice records.
  void CountPacket(size_t voice_size) {
    ++round_.packet_count;
    round_.voice_size += voice_size;
  }
  // From then on, a packet that is not full may leave.
  TimePoint GetFlushTime() const { return flush_time_; }
  void CountFlush(TimePoint now);
  // From then on, a segment of this server may be queued.
  TimePoint GetSegmentTime() const { return segment_time_; }
  void CountSegment(TimePoint now, size_t size);
  // For a segment of another server, which cannot wait.
  [[nodiscard]] bool AdmitForwardedSegment(TimePoint now, size_t size);

  float GetRate() const { return rate_; }
  // In the last round.
  bool HasStandingQueue() const { return has_queue_; }
  Duration GetQueueDelay() const { return queue_delay_; }  // Its part of the round trip.
  // True after a round with congestion, until later rounds could show the effect of sending less.
  bool IsCongested(TimePoint now) const { return now < congestion_end_; }

 private:
  struct Round {
    TimePoint start = kDistantPast;
    TimePoint first_arrival = kDistantFuture;
    Duration round_trip = Duration::max();  // The lowest, as `read_delay` is.
    Duration read_delay = Duration::max();
    uint32_t sample_count = 0;
    uint8_t loss_percent = 0;  // The highest.
    uint32_t packet_count = 0;
    size_t voice_size = 0;
  };

  enum class Evidence : uint8_t { kNone, kDelayChange, kCongestion };

  Evidence FindEvidence(TimePoint now);
  void FinishRound(TimePoint now);
  Duration GetTransmissionTime(size_t segment_size) const;

  float rate_ = kMaxRate;
  float voice_byte_rate_ = 0;
  Round round_;
  Duration last_round_trip_{};
  Duration jitter_{};                           // Between consecutive round trips.
  Duration base_round_trip_ = Duration::max();  // Without a queue.
  Duration reference_round_trip_{};             // When the delay last moved.
  TimePoint adaptation_time_ = kDistantPast;    // Until then, `base_round_trip_` does not rise.
  bool has_queue_ = false;
  Duration queue_delay_{};
  TimePoint hold_end_ = kDistantPast;  // Until then, the rate does not grow even without a queue.
  TimePoint congestion_end_ = kDistantPast;
  TimePoint flush_time_ = kDistantPast;
  TimePoint segment_time_ = kDistantPast;
  TimePoint forwarding_time_ = kDistantPast;
};

}  // namespace localemix
