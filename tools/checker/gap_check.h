#pragma once

#include "checker/pair_audit.h"

namespace localemix {

// Adds a kGapOver2s for each period of over 2 s in which a mixer runs and the listener has no mix
// that counts. `pairs` is empty for an unchecked listener, all of whose played mixes count.
void CheckGaps(const RunFacts& facts, const PlayerFacts& listener, std::span<const PairAudit> pairs,
               ViolationLog& log);

}  // namespace localemix
