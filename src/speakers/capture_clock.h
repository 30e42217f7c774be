#pragma once

#include <algorithm>

#include "protocol/media.h"

namespace localemix {

// Dates one speaker's frames by a majority vote. Sequences give their exact spacing, whereas a
// capture time is wrong for a round trip or two if a delay changed during a link's first exchange.
class CaptureClock {
 public:
  // Counts the vote of `frame`, and returns what to add to its times.
  Duration AddVote(TimePoint arrival, const VoiceFrame& frame) {
    const Duration distance = SubtractSequences(frame.sequence, sequence_) * kFrameDuration;
    const Duration correction = capture_time_ + distance - frame.capture_time;
    // No frame arrives before it is sent.
    const bool is_refuted = correction > kTolerance && frame.GetSendTime() + correction > arrival;
    if (is_refuted || std::chrono::abs(distance) > kMaxDistance) vote_count_ = 0;
    if (vote_count_ > 0 && std::chrono::abs(correction) > kTolerance) {
      --vote_count_;
      return correction;
    }
    vote_count_ = std::min(vote_count_ + 1, kMaxVoteCount);
    sequence_ = frame.sequence;
    capture_time_ = frame.capture_time;
    return {};
  }

 private:
  static constexpr Duration kTolerance = 6ms;
  static constexpr Duration kMaxDistance = 10s;  // Clocks drift by less than kTolerance in it.
  static constexpr int kMaxVoteCount = 60;

  uint32_t sequence_ = 0;  // Of the majority's last frame.
  int vote_count_ = 0;     // The majority's lead.
  TimePoint capture_time_{};
};

}  // namespace localemix
