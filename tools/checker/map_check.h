#pragma once

#include "checker/run_evidence.h"
#include "checker/violation_log.h"

namespace localemix {

// Adds a kEpochRegression for each action on an epoch below one that the node had seen. Returns
// the number of orderings inside the clock error.
uint64_t CheckEpochOrder(const RunEvidence& evidence, ViolationLog& log);

// Adds a kLostChange for each acknowledged epoch or write that is missing afterwards.
void CheckDurability(const RunEvidence& evidence, ViolationLog& log);

}  // namespace localemix
