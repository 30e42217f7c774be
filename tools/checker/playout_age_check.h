#pragma once

#include "checker/run_facts.h"

namespace localemix {

// Adds a kOutOfOrder for each frame and mix that the listener played over 500 ms later than its
// route's longest delay. Returns the number of further ones in flight during a host stall.
uint64_t CheckPlayoutAges(const RunFacts& facts, const PlayerFacts& listener, ViolationLog& log);

}  // namespace localemix
