#pragma once

#include <filesystem>
#include <span>

#include "checker/run_evidence.h"
#include "checker/run_setup.h"

namespace localemix {

// Writes the trace and every record file to `directory`, from the spools of all finished shards.
Result<> WriteRecord(const RunSetup& setup, const RunEvidence& evidence,
                     std::span<const std::filesystem::path> spool_paths,
                     const std::filesystem::path& directory);

}  // namespace localemix
