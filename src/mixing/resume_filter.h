#pragma once

#include "mixing/voice_table.h"

namespace localemix {

// Keeps out of a listener's mixes the frames that its previous lease holder has played.
class ResumeFilter {
 public:
  ResumeFilter() = default;
  ResumeFilter(TimePoint now, ResumePoint point);

  // The previous lease holder has played no frame that was captured later.
  TimePoint GetStartTime() const { return start_time_; }
  // Every frame with a later capture time passes the filter. A cursor also blocks a frame that is
  // dated too late, by half of a queue on its route.
  TimePoint GetHorizon() const {
    return start_time_ + (point_.cursors.empty() ? 0us : kMaxFrameWait / 2);
  }
  const ResumePoint& GetPoint() const { return point_; }

  // The number of 20 ms periods after the resume point, up to and including that of `frame`.
  // `frame` passes the filter if this is positive.
  int64_t CountNewFrames(const Voice& voice, const ScheduledFrame& frame) const;
  const SpeakerCursor* FindCursor(const Voice& voice) const;

  // Lets the frame pass if it is the last one that the speaker's cursor blocks. It must be due
  // before the listener's next window, so that it continues and does not start again.
  void AdmitFrame(const Voice& voice, uint32_t sequence);

  // Frees the cursors once no frame that they cover can arrive.
  void ExpireCursors(TimePoint now);

 private:
  TimePoint start_time_ = kDistantPast;
  ResumePoint point_;  // With sorted cursors.
};

}  // namespace localemix
