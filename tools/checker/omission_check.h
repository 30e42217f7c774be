#pragma once

#include "checker/pair_audit.h"

namespace localemix {

// Adds a kUnexplainedOmission for each required frame that is absent without an explanation.
void CheckOmissions(const RunFacts& facts, const PairAudit& pair, ViolationLog& log);

}  // namespace localemix
