#pragma once

#include "mixing/speaker_table.h"

namespace localemix {

// Keeps out of a listener's mixes the frames that its previous lease holder has played.
class ResumeFilter {
 public:
  ResumeFilter() = default;
  ResumeFilter(TimePoint now, ResumePoint point);

  // Every frame that is captured later passes the filter.
  TimePoint GetHorizon() const { return horizon_; }
  const ResumePoint& GetPoint() const { return point_; }

  // The number of 20 ms periods after the resume point, up to and including that of `frame`.
  // `frame` passes the filter if this is positive.
  int64_t CountNewFrames(const Speaker& speaker, const BufferedFrame& frame) const;
  const SpeakerCursor* FindCursor(const Speaker& speaker) const;

  // Lets the frame pass if it is the last one that the speaker's cursor blocks. It must be due
  // before the listener's next window, so that it continues and does not start again.
  void AdmitFrame(const Speaker& speaker, uint32_t sequence);

  // Frees the cursors once no frame that they cover can arrive.
  void ExpireCursors(TimePoint now);

 private:
  TimePoint horizon_ = kDistantPast;
  ResumePoint point_;  // With sorted cursors.
};

}  // namespace localemix
