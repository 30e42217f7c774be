#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/cluster_command.h"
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
  bool is_ready = false;
};

std::string_view DescribeState(const ProcessStatus& status) {
  if (status.is_ready) return "ready";
  return status.process_id ? "unready" : "down";
}

std::vector<ProcessStatus> ProbeProcesses(const ClusterLayout& layout) {
  const ProcessIds process_ids = FetchProcessIds(layout).value_or(ProcessIds{});
  std::vector<ProcessStatus> statuses(layout.processes.size());
  RunConcurrentTasks(statuses.size(), kProbeThreadCount, [&](size_t index, size_t /*thread*/) {
    const ProcessLayout& process = layout.processes[index];
    statuses[index] = {.process = process,
                       .site = layout.options.sites[ToInteger(process.site)],
                       .is_ready = IsProcessReady(layout, process)};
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

void PrintTable(const ClusterLayout& layout, const std::vector<ProcessStatus>& statuses,
                size_t unready_count) {
  constexpr std::string_view kRow = "{:<15} {:<14} {:<8} {:<8} {:<21} {}\n";
  fmt::print(kRow, "NAME", "SITE", "STATE", "PID", "LISTEN", "HTTP");
  for (const ProcessStatus& status : statuses) {
    fmt::print(kRow, status.process.name, status.site, DescribeState(status),
               status.process_id ? std::to_string(*status.process_id) : "-",
               FormatAddress(status.process.listen), FormatAddress(status.process.http_listen));
  }
  fmt::print("\n{} of {} processes are ready. Secrets and logs are in {}\n",
             statuses.size() - unready_count, statuses.size(), layout.directory.string());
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
  size_t unready_count = 0;
  for (const ProcessStatus& status : statuses) unready_count += status.is_ready ? 0 : 1;
  (options.is_json ? PrintJson : PrintTable)(*layout, statuses, unready_count);
  std::fflush(stdout);
  return unready_count;
}

void AddClusterStatusCommand(CLI::App& cluster) {
  CLI::App& command =
      *cluster.add_subcommand("status", "Show each process; exit with 1 unless all are ready");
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
