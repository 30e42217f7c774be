#pragma once

#include "mixer/mixer.h"

namespace localemix {

// CPU time, in seconds.
struct MixerCost {
  double serial = 0;  // On the thread that runs the state machine.
  double tasks = 0;   // In fork-join sections, for which that thread waits.
  double jobs = 0;    // In the background.

  double GetTotal() const { return serial + tasks + jobs; }
  // What EventLoop would measure as busy time.
  double GetBusyTime(size_t thread_count) const;
};

// Returns the CPU time that a mixer process with the default Opus settings needs for the work that
// `status` counts, and for `poll_count` wake-ups.
MixerCost EstimateMixerCost(const MixerStatus& status, uint64_t poll_count);

}  // namespace localemix
