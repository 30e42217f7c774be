#include "cli/cluster_command.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "server/cluster/cluster_supervisor.h"
#include "server/cluster/deployment_topology.h"
#include "server/cluster/host_directories.h"
#include "server/process/files.h"

namespace localemix {
namespace {

constexpr uint16_t kDeploymentFirstPort = 7400;

struct DownOptions {
  std::filesystem::path directory;
  bool should_erase = false;
};

struct InitOptions {
  std::filesystem::path directory;
  std::filesystem::path topology_file;
  bool is_json = false;
};

Result<> EraseLocalCluster(const ClusterLayout& layout) {
  if (!HasHostDirectories(layout)) return EraseCluster(layout);
  return MakeError("--erase: " + layout.directory.string() +
                   " has the only ca.key of a cluster on other hosts; delete it by hand");
}

Result<> StopCluster(const DownOptions& options) {
  const bool was_running = FindClusterSupervisor(options.directory).has_value();
  if (auto result = StopClusterSupervisor(options.directory); !result) return result;
  fmt::print("{} in {}.\n", was_running ? "Stopped the cluster" : "No cluster is running",
             options.directory.string());
  if (!options.should_erase || !HasCluster(options.directory)) return {};
  return LoadCluster(options.directory).and_then(EraseLocalCluster).map([] {
    fmt::print("Erased its secrets, map and logs.\n");
  });
}

Result<> InitializeCluster(const InitOptions& options) {
  const Result<ClusterOptions> topology = LoadDeploymentTopology(
      options.topology_file, {.threads_per_mixer = 0, .first_port = kDeploymentFirstPort});
  if (!topology) return MakeError(topology.error());
  const Result<ClusterLayout> layout = PlanCluster(*topology, options.directory);
  if (!layout) return MakeError(layout.error());
  const Result<FileDescriptor> lock = CreateDirectories(options.directory).and_then([&] {
    return WaitForDirectoryLock(options.directory);
  });
  if (!lock) return MakeError(lock.error());
  if (HasCluster(options.directory)) {
    return MakeError("--state-directory " + options.directory.string() + " already has a cluster");
  }
  return WriteDeployment(*layout).map([&] {
    std::set<std::filesystem::path> directories;
    for (const ProcessLayout& process : layout->processes) {
      directories.insert(GetHostDirectory(*layout, process));
    }
    if (options.is_json) {
      return fmt::print("{}\n", nlohmann::json{{"host_directories", directories}}.dump(2));
    }
    fmt::print("{}\n", DescribeHosts(*layout));
    fmt::print("Copy the content of each directory into /var/lib/localemix on its host:\n");
    for (const auto& directory : directories) fmt::print("  {}\n", directory.string());
  });
}

void AddClusterDownCommand(CLI::App& cluster) {
  CLI::App& command = *cluster.add_subcommand("down", "Stop every process");
  const auto options = std::make_shared<DownOptions>();
  AddStateDirectoryOption(command, options->directory);
  command.add_flag("--erase", options->should_erase, "Also delete the secrets, map and logs");
  SetAction(command, [options] { return StopCluster(*options); });
}

void AddClusterInitCommand(CLI::App& cluster) {
  CLI::App& command =
      *cluster.add_subcommand("init", "Write the secrets and configuration for several hosts");
  const auto options = std::make_shared<InitOptions>();
  AddStateDirectoryOption(command, options->directory);
  AddJsonFlag(command, options->is_json);
  command.add_option("topology", options->topology_file, "TOML file with the sites and hosts")
      ->type_name("FILE")
      ->required();
  SetAction(command, [options] { return InitializeCluster(*options); });
}

}  // namespace

void AddClusterCommand(CLI::App& app) {
  CLI::App& cluster = *app.add_subcommand("cluster", "Start, show and stop a whole cluster");
  cluster.require_subcommand(1);
  AddClusterUpCommand(cluster);
  AddClusterStatusCommand(cluster);
  AddClusterDownCommand(cluster);
  AddClusterProcessCommands(cluster);
  AddClusterInitCommand(cluster);
  AddClusterResizeCommands(cluster);
}

}  // namespace localemix
