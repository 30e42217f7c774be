#include "mixing/audience.h"

namespace localemix {

SpareDelay FindSpareDelay(const ListenerScheduler& scheduler, const Speaker& speaker) {
  // Bounds the work for a crowd. A sample of this size has a marginal pair unless those are rare.
  constexpr int kMaxListenerCount = 128;
  const VerifiedPose& pose = speaker.buffer.GetFrames().back().pose;
  const Duration required_delay = speaker.buffer.GetRequiredDelay();
  const Duration stall_margin = scheduler.GetStallMargin();
  SpareDelay spare;
  int listener_count = 0;
  scheduler.HasListener(pose, [&](const MixListener& listener) {
    if (listener.settings.player_id == speaker.id ||
        !IsWithinDistance(pose, listener.pose, scheduler.GetSearchRadius()))
      return false;
    spare.LimitTo(listener.EstimateDelay(speaker, required_delay).GetSpareDelay());
    return ++listener_count == kMaxListenerCount || spare.limit < kSlotDuration;
  });
  // Frames wait for a mix too, and the client's buffer gets half of what then remains.
  constexpr int kReservedSlots = kSlotsPerFrame / 2;
  const SpareDelay rest = spare.Subtract(kReservedSlots * kSlotDuration);
  // The first listener may be a marginal one who arrives during the spurt.
  const Duration margin = listener_count == 0 ? Duration{} : rest.allowance / 2;
  return {std::max(margin, std::min(stall_margin, rest.limit / 2)), spare.limit};
}

}  // namespace localemix
