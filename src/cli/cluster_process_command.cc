// The subcommands of `cluster` that act on single processes.

#include <absl/strings/match.h>
#include <fmt/format.h>

#include "base/text.h"
#include "cli/cluster_command.h"
#include "net/clock.h"
#include "server/cluster/cluster_supervisor.h"
#include "server/cluster/launcher.h"

namespace localemix {
namespace {

using ProcessFunction = std::function<Result<>(const ClusterLayout&, const ProcessLayout&)>;

constexpr Duration kReadinessTimeout = 60s;

// Indexed by ProcessAction.
constexpr const char* kActionDescriptions[] = {
    "Start processes that are down",
    "Stop processes gracefully; a mixer hands over its listeners first",
    "Kill processes, as in a crash",
    "Kill processes and erase their disks",
    "Pause processes with SIGSTOP",
    "Resume paused processes",
    "Make processes reload their keys"};

enum class TargetScope : uint8_t { kLocalHost, kAllHosts };

struct TargetOptions {
  TargetScope scope{};
  std::filesystem::path directory;
  std::vector<std::string> targets;
};

bool MatchesTarget(const ClusterLayout& layout, const ProcessLayout& process,
                   const std::string& target) {
  return target == "all" || target == process.name ||
         target == kProcessRoleNames[ToInteger(process.role)] ||
         absl::EqualsIgnoreCase(target, layout.options.sites[ToInteger(process.site)]);
}

Result<std::set<NodeId>> FindProcesses(const ClusterLayout& layout, TargetScope scope,
                                       const std::string& target) {
  std::set<NodeId> node_ids;
  for (const ProcessLayout& process : layout.processes) {
    if (MatchesTarget(layout, process, target)) node_ids.insert(process.node_id);
  }
  if (node_ids.empty()) {
    return MakeError(fmt::format("target {} is not a process, a role, all, or one of {}",
                                 QuoteText(target), fmt::join(layout.options.sites, ", ")));
  }
  if (scope == TargetScope::kAllHosts) return node_ids;
  std::erase_if(node_ids,
                [&](NodeId id) { return !IsLocalProcess(layout, layout.GetProcess(id)); });
  if (node_ids.empty()) {
    return MakeError(
        fmt::format("target {} is on another host; run the command there", QuoteText(target)));
  }
  return node_ids;
}

Result<> ApplyToTargets(const TargetOptions& options, const std::string& command_name,
                        const ProcessFunction& function) {
  const Result<ClusterLayout> layout = LoadCluster(options.directory);
  if (!layout) return MakeError(layout.error());
  std::set<NodeId> node_ids;
  for (const std::string& target : options.targets) {
    Result<std::set<NodeId>> matches = FindProcesses(*layout, options.scope, target);
    if (!matches) return MakeError(matches.error());
    node_ids.merge(*matches);
  }
  for (const NodeId node_id : node_ids) {
    const ProcessLayout& process = layout->GetProcess(node_id);
    if (auto result = function(*layout, process); !result) return result;
    fmt::print("{} {}: done\n", command_name, process.name);
  }
  return {};
}

void AddProcessCommand(CLI::App& cluster, const std::string& name, const std::string& description,
                       const ProcessFunction& function,
                       TargetScope scope = TargetScope::kLocalHost) {
  CLI::App& command = *cluster.add_subcommand(name, description);
  const auto options = std::make_shared<TargetOptions>();
  options->scope = scope;
  AddStateDirectoryOption(command, options->directory);
  command
      .add_option("targets", options->targets,
                  "Processes (mixer-3), sites (Tokyo), roles (mixer, controller, etcd), or all")
      ->required();
  SetAction(command, [=] { return ApplyToTargets(*options, name, function); });
}

Result<> WaitForProcess(const ClusterLayout& layout, const ProcessLayout& process) {
  ServerReadiness readiness{};
  if (WaitUntil([&] { return HasFinishedStartup(readiness = FetchReadiness(layout, process)); },
                kReadinessTimeout))
    return {};
  return MakeError(fmt::format(
      "{} is not ready after {} s: {}; see {}", process.name, kReadinessTimeout / 1s,
      kReadinessNames[ToInteger(readiness)],
      IsLocalProcess(layout, process) ? layout.GetLogFile(process).string() : "its log"));
}

Result<> RestartProcess(const ClusterLayout& layout, const ProcessLayout& process) {
  for (const ProcessAction action : {ProcessAction::kStop, ProcessAction::kStart}) {
    const Result<ProcessIds> result = RequestProcessAction(layout, process, action);
    if (!result) return MakeError(result.error());
  }
  return WaitForProcess(layout, process);
}

}  // namespace

void AddClusterProcessCommands(CLI::App& cluster) {
  AddProcessCommand(cluster, "restart", "Restart processes gracefully, one at a time",
                    RestartProcess);
  AddProcessCommand(cluster, "wait",
                    "Wait up to 60 s until processes on any host are ready, draining or full",
                    WaitForProcess, TargetScope::kAllHosts);
  for (size_t index = 0; index < std::size(kProcessActionNames); ++index) {
    const auto request_action = [index](const ClusterLayout& layout, const ProcessLayout& process) {
      return RequestProcessAction(layout, process, static_cast<ProcessAction>(index))
          .map([](const ProcessIds& /*process_ids*/) {});
    };
    AddProcessCommand(cluster, std::string(kProcessActionNames[index]), kActionDescriptions[index],
                      request_action);
  }
}

}  // namespace localemix
