#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/cluster_command.h"
#include "server/cluster/advertised_addresses.h"
#include "server/cluster/cluster_supervisor.h"
#include "server/cluster/launcher.h"
#include "server/process/concurrent_tasks.h"

namespace localemix {
namespace {

constexpr size_t kProbeThreadCount = 32;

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

void PrintJson(const ClusterLayout& layout, const std::vector<ProcessStatus>& statuses,
               size_t unready_count) {
  using Json = nlohmann::ordered_json;
  Json document = {{"is_ready", unready_count == 0},
                   {"state_directory", layout.directory.string()},
                   {"secrets_directory", layout.GetSecretsDirectory().string()}};
  for (const Address& address : layout.SelectBootstrapAddresses(PlayerId{})) {
    document["bootstrap_addresses"].push_back(FormatAddress(address));
  }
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

Result<size_t> PrintClusterStatus(const StatusOptions& options) {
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
  if (options.is_json) {
    PrintJson(ApplyAdvertisedAddresses(*layout), statuses, unready_count);
  } else {
    PrintTable(*layout, statuses);
  }
  std::fflush(stdout);
  return unready_count;
}

void AddClusterStatusCommand(CLI::App& cluster) {
  CLI::App& command = *cluster.add_subcommand("status",
                                              "Show each process; exit with 1 unless joins and "
                                              "changes work, and each is ready, draining or full");
  const auto options = std::make_shared<StatusOptions>();
  AddStatusOptions(command, *options);
  SetAction(command, [options] {
    return PrintClusterStatus(*options).and_then([](size_t unready_count) -> Result<> {
      if (unready_count > 0) return MakeError("not every process is ready");
      return {};
    });
  });
}

}  // namespace localemix
