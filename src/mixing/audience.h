#pragma once

#include "jitter/spare_delay.h"
#include "mixing/listener_scheduler.h"

namespace localemix {

// Returns what the jitter buffer of `speaker` may add to its required delay. All of a mixer's
// listeners share that buffer, so it follows the tightest pair near the speaker's newest frame.
// Only the headroom, and no allowance, reduces the margin below the StallMargin.
SpareDelay FindSpareDelay(const ListenerScheduler& scheduler, const Speaker& speaker);

}  // namespace localemix
