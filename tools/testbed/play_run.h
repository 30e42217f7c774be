#pragma once

#include <functional>

#include "testbed/testbed.h"

namespace localemix {

// Receives a line for each fault, and one every few seconds of the trace.
using ProgressHandler = std::function<void(const std::string& line)>;

// Plays the plan's trace and faults on a testbed that has just started.
Result<RunOutcome> PlayRun(const RunPlan& plan, Testbed& testbed,
                           const ProgressHandler& report_progress);

}  // namespace localemix
