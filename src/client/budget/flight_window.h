#pragma once

#include <algorithm>
#include <array>

#include "base/prefetch.h"
#include "protocol/client_limits.h"

namespace localemix {

// Limits the bytes that a client has sent since the newest packet that any mixer has answered. The
// limit exceeds what the access link has carried without a queue by a fixed step. So a link of
// kMinAccessByteRate gets a bounded queue, however long the round trip delays the evidence.
class FlightWindow {
 public:
  // From then on, a further packet builds a queue of at most `max_queue_delay`, or twice that on a
  // link that has answered and never had a standing queue. kDistantFuture until an answer arrives.
  TimePoint GetAdmissionTime(Duration max_queue_delay) const {
    // Few links are that slow, and a first spurt fills the smaller window before its first answer.
    if (answer_timeout_ > 0us && !has_proved_slow_) max_queue_delay *= 2;
    const int64_t size = sent_size_ - answered_size_ - ComputeMinRateSize(max_queue_delay);
    if (size < verified_size_) return kDistantPast;
    // Even the slowest link drains while the next answer is pending.
    const Duration drain_time = Duration{1s} * size / kMinAccessByteRate;
    return drain_time < answer_timeout_ ? answered_time_ + drain_time : kDistantFuture;
  }

  void AddPacket(TimePoint now, int64_t size) {
    sent_size_ += size;
    if (now >= records_[newest_index_].time + kRecordInterval) {
      newest_index_ = (newest_index_ + 1) % records_.size();
      records_[newest_index_].time = now;
    }
    records_[newest_index_].sent_size = sent_size_;
    records_[newest_index_].flight_size = sent_size_ - answered_size_;
  }

  // The packet that left at `send_time` has arrived. `is_queued`: it has waited in a queue.
  void AddAnswer(TimePoint send_time, Duration round_trip, bool is_queued) {
    if (send_time <= answered_time_) return;
    answered_time_ = send_time;
    if (!is_queued) answer_timeout_ = round_trip + kMaxAnswerInterval;
    for (size_t age = 0; age < records_.size(); ++age) {
      const Record& record = records_[(newest_index_ + records_.size() - age) % records_.size()];
      if (record.time > send_time) continue;
      answered_size_ = record.sent_size;
      if (!is_queued) {
        verified_size_ =
            std::max({verified_size_, record.flight_size, ComputeMinRateSize(round_trip)});
      }
      return;
    }
  }

  // Call when the link has proved slower than before.
  void ResetVerifiedSize() {
    verified_size_ = 0;
    has_proved_slow_ = true;
  }

  void PrefetchState() const { PrefetchRange(this, records_.data()); }

 private:
  struct Record {
    TimePoint time = kDistantPast;  // Of its first packet.
    int64_t sent_size = 0;          // Both after its last packet.
    int64_t flight_size = 0;
  };

  static constexpr Duration kMaxAnswerInterval = 200ms;
  // One record for each voice frame, for longer than any round trip at which a lease holds.
  static constexpr Duration kRecordInterval = 18ms;
  static constexpr size_t kRecordCount = 64;

  static int64_t ComputeMinRateSize(Duration duration) {
    return kMinAccessByteRate * duration / Duration{1s};
  }

  int64_t sent_size_ = 0;
  int64_t answered_size_ = 0;
  int64_t verified_size_ = 0;
  bool has_proved_slow_ = false;
  TimePoint answered_time_ = kDistantPast;
  Duration answer_timeout_{};  // The next answer is due this long after `answered_time_`.
  size_t newest_index_ = 0;
  std::array<Record, kRecordCount> records_;
};

}  // namespace localemix
