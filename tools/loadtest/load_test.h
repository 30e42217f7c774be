#pragma once

#include "checker/judge.h"
#include "loadtest/options.h"
#include "testbed/play_run.h"

namespace localemix {

// Plays and judges one run, and writes its record and WAV file. On a host other than the first,
// the report is null. Real processes and records need `options.state_directory`.
Result<RunReport> RunLoadTest(
    const LoadTestOptions& options,
    const ProgressHandler& report_progress = [](const std::string&) {});

ExitStatus GetExitStatus(const RunReport& report);

// Lists each violated clause with its count, such as "out_of_range/after_teleport=3".
std::string FormatViolationCounts(const RunReport& report);

}  // namespace localemix
