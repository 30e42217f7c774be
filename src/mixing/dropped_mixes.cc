#include "mixing/dropped_mixes.h"

#include "base/random.h"
#include "mixing/refusal.h"

namespace localemix {
namespace {

// Each listener loses one contiguous share of this period, so that its gaps stay below 2 s.
constexpr uint64_t kPeriodSlots = 2s / kSlotDuration;
constexpr Duration kMaxRefusedAge = 1s;  // Of the frames of a dropped crowd mix.

bool IsDropped(uint64_t turn_offset, Slot slot, float share) {
  return static_cast<float>((turn_offset + slot) % kPeriodSlots) < share * kPeriodSlots;
}

void SkipWindow(MixListener& listener) {
  listener.timeline_end = listener.window.slot + listener.window.length;
  listener.is_dropping = true;
}

}  // namespace

bool DropMixIfDue(const MixContext& context, const Scene& scene, std::span<const uint32_t> columns,
                  MixListener& listener) {
  // The notices about more voices would cost more than their mix.
  if (columns.size() >= kProtectedVoiceCount ||
      !IsDropped(HashInteger(listener.index) / 2, listener.window.slot,
                 context.limits.dropped_share))
    return false;
  for (const uint32_t column : columns) {
    const SceneSegment& segment = scene.segments[column];
    if (segment.part_index != 0) continue;
    const FrameRecord& frame = *segment.frame;
    context.output.EmitNotice(listener.index, {NoticeReason::kRefusedForLoad, frame.capture_time,
                                               frame.capture_time, frame.speaker_id});
  }
  SkipWindow(listener);
  return true;
}

bool DropCrowdMixIfDue(const MixContext& context, MixListener& listener) {
  if (!listener.crowd_ages || !IsCrowdSlotDropped(context, listener.window.slot)) return false;
  const TimePoint time = GetSlotTime(listener.window.slot);
  context.output.EmitNotice(listener.index,
                            {NoticeReason::kRefusedForLoad, time - kMaxRefusedAge, time});
  SkipWindow(listener);
  return true;
}

bool IsCrowdSlotDropped(const MixContext& context, Slot slot) {
  const uint64_t phase = static_cast<uint64_t>(slot) % kSlotsPerFrame;
  return IsDropped(phase * kPeriodSlots / kSlotsPerFrame, slot, context.limits.crowd_dropped_share);
}

}  // namespace localemix
