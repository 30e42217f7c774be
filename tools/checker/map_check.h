#pragma once

#include "checker/run_facts.h"

namespace localemix {

// In each function, `events` are ordered by time.

// Adds a kEpochRegression for each action on an epoch below one that the node had seen, and for
// each of `served_epochs` that lags for longer than faults explain. Returns the number of orderings
// inside the clock error.
uint64_t CheckEpochOrder(const RunFacts& facts, std::span<const EpochEvent> events,
                         std::span<const ServedEpoch> served_epochs, ViolationLog& log);

// Adds a kLostChange for each acknowledged epoch or write that is missing afterwards.
void CheckDurability(const RunEvidence& evidence, std::span<const EpochEvent> events,
                     ViolationLog& log);

}  // namespace localemix
