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
        (!IsWithinDistance(pose, listener.pose, scheduler.GetSearchRadius()) &&
         listener.path.EstimateDistance(pose) > scheduler.GetSearchRadius()))
      return false;
    spare.LimitTo(listener.EstimateDelay(speaker, required_delay).GetSpareDelay());
    return ++listener_count == kMaxListenerCount || spare.limit < kSlotDuration;
  });
  if (listener_count == 0) {
    // The first listener may be a distant one who arrives during the spurt.
    const Duration base_delay = std::min(required_delay + kJitterConfig.min_distant_site_delay,
                                         kJitterConfig.min_marginal_delay);
    spare.allowance = ComputeSpareDelay(base_delay, base_delay).allowance;
  }
  // Frames wait for a mix too, and the client's buffer gets half of what then remains.
  constexpr int kReservedSlots = kSlotsPerFrame / 2;
  const SpareDelay rest = spare.Subtract(kReservedSlots * kSlotDuration);
  return {std::max(rest.allowance / 2, std::min(stall_margin, rest.headroom / 2)), spare.limit,
          spare.headroom};
}

}  // namespace localemix
