#pragma once

#include <filesystem>

namespace localemix {

// Returns the lowest CPU quota of the process's cgroup and its ancestors, in cores, or infinity.
// It reads proc/self/cgroup and sys/fs/cgroup under `root_directory`, for cgroup v1 and v2.
double ReadCpuQuota(const std::filesystem::path& root_directory = "/");

// The cores of the affinity mask, but no more than the whole cores of the quota. At least 1.
// The kernel stops all threads for the rest of its period once they have used the quota.
size_t CountUsableCores();

}  // namespace localemix
