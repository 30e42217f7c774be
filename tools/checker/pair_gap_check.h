#pragma once

#include "checker/pair_audit.h"

namespace localemix {

// Adds a kPairGap for each long sequence of unexcused absent frames and, in simulation, for each
// absent frame that must have reached the listener's mixer in time. Returns the number of further
// sequences that are long only with their frames in flight during a host stall.
uint64_t CheckPairGaps(const RunFacts& facts, const PairAudit& pair, ViolationLog& log);

}  // namespace localemix
