#pragma once

// The released frames that are in none of a listener's mixes, although it may have been in range.

#include "mixing/listener.h"
#include "mixing/mix_context.h"

namespace localemix {

// One frame on its way to one listener.
struct Delivery {
  const MixListener& listener;
  const Voice& voice;
  const ScheduledFrame& frame;
};

// False if the frame is neither mixed nor an omission, even after the listener moves by `margin`
// metres.
bool IsWithinReach(const MixContext& context, const Delivery& delivery, float margin = 0);

// No frame that is farther from the listener's newest position is within its reach.
float GetSearchRadius(const MixContext& context, const MixListener& listener);

// Reports that the frame is in no mix, unless the listener may not hear it or has heard it.
void ReportOmission(const MixContext& context, const Delivery& delivery,
                    NoticeReason reason = NoticeReason::kIncomplete);
// Reports a frame that the range check has excluded, unless the poses show that the pair was out of
// range at the time of the frame.
void ReportRangeExclusion(const MixContext& context, const Delivery& delivery);

// The oldest capture time among the buffered frames that were released after `slot`, or
// kDistantFuture. Visits every active speaker.
TimePoint FindOldestCaptureAfter(const VoiceTable& voices, Slot slot);

}  // namespace localemix
