#pragma once

#include "checker/judge.h"
#include "testbed/traffic_counts.h"

namespace localemix {

// Adds the keys about packets and bytes to `report`. `faults` is ordered by time.
void WriteTrafficKeys(const RunSetup& setup, std::span<const FiredFault> faults,
                      const TrafficCounts& traffic, RunReport& report);

}  // namespace localemix
