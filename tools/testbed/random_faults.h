#pragma once

#include "server/cluster/cluster_layout.h"
#include "workload/trace.h"

namespace localemix {

// Replaces the trace's faults with a seeded schedule: a fault about every 2 s, each with its
// recovery, and some overlapping. Every fault has ended 3 s before the trace does.
void AddRandomFaults(uint64_t seed, const ClusterOptions& cluster, Trace& trace);

// Adds a throttle about every 4 s, each with its recovery, under the same rule for the end.
void AddRandomThrottles(uint64_t seed, const ClusterOptions& cluster, Trace& trace);

// Makes a random player leave and join at one time, about every 5 s. A moving player stands at
// its last waypoint until then, so the second login is at another position. See
// RunConfig::has_second_logins.
void AddSecondLogins(uint64_t seed, Trace& trace);

}  // namespace localemix
