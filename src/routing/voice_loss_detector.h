#pragma once

#include <optional>

#include "routing/peer_records.h"

namespace localemix {

// Finds the intervals in which a link lost kVoice messages, by comparing the number that arrived
// with the total that each packet states.
class VoiceLossDetector {
 public:
  struct Loss {
    TimePoint start;  // Send times, on the local clock.
    TimePoint end;
  };

  // The packet was sent at local time `send_time` and held `message_count` kVoice messages.
  void ReceivePacket(TimePoint arrival, TimePoint send_time, const VoiceTotal& total,
                     uint32_t message_count);
  // The sender did not run from local time `start` to `end`, so no loss includes that interval.
  void SetSenderStall(TimePoint start, TimePoint end);
  // Returns a gap once reordering no longer explains it.
  std::optional<Loss> TakeLoss(TimePoint now);
  // True if a gap has outlasted ordinary jitter, and TakeLoss has not returned it yet.
  bool HasPendingLoss(TimePoint now) const;
  TimePoint GetNextEvent() const;

 private:
  struct Gap {
    uint32_t first_index;  // Of the messages that it spans.
    uint32_t end_index;
    uint32_t missing_count;
    Loss loss;
    TimePoint next_send_time;  // Of the packet that revealed it.
  };

  void FillGap(uint32_t first_index, uint32_t message_count);

  uint32_t highest_count_ = 0;
  std::optional<TimePoint> newest_send_time_;
  Duration longest_transit_{};
  TimePoint longest_transit_expiry_ = kDistantPast;
  TimePoint stall_start_ = kDistantPast;
  TimePoint stall_end_ = kDistantPast;
  std::vector<Gap> gaps_;  // Oldest first.
};

}  // namespace localemix
