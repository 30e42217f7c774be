#include "server/cpu_quota.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <cmath>
#include <fstream>

#include "net/thread_pool.h"

namespace localemix {
namespace {

namespace fs = std::filesystem;

// Without a limit, v2 has "max" and v1 has -1. A cgroup without the controller has no file.
double ReadGroupQuota(const fs::path& directory) {
  double quota = 0;
  double period = 0;
  if (std::ifstream file(directory / "cpu.max"); file) {
    file >> quota >> period;
  } else {
    std::ifstream(directory / "cpu.cfs_quota_us") >> quota;
    std::ifstream(directory / "cpu.cfs_period_us") >> period;
  }
  return quota > 0 && period > 0 ? quota / period : INFINITY;
}

}  // namespace

double ReadCpuQuota(const fs::path& root_directory) {
  double quota = INFINITY;
  std::ifstream memberships(root_directory / "proc/self/cgroup");
  for (std::string line; std::getline(memberships, line);) {
    // hierarchy:controllers:path, with no controllers for v2.
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) continue;
    const std::vector<std::string> controllers = absl::StrSplit(fields[1], ',');
    if (!fields[1].empty() && std::ranges::count(controllers, "cpu") == 0) continue;
    // A container may have its own cgroup mounted as the root, so every prefix counts.
    fs::path directory = root_directory / "sys/fs/cgroup" / fields[1];
    quota = std::min(quota, ReadGroupQuota(directory));
    for (const fs::path& name : fs::path(fields[2]).relative_path())
      quota = std::min(quota, ReadGroupQuota(directory /= name));
  }
  return quota;
}

size_t CountUsableCores() {
  return static_cast<size_t>(std::clamp(ReadCpuQuota(), 1.0, static_cast<double>(GetCoreCount())));
}

}  // namespace localemix
