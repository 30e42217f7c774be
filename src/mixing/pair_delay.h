#pragma once

// How long the frames of a pair may wait for their mixes. Waits are in slots.

#include "jitter/spare_delay.h"
#include "speakers/slot.h"

namespace localemix {

// What a listener's mixer knows about the delay of one pair.
struct PairDelay {
  Duration mouth_to_ear{};  // The base delay: without margins or a wait for a mix.
  Duration best_route{};
  size_t voice_count = 1;               // The voices that the listener hears at once.
  bool has_congested_downlink = false;  // As in ListenerSettings.
  Duration margin{};                    // What the speaker's jitter buffer has added.
  Duration stall_depth{};               // As in ListenerSettings.

  bool IsFeasible() const;
  SpareDelay GetSpareDelay() const { return ComputeSpareDelay(mouth_to_ear, best_route); }

  // The longest wait for a spurt that starts now. Below a frame only for a marginal pair, and never
  // below the one slot that the grid of 5 ms can require.
  int GetMaxWait() const;
  // Whether `wait` takes a feasible pair over the budget. That is worth a step in its delay.
  bool IsLateAfter(int wait) const;
  // The wait of a frame that ends a listener's silence. It is a margin for this pair alone: its
  // frames can be as late unnoticed. It is negative if `margin` already exceeds the pair's share.
  int GetPreferredFirstWait() const;
  // The longest such wait that leaves the client a margin. It may be negative.
  int GetMaxFirstWait() const;
};

}  // namespace localemix
