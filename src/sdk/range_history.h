#pragma once

#include <deque>
#include <mutex>

#include "base/time.h"
#include "protocol/voice_reach.h"

namespace localemix {

// The voice range that the game has chosen for each capture time. A microphone block reaches the
// library up to a second later, when the range may be another. Thread-safe.
class RangeHistory {
 public:
  // `range` is in metres, and applies from `now` on.
  void SetRange(TimePoint now, float range);
  // The shortest range at any time from `start` to `end`.
  float FindMinRange(TimePoint start, TimePoint end) const;

 private:
  struct Change {
    TimePoint time;
    float range;
  };

  mutable std::mutex mutex_;
  std::deque<Change> changes_{{kDistantPast, kMaxVoiceRange}};  // Oldest first. Never empty.
};

}  // namespace localemix
