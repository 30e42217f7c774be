#include "playground/site_states.h"

#include <nlohmann/json.hpp>

#include "server/cluster/launcher.h"
#include "server/process/concurrent_tasks.h"

namespace localemix {

nlohmann::json DescribeSites(const ClusterLayout& layout, const ProcessIds& process_ids) {
  const auto is_running = [&](const ProcessLayout& process) {
    return process_ids.contains(process.name);
  };
  // Each paused process takes the whole timeout.
  std::vector<ServerReadiness> readinesses(layout.processes.size(), ServerReadiness::kDown);
  RunConcurrentTasks(readinesses.size(), readinesses.size(), [&](size_t index, size_t /*thread*/) {
    const ProcessLayout& process = layout.processes[index];
    if (process.role == ProcessRole::kEtcd || !is_running(process)) return;
    readinesses[index] = FetchReadiness(layout, process);
  });
  const auto is_ready = [&](const ProcessLayout& process) {
    const ServerReadiness readiness =
        readinesses[&layout.GetProcess(process.node_id) - layout.processes.data()];
    // When most sites are stopped, every surviving mixer is isolated, and still serves.
    return IsSettled(readiness) || readiness == ServerReadiness::kIsolated;
  };
  nlohmann::json sites;
  for (const std::string& name : layout.options.sites) {
    sites.push_back({{"id", sites.size()},
                     {"name", name},
                     {"is_running", false},
                     {"is_ready", false},
                     {"is_needed", false}});
  }
  for (const ProcessLayout& mixer : layout.GetProcesses(ProcessRole::kMixer)) {
    if (is_running(mixer)) sites[ToInteger(mixer.site)]["is_running"] = true;
    if (is_ready(mixer)) sites[ToInteger(mixer.site)]["is_ready"] = true;
  }
  // Once etcd has lost its quorum, its recovery compares the disks of all members.
  const std::vector<ProcessLayout> controllers = layout.GetProcesses(ProcessRole::kController);
  const bool has_quorum =
      2 * std::ranges::count_if(controllers, is_running) > std::ssize(controllers) &&
      std::ranges::any_of(controllers, is_ready);
  for (const ProcessLayout& controller : controllers) {
    sites[ToInteger(controller.site)]["is_needed"] = !has_quorum && !is_running(controller);
  }
  return sites;
}

}  // namespace localemix
