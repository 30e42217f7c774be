#pragma once

#include "workload/trace.h"

namespace localemix {

// Returns the pairs of a talking speaker and a listener in range, when the most players talk.
size_t CountPeakPairs(const Trace& trace);

}  // namespace localemix
