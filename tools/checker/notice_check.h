#pragma once

#include "checker/run_facts.h"

namespace localemix {

// Adds a kUnjustifiedNotice for each of the listener's notices that the ground truth contradicts.
// Returns the capture times of the refusals among them.
IntervalList CheckNotices(const RunFacts& facts, const PlayerFacts& listener, ViolationLog& log);

}  // namespace localemix
