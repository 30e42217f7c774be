#pragma once

#include "client/client_observer.h"

namespace localemix {

// Relates each frame of one speaker to its predecessor.
class FrameTracker {
 public:
  // `summary` is of `mix`, which is played at `play_time`.
  FrameTiming AddFrame(const SpeakerSummary& summary, const Mix& mix, TimePoint capture_time,
                       TimePoint play_time);

 private:
  TimePoint capture_time_ = kDistantPast;
  TimePoint play_time_ = kDistantPast;
};

}  // namespace localemix
