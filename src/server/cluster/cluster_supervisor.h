#pragma once

// The process behind `localemix cluster up`, which owns the Launcher of a state directory, and the
// calls that other programs make to it.

#include <sys/types.h>

#include <functional>
#include <map>
#include <optional>

#include "server/cluster/cluster_layout.h"

namespace localemix {

enum class ProcessAction : uint8_t { kStart, kStop, kKill, kWipe, kPause, kResume, kReload };
inline constexpr std::string_view kProcessActionNames[] = {"start", "stop",   "kill",  "wipe",
                                                           "pause", "resume", "reload"};

// Locks `directory`, starts this machine's processes of the layout that `prepare_layout` returns,
// and calls `report_started`. If the cluster has one host, it is ready by then. Kills the processes
// at SIGTERM or SIGINT, or if `report_started` fails.
Result<> RunClusterSupervisor(const std::filesystem::path& directory,
                              const std::function<Result<ClusterLayout>()>& prepare_layout,
                              const std::function<Result<>()>& report_started);

// Nullopt if no supervisor runs.
std::optional<pid_t> FindClusterSupervisor(const std::filesystem::path& directory);
// Returns once every process has exited. Succeeds if no supervisor runs.
Result<> StopClusterSupervisor(const std::filesystem::path& directory);
// Removes what WriteCluster, the supervisor and the processes wrote, and nothing else.
Result<> EraseCluster(const ClusterLayout& layout);

// Each returns the IDs of the running processes, by name. kStart does not wait for readiness.
using ProcessIds = std::map<std::string, pid_t>;
Result<ProcessIds> FetchProcessIds(const ClusterLayout& layout);
Result<ProcessIds> RequestProcessAction(const ClusterLayout& layout, const ProcessLayout& process,
                                        ProcessAction action);

}  // namespace localemix
