#pragma once

// The optional files of a trace with roles and targets.

#include "workload/trace.h"

namespace localemix {

// Reads roles.csv and targets.csv, where they exist, into the players of `trace`.
Result<> ReadVoiceFiles(const std::filesystem::path& directory, Trace& trace);
Result<> WriteVoiceFiles(const Trace& trace, const std::filesystem::path& directory);

}  // namespace localemix
