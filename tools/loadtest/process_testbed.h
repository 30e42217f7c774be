#pragma once

#include "loadtest/host_layout.h"
#include "testbed/testbed.h"

namespace localemix {

// Starts this host's share of the plan's cluster as real processes behind emulated links, waits
// for every host, and starts its share of the bots. Only the first host's outcome is complete.
// `plan` outlives the result, whose destructor stops every process.
Result<std::unique_ptr<Testbed>> StartProcessTestbed(const RunPlan& plan, HostConfig host);

}  // namespace localemix
