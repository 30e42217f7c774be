#pragma once

#include "checker/run_facts.h"

namespace localemix {

// Returns true if `frame` is permitted in the mix of `mix_time`. Otherwise adds a kOutOfRange, or
// an element of `conflicts` if the frame would be permitted without a recent teleport.
bool CheckRange(const TracePlayer& listener, const TracePlayer& speaker, const MixedFrame& frame,
                Duration mix_time, double hearing_range, std::vector<TeleportConflict>& conflicts,
                ViolationLog& log);

// Adds a kOutOfRange for each of the listener's conflicts whose teleport could have reached the
// mixer. Returns the number of the others, which were in flight.
uint64_t CheckTeleportConflicts(const RunFacts& facts, const PlayerFacts& listener,
                                ViolationLog& log);

}  // namespace localemix
