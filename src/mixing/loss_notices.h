#pragma once

// Finds the listeners who are owed a notice about frames that no mix will visit.

#include "mixing/listener_scheduler.h"

namespace localemix {

// Reports `lost_count` frames that end with `frame`, none of which is buffered.
void BroadcastLoss(const MixContext& context, const ListenerScheduler& scheduler,
                   const Speaker& speaker, const BufferedFrame& frame, int lost_count);

void AnswerLossQuery(const MixContext& context, const MixListener& listener,
                     const LossQuery& query);

// Reports a gap before the speaker's last released frame to those who have left the range since.
void BroadcastGap(const MixContext& context, const ListenerScheduler& scheduler,
                  const Speaker& speaker);

// Whether BroadcastGap reports the gap before `frame`. The mixes' notice margin covers a shorter
// one.
inline bool HasLongGap(const BufferedFrame& frame) {
  return frame.missing_count * kFrameDuration >= kDeliveryAllowance;
}

}  // namespace localemix
