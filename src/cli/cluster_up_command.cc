#include <fcntl.h>

#include <array>
#include <cstdio>

#include "cli/cluster_command.h"
#include "cli/mixer_command.h"
#include "net/file_descriptor.h"
#include "server/cluster/cluster_supervisor.h"
#include "server/process/files.h"

namespace localemix {
namespace {

// What the background supervisor sends to its parent, unless it sends an error.
constexpr char kStartedMessage[] = "started";

struct UpOptions {
  StatusOptions status;
  ConfigOptions topology;
  bool is_foreground = false;
};

// Reuses an existing cluster, because its map holds its addresses and its members.
Result<ClusterLayout> PrepareLayout(const UpOptions& options) {
  const std::filesystem::path& directory = options.status.directory;
  Result<ClusterLayout> layout = HasCluster(directory) ? LoadCluster(directory) : ClusterLayout{};
  if (!layout) return layout;
  const Result<ClusterOptions> topology =
      LoadTopology(options.topology.file, options.topology.overrides, layout->options);
  if (!topology) return MakeError(topology.error());
  if (layout->processes.empty()) {
    layout = PlanCluster(*topology, directory);
    return layout.and_then(WriteCluster).and_then([&] { return layout; });
  }
  if (FormatTopology(*topology) == FormatTopology(layout->options)) return layout;
  return MakeError("the options differ from those in " + layout->GetLayoutFile().string() +
                   ": run `localemix cluster down --erase`, or pass another --state-directory");
}

Result<> RunSupervisor(const UpOptions& options, const std::function<Result<>()>& report_started) {
  return RunClusterSupervisor(
      options.status.directory, [&] { return PrepareLayout(options); }, report_started);
}

Result<> PrintStatus(const UpOptions& options) {
  return PrintClusterStatus(options.status).map([](const std::string& /*problem*/) {});
}

[[noreturn]] void RunDetachedSupervisor(const UpOptions& options, FileDescriptor parent_pipe) {
  setsid();
  const FileDescriptor null_device(open("/dev/null", O_RDWR | O_CLOEXEC));
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    dup2(null_device.GetValue(), stream);
  }
  // Fails if the user has interrupted the parent, which cancels the start.
  const auto report = [&](const char* message) -> Result<> {
    const FileDescriptor pipe = std::move(parent_pipe);
    if (dprintf(pipe.GetValue(), "%s", message) < 0) return MakeSystemError("cannot report");
    return {};
  };
  const Result<> result = RunSupervisor(options, [&] { return report(kStartedMessage); });
  if (!result) report(result.error().c_str());
  std::_Exit(result ? 0 : 1);
}

Result<> StartInBackground(const UpOptions& options) {
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return MakeSystemError("cannot create a pipe");
  const pid_t process_id = fork();
  if (process_id < 0) return MakeSystemError("cannot start the supervisor");
  if (process_id == 0) {
    close(pipe_ends[0]);
    RunDetachedSupervisor(options, FileDescriptor(pipe_ends[1]));
  }
  close(pipe_ends[1]);
  const Result<std::string> message = ReadToEnd(FileDescriptor(pipe_ends[0]), "the supervisor");
  if (!message) return MakeError(message.error());
  if (*message == kStartedMessage) return PrintStatus(options);
  return MakeError(message->empty() ? "the supervisor exited; retry with --foreground" : *message);
}

}  // namespace

void AddClusterUpCommand(CLI::App& cluster) {
  CLI::App& command =
      *cluster.add_subcommand("up", "Start mixers, controllers and etcd on this machine");
  command.footer(
      "Without options, starts one mixer in each of 12 sites, with generated secrets and free\n"
      "ports. A state directory that has a cluster is started again with its data.");
  const auto options = std::make_shared<UpOptions>();
  ConfigOptions& topology = options->topology;
  AddStatusOptions(command, options->status);
  command.add_flag("--foreground", options->is_foreground, "Do not detach; run until Ctrl-C");
  command.add_option("--topology", topology.file, "TOML topology; flags override its keys")
      ->type_name("FILE");
  AddOverrideOption(command, topology, "sites", "Site names, as NAME,...");
  AddOverrideOption(command, topology, "mixers_per_site", "Mixers in each site");
  AddOverrideOption(command, topology, "threads_per_mixer", "Worker threads of each mixer");
  AddOverrideOption(command, topology, "capacity", "Listeners of each mixer");
  AddOverrideOption(command, topology, "policy",
                    "Placement: deadline, min-sum, nearest, nearest-routed or central");
  AddOverrideOption(command, topology, "hearing_range", "Hearing range, in metres");
  AddEngineOptions(command, topology);
  AddOverrideOption(command, topology, "hosts", "Address to bind instead of 127.0.0.1");
  AddOverrideOption(command, topology, "first_port", "First of the consecutive ports to bind");
  SetAction(command, [options] {
    if (!options->is_foreground) return StartInBackground(*options);
    return RunSupervisor(*options, [&] { return PrintStatus(*options); });
  });
}

}  // namespace localemix
