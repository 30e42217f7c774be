#pragma once

#include "mixer/mixer.h"

namespace localemix {

// CPU time, in seconds.
struct MixerCost {
  double serial = 0;    // On the thread that runs the state machine.
  double parallel = 0;  // Spread over all workers.
};

// Returns the CPU time that a mixer process with the default Opus settings needs for the work that
// `status` counts, and for `poll_count` wake-ups.
MixerCost EstimateMixerCost(const MixerStatus& status, uint64_t poll_count);

}  // namespace localemix
