#pragma once

#include <filesystem>

#include "checker/judge.h"

namespace localemix {

// Repeats the checks on the record in `directory`. `matrix` is the one that the run injected. A
// record holds no samples, costs or client status, so the figures that need them are null or 0.
Result<RunReport> RecheckRecord(const std::filesystem::path& directory, const LatencyMatrix& matrix,
                                size_t thread_count = 1);

}  // namespace localemix
