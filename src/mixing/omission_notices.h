#pragma once

// Tells a listener about frames that its mixes lack. Nothing is reported about a speaker whom the
// listener may not hear, or with whom it cannot have been in range.

#include "mixing/listener.h"
#include "mixing/mix_context.h"

namespace localemix {

// One frame on its way to one listener.
struct Delivery {
  const MixListener& listener;
  const Speaker& speaker;
  const BufferedFrame& frame;
};

// False if the listener gets neither the frame nor a notice, even after moving `margin` metres.
bool IsWithinReach(const MixContext& context, const Delivery& delivery, float margin = 0);

// Reports the frames that are missing directly before the delivered one.
void ReportGap(const MixContext& context, const Delivery& delivery, int missing_count);
// The same for a listener who has left the range since, and whose mix may not visit the frame.
void ReportGapBeyondReach(const MixContext& context, const Delivery& delivery);
// Reports `lost_count` frames that end with the delivered one, none of which is buffered.
void ReportLoss(const MixContext& context, const Delivery& delivery, int lost_count);
// Reports the frames of the delivered one's spurt, up to it, that were captured from `start` to
// `end`.
void ReportSpurtPart(const MixContext& context, const Delivery& delivery, TimePoint start,
                     TimePoint end);
// Reports that the frame itself is in no mix.
void ReportDrop(const MixContext& context, const Delivery& delivery);
// True if the listener is owed the frame, and was in range by poses that are still fresh.
bool HasJustLeftRange(const MixContext& context, const Delivery& delivery);
// Reports a frame that the range check has excluded, if a stale position or its delay is the cause.
void ReportRangeExclusion(const MixContext& context, const Delivery& delivery);
// Reports every released frame of `speaker` that has not yet had its mix.
void ReportSkippedFrames(const MixContext& context, const MixListener& listener,
                         const Speaker& speaker);

}  // namespace localemix
