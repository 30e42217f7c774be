#pragma once

#include "checker/run_facts.h"

namespace localemix {

// Adds a kUnjustifiedNotice for each of the listener's notices that the ground truth contradicts.
void CheckNotices(const RunFacts& facts, const PlayerFacts& listener, ViolationLog& log);

}  // namespace localemix
