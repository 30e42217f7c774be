#pragma once

#include "loadtest/host_layout.h"
#include "loadtest/options.h"

namespace localemix {

// Reads or generates the workload, and fills in the defaults that depend on it.
Result<RunConfig> MakeRunConfig(const LoadTestOptions& options);

// `config` is null for a probe of the hosts.
Result<HostConfig> MakeHostConfig(const LoadTestOptions& options, const RunConfig* config);

size_t GetSimulationThreadCount(const LoadTestOptions& options, const RunConfig& config);

}  // namespace localemix
