#pragma once

#include <functional>
#include <memory>

#include "testbed/testbed.h"

namespace localemix {

class Controller;

// Acts as an operator. It is called once a second while a controller leads.
using LeaderVisitor = std::function<void(Duration time, Controller& leader)>;

// Starts the plan's cluster in virtual time. Whatever `thread_count` is, equal plans give equal
// outcomes, except for the solver's real time. `plan` outlives the result.
std::unique_ptr<Testbed> StartSimulation(const RunPlan& plan, size_t thread_count,
                                         LeaderVisitor visit_leader = {});

}  // namespace localemix
