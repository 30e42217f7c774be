#pragma once

#include "testbed/run_plan.h"

namespace localemix {

// Changes `config`, by its seed, to what real players and hosts bring: bad access links, fast
// vehicles, groups that teleport or log in while they talk, and mixers whose work takes time. It
// replaces the faults with random ones that include throttles, and adds second logins.
void AddRandomConditions(RunConfig& config);

}  // namespace localemix
