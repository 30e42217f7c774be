#pragma once

#include <memory>

#include "testbed/testbed.h"

namespace localemix {

// Starts the plan's cluster in virtual time. Whatever `thread_count` is, equal plans give equal
// outcomes, except for the solver's real time. `plan` outlives the result.
std::unique_ptr<Testbed> StartSimulation(const RunPlan& plan, size_t thread_count);

}  // namespace localemix
