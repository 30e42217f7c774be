#pragma once

#include "mixing/pair_delay.h"
#include "mixing/timeline.h"

namespace localemix {

// Plans the start slots of one listener's voices, and so its mixes. Normally all voices share one
// start in every 20 ms. A marginal voice that cannot wait for it gets its own, and mixes are
// shorter only while both are in use. If its first start lies inside a mix that has been sent, the
// next mix replaces the rest of that one. Too many such voices share a start in every 10 ms
// instead.
class MixPlanner {
 public:
  // While they are not allowed, delays include queueing, so no pair counts as marginal.
  void AllowShortMixes(bool is_allowed);
  bool AllowsShortMixes() const { return allows_short_mixes_; }

  // Call for each frame that starts in the mix of `window`, unless that is crowded.
  void ObserveDueFrame(PlayerId speaker_id, Slot due_slot, MixWindow& window);
  // Moves the start of a frame that falls due now to at most `max_wait` slots after `due_slot`.
  // That is before its present start, and may be before `window`, which is not a first one.
  void AlignVoice(PlayerId speaker_id, Slot due_slot, int max_wait, MixWindow& window);
  // Call for a frame that starts in `slot`. `unavoidable_wait` is the longest that AlignVoice
  // cannot spare the pair's frames.
  void ObserveFrameStart(TimePoint now, const PairDelay& pair, Slot slot, int unavoidable_wait);

  // The slots from a shared start that follows silence until the next one: 8 or 4.
  int GetFirstPeriod(TimePoint now) const {
    return now < short_period_end_ ? kSlotsPerFrame / 2 : kSlotsPerFrame;
  }
  // The same for a shared start in `slot` during speech. It grows only where that keeps every
  // pair's delay.
  int GetNextPeriod(TimePoint now, Slot slot) const;
  // Replaces `window` with its successor. `period` applies if that has a shared start. Without
  // `keeps_alignment`, each aligned voice returns to the shared starts.
  void AdvanceWindow(int period, bool keeps_alignment, MixWindow& window);

 private:
  Slot shared_due_slot_ = kDistantPastSlot;  // Of the last frame on the shared starts.
  TimePoint short_period_end_ = kDistantPast;
  int period_ = kSlotsPerFrame;  // The last one.
  bool allows_short_mixes_ = true;
  // The last slot in which a frame started, and the last before it that was out of phase with it.
  Slot start_slot_ = kDistantPastSlot;
  Slot other_start_slot_ = kDistantPastSlot;
};

}  // namespace localemix
