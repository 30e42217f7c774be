#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/admin_options.h"
#include "cli/cluster_command.h"
#include "server/cluster/cluster_supervisor.h"
#include "server/cluster/launcher.h"
#include "server/cluster/map_members.h"
#include "server/process/concurrent_tasks.h"

namespace localemix {
namespace {

constexpr size_t kProbeThreadCount = 32;
constexpr Duration kMapRetryTime = 3s;  // Outlasts an election.

struct ProcessStatus {
  ProcessLayout process;
  std::string site;
  std::optional<pid_t> process_id;  // Only if this machine's supervisor runs it.
  ServerReadiness readiness{};
};

std::string_view DescribeState(const ProcessStatus& status) {
  if (status.readiness == ServerReadiness::kDown && status.process_id) return "unready";
  return kReadinessNames[ToInteger(status.readiness)];
}

std::vector<ProcessStatus> ProbeProcesses(const ClusterLayout& layout) {
  const ProcessIds process_ids = FetchProcessIds(layout).value_or(ProcessIds{});
  std::vector<ProcessStatus> statuses(layout.processes.size());
  RunConcurrentTasks(statuses.size(), kProbeThreadCount, [&](size_t index, size_t /*thread*/) {
    const ProcessLayout& process = layout.processes[index];
    statuses[index] = {.process = process,
                       .site = layout.options.sites[ToInteger(process.site)],
                       .readiness = FetchReadiness(layout, process)};
    if (process_ids.contains(process.name))
      statuses[index].process_id = process_ids.at(process.name);
  });
  return statuses;
}

// If no controller is ready, which fails the command anyway, a controller's copy has to do.
Result<std::vector<Address>> FetchBootstrapAddresses(const ClusterLayout& layout,
                                                     const std::vector<ProcessStatus>& statuses) {
  std::vector<std::string> ready_controllers;
  std::vector<std::string> running_controllers;
  for (const ProcessStatus& status : statuses) {
    if (status.process.role != ProcessRole::kController) continue;
    const std::string address = FormatAddress(status.process.http_listen);
    if (status.readiness == ServerReadiness::kReady) ready_controllers.push_back(address);
    if (status.readiness != ServerReadiness::kDown) running_controllers.push_back(address);
  }
  if (running_controllers.empty()) return MakeError("no controller answers");
  const bool is_linearizable = !ready_controllers.empty();
  Result<AdminClient> client =
      CreateAdminClient({.state_directory = layout.directory,
                         .controllers = is_linearizable ? ready_controllers : running_controllers});
  if (!client) return MakeError(client.error());
  return FetchMapMembers(*client, is_linearizable, is_linearizable ? kMapRetryTime : 0s)
      .map([](const MapMembers& map) { return ChooseBootstrapAddresses(map.members, PlayerId{}); });
}

void PrintJson(const ClusterLayout& layout, const std::vector<ProcessStatus>& statuses,
               size_t unready_count, const Result<std::vector<Address>>& bootstrap_addresses) {
  using Json = nlohmann::ordered_json;
  Json document = {{"is_ready", unready_count == 0},
                   {"state_directory", layout.directory.string()},
                   {"secrets_directory", layout.GetSecretsDirectory().string()}};
  if (bootstrap_addresses) document["bootstrap_addresses"] = FormatAddresses(*bootstrap_addresses);
  for (const ProcessStatus& status : statuses) {
    const ProcessLayout& process = status.process;
    document["processes"].push_back({{"name", process.name},
                                     {"role", kProcessRoleNames[ToInteger(process.role)]},
                                     {"node_id", ToInteger(process.node_id)},
                                     {"site", status.site},
                                     {"state", DescribeState(status)},
                                     {"pid", status.process_id ? Json(*status.process_id) : Json()},
                                     {"listen", FormatAddress(process.listen)},
                                     {"http_listen", FormatAddress(process.http_listen)},
                                     {"log_file", layout.GetLogFile(process).string()}});
  }
  fmt::print("{}\n", document.dump(2));
}

void PrintTable(const ClusterLayout& layout, const std::vector<ProcessStatus>& statuses) {
  constexpr std::string_view kRow = "{:<15} {:<14} {:<14} {:<8} {:<21} {}\n";
  fmt::print(kRow, "NAME", "SITE", "STATE", "PID", "LISTEN", "HTTP");
  for (const ProcessStatus& status : statuses) {
    fmt::print(kRow, status.process.name, status.site, DescribeState(status),
               status.process_id ? std::to_string(*status.process_id) : "-",
               FormatAddress(status.process.listen), FormatAddress(status.process.http_listen));
  }
  fmt::print("\n{} of {} processes are ready. Secrets and logs are in {}\n",
             std::ranges::count(statuses, ServerReadiness::kReady, &ProcessStatus::readiness),
             statuses.size(), layout.directory.string());
}

}  // namespace

void AddStatusOptions(CLI::App& command, StatusOptions& options) {
  AddStateDirectoryOption(command, options.directory);
  AddJsonFlag(command, options.is_json);
}

Result<std::string> PrintClusterStatus(const StatusOptions& options) {
  const Result<ClusterLayout> layout = LoadCluster(options.directory);
  if (!layout) return MakeError(layout.error());
  const std::vector<ProcessStatus> statuses = ProbeProcesses(*layout);
  const bool accepts_joins = std::ranges::any_of(statuses, [](const ProcessStatus& status) {
    return status.process.role == ProcessRole::kMixer &&
           status.readiness == ServerReadiness::kReady;
  });
  const size_t unready_count = std::ranges::count_if(statuses, [&](const ProcessStatus& status) {
    return accepts_joins ? !IsSettled(status.readiness)
                         : status.readiness != ServerReadiness::kReady;
  });
  std::string problem = unready_count > 0 ? "not every process is ready" : "";
  if (options.is_json) {
    const auto addresses = FetchBootstrapAddresses(*layout, statuses);
    if (!addresses && problem.empty()) {
      problem = "cannot read bootstrap_addresses from the map: " + addresses.error();
    }
    PrintJson(*layout, statuses, unready_count, addresses);
  } else {
    PrintTable(*layout, statuses);
  }
  std::fflush(stdout);
  return problem;
}

void AddClusterStatusCommand(CLI::App& cluster) {
  CLI::App& command = *cluster.add_subcommand("status",
                                              "Show each process; exit with 1 unless joins and "
                                              "changes work, and each is ready, draining or full");
  const auto options = std::make_shared<StatusOptions>();
  AddStatusOptions(command, *options);
  SetAction(command, [options] {
    return PrintClusterStatus(*options).and_then([](const std::string& problem) -> Result<> {
      if (!problem.empty()) return MakeError(problem);
      return {};
    });
  });
}

}  // namespace localemix
