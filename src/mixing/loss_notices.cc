#include "mixing/loss_notices.h"

#include "mixing/omission_notices.h"

namespace localemix {
namespace {

// Metres. It bounds the search, and is 2 s of two vehicles that drive apart at 90 km/h each.
constexpr float kMaxSeparation = 100;

}  // namespace

void BroadcastLoss(const MixContext& context, const ListenerScheduler& scheduler,
                   const Speaker& speaker, const BufferedFrame& frame, int lost_count) {
  scheduler.VisitListeners(frame.pose, kMaxSeparation, [&](const MixListener& listener) {
    ReportLoss(context, {listener, speaker, frame}, lost_count);
  });
}

void BroadcastGap(const MixContext& context, const ListenerScheduler& scheduler,
                  const Speaker& speaker) {
  const BufferedFrame& frame = speaker.buffer.GetLastReleased();
  // The notice margin of the mixes covers a shorter gap.
  if (frame.missing_count * kFrameDuration < kDeliveryAllowance) return;
  scheduler.VisitListeners(frame.pose, kMaxSeparation, [&](const MixListener& listener) {
    ReportGapBeyondReach(context, {listener, speaker, frame});
  });
}

}  // namespace localemix
