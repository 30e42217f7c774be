#pragma once

#include "checker/pair_audit.h"
#include "checker/statistics.h"

namespace localemix {

// The mouth-to-ear delays of the pair's played frames, each with weight 1.
DelayDistribution GetPlayedDelays(const PairAudit& pair);

bool IsReportedOverBudget(const PairAudit& pair);

// Adds a kUnreportedPair if the pair is over budget without a timely and an accurate notice.
void CheckOverBudgetReport(const PairAudit& pair, ViolationLog& log);

}  // namespace localemix
