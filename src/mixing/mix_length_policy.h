#pragma once

#include <array>

#include "jitter/spare_delay.h"
#include "mixing/short_mix_budget.h"
#include "mixing/timeline.h"

namespace localemix {

struct ScheduledFrame;

// What a listener's mixer knows about the delay of one pair.
struct PairDelay {
  Duration mouth_to_ear{};  // The base delay: without margins or a wait for a mix.
  Duration best_route{};
  size_t voice_count = 1;               // The voices that the listener hears at once.
  bool has_congested_downlink = false;  // As in ListenerSettings.

  bool IsFeasible() const;
  SpareDelay GetSpareDelay() const { return ComputeSpareDelay(mouth_to_ear, best_route); }
};

// Returns the slots from the due slot of `frame`, which ends a listener's silence, to its mix of
// `length` slots. That wait is a margin for this pair alone: its frames can be as late unnoticed.
int ChooseFirstWait(const PairDelay& pair, const ScheduledFrame& frame, int length);
// The longest such wait that the pair's spare delay allows. It may be negative.
int GetMaxFirstWait(const PairDelay& pair, const ScheduledFrame& frame, int length);

// Picks the length of one listener's mixes. A frame waits less than that length for its mix, and
// shorter mixes cost more, so they are used only near the delay budget. During speech, a change of
// length waits for a mix at which it changes no pair's delay, unless a pair needs it at once.
// Lengths are in slots: 8, 4 or 2.
class MixLengthPolicy {
 public:
  // A listener who is far from any site may have a marginal pair at any time. Its first spurt often
  // starts over another voice, when mixes can no longer get shorter inaudibly. Where the players
  // are is ignored, because the length would reveal a silent one.
  void ObserveSiteDelays(const SiteDelays& site_delays);
  // While they are not allowed, delays include queueing, so no pair is remembered as marginal.
  void AllowShortMixes(bool is_allowed);
  void ObservePair(TimePoint now, const PairDelay& pair, ShortMixBudget& budget);
  // As ObservePair, for a frame that starts in the mix of `window` after waiting `wait` slots.
  void ObserveFrameStart(TimePoint now, const PairDelay& pair, const MixWindow& window, int wait,
                         ShortMixBudget& budget);

  // The length of a mix that follows silence.
  int GetLength(TimePoint now) const {
    if (!allows_short_mixes_) return kSlotsPerFrame;
    if (now < quarter_frames_until_) return kSlotsPerFrame / 4;
    return has_distant_site_ || now < half_frames_until_ ? kSlotsPerFrame / 2 : kSlotsPerFrame;
  }
  // The length of the mix that follows the one of `window`.
  int GetNextLength(TimePoint now, const MixWindow& window) const;
  // Where the last frames end, if they all started in one mix. Otherwise kDistantPastSlot.
  Slot FindCommonFrameEnd() const {
    return start_mask_ == 1 ? start_slot_ + kSlotsPerFrame : kDistantPastSlot;
  }

 private:
  TimePoint half_frames_until_ = kDistantPast;
  TimePoint quarter_frames_until_ = kDistantPast;
  // These are the slots of the last mixes in which a frame started:
  std::array<Slot, 2> long_wait_slots_{kDistantPastSlot,
                                       kDistantPastSlot};  // After 2 or 4 slots of waiting.
  Slot urgent_slot_ = kDistantPastSlot;  // After a wait that its pair cannot spare.
  Slot start_slot_ = kDistantPastSlot;   // After any wait.
  bool allows_short_mixes_ = true;
  bool has_distant_site_ = false;
  uint8_t start_mask_ = 0;  // Bit n is set if a frame started in the slot `start_slot_ - n`.
};

}  // namespace localemix
