#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "checker/run_evidence.h"
#include "checker/run_setup.h"

namespace localemix {

// The JSON report that docs/measurement.md describes. Callers may add keys.
using RunReport = nlohmann::ordered_json;

// Merges the shards' results, runs the checks that span shards, and computes every metric.
Result<RunReport> JudgeRun(const RunSetup& setup, const RunEvidence& evidence,
                           size_t thread_count = 1);

// True if the run is valid and has no violation.
bool HasPassed(const RunReport& report);

// Returns each promise's verdict and figures, and examples of any violation, for a terminal.
std::string FormatSummary(const RunReport& report);

}  // namespace localemix
