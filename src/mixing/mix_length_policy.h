#pragma once

#include "mixing/timeline.h"

namespace localemix {

// What a listener's mixer knows about the delay of one pair.
struct PairDelay {
  Duration mouth_to_ear{};  // If its frames never waited for a mix.
  Duration best_route{};
  size_t voice_count = 1;               // The voices that the listener hears at once.
  bool has_congested_downlink = false;  // As in ListenerSettings.

  bool IsFeasible() const;
};

// Picks the length of one listener's mixes. A frame waits less than that length for its mix, and
// shorter mixes cost more, so they are used only near the delay budget.
class MixLengthPolicy {
 public:
  void ObservePair(TimePoint now, const PairDelay& pair);

  // In slots: 8, 4 or 2.
  int GetLength(TimePoint now) const {
    if (now < quarter_frames_until_) return kSlotsPerFrame / 4;
    return now < half_frames_until_ ? kSlotsPerFrame / 2 : kSlotsPerFrame;
  }

 private:
  TimePoint half_frames_until_ = kDistantPast;
  TimePoint quarter_frames_until_ = kDistantPast;
};

}  // namespace localemix
