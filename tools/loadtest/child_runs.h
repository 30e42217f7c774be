#pragma once

// Runs in forked processes, so that the parent outlives a crash or a signal. Call these functions
// before any thread starts.

#include <functional>

#include "loadtest/options.h"

namespace localemix {

// Calls `run` with a new temporary directory, which is removed however `run` ends. Returns its
// exit status, or 128 + N after signal N.
Result<int> RunInTemporaryDirectory(
    const std::function<ExitStatus(const std::filesystem::path&)>& run);

// Simulates `options.seed_count` seeds, one on each core, and prints a line for each that fails.
Result<int> RunSeedSweep(const LoadTestOptions& options);

}  // namespace localemix
