#include "server/cluster/cluster_supervisor.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <csignal>
#include <mutex>
#include <nlohmann/json.hpp>

#include "base/text.h"
#include "map/enum_names.h"
#include "net/clock.h"
#include "net/file_descriptor.h"
#include "net/socket_address.h"
#include "server/cluster/launcher.h"
#include "server/config/secrets.h"
#include "server/http/http_client.h"
#include "server/process/files.h"
#include "server/process/signals.h"

namespace localemix {
namespace {

namespace fs = std::filesystem;

// Holds the supervisor's process ID, which is valid only while the file is locked.
constexpr char kLockFile[] = "supervisor.lock";
constexpr char kAddressFile[] = "supervisor.address";
// Separate from admin.token, which an operator may replace while the supervisor runs.
constexpr char kTokenFile[] = "supervisor.token";
constexpr Duration kOperationTimeout = 60s;

Result<FileDescriptor> LockDirectory(const fs::path& directory) {
  if (auto result = CreateDirectories(directory); !result) return MakeError(result.error());
  const fs::path file = directory / kLockFile;
  FileDescriptor descriptor(open(file.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!descriptor.IsValid()) return MakeSystemError("cannot open " + file.string());
  const struct flock lock = {.l_type = F_WRLCK};
  if (fcntl(descriptor.GetValue(), F_OFD_SETLK, &lock) != 0) {
    return MakeError("the cluster in " + directory.string() + " is already running");
  }
  if (ftruncate(descriptor.GetValue(), 0) != 0 ||
      dprintf(descriptor.GetValue(), "%d", getpid()) < 0) {
    return MakeSystemError("cannot write " + file.string());
  }
  return descriptor;
}

struct LauncherLocks {
  std::mutex action_mutex;  // Held for a whole action.
  std::mutex state_mutex;   // Held to change the launcher, or to read it outside an action.
};

Result<> ApplyAction(Launcher& launcher, std::mutex& state_mutex, NodeId node_id,
                     ProcessAction action) {
  // A handover can take 30 s, during which the processes can still be listed.
  if (action == ProcessAction::kStop) launcher.TerminateProcess(node_id);
  const std::lock_guard lock(state_mutex);
  switch (action) {
    case ProcessAction::kStart:
      return launcher.StartProcess(node_id);
    case ProcessAction::kWipe:
      return launcher.WipeProcess(node_id);
    case ProcessAction::kStop:
    case ProcessAction::kKill:
      launcher.KillProcess(node_id);
      break;
    case ProcessAction::kPause:
      launcher.PauseProcess(node_id);
      break;
    case ProcessAction::kResume:
      launcher.ResumeProcess(node_id);
      break;
    case ProcessAction::kReload:
      launcher.SignalProcess(node_id, SIGHUP);
      break;
  }
  return {};
}

HttpResponse ListProcesses(const Launcher& launcher) {
  ProcessIds process_ids;
  for (const ProcessLayout& process : launcher.GetLayout().processes) {
    if (const auto id = launcher.GetProcessId(process.node_id)) process_ids[process.name] = *id;
  }
  return {.body = nlohmann::json(process_ids).dump()};
}

HttpResponse HandleAction(Launcher& launcher, std::mutex& state_mutex, const std::string& name,
                          const std::string& action_name) {
  const auto action = ParseEnumName<ProcessAction>("action", kProcessActionNames, action_name);
  if (!action) return MakeHttpError(404, action.error());
  // `cluster add-mixer` and `remove-mixer` change the file while the supervisor runs.
  Result<ClusterLayout> layout = LoadCluster(launcher.GetLayout().directory);
  if (!layout) return MakeHttpError(500, layout.error());
  {
    const std::lock_guard lock(state_mutex);
    launcher.SetLayout(std::move(*layout));
  }
  for (const ProcessLayout& process : launcher.GetLayout().processes) {
    if (process.name != name) continue;
    const Result<> result = ApplyAction(launcher, state_mutex, process.node_id, *action);
    return result ? ListProcesses(launcher) : MakeHttpError(500, result.error());
  }
  return MakeHttpError(404, "no process is named " + QuoteText(name));
}

void AddRoutes(HttpServer& server, Launcher& launcher, LauncherLocks& locks) {
  server.AddRoute(HttpMethod::kGet, "/v1/processes", [&](const HttpRequest& /*request*/) {
    const std::lock_guard lock(locks.state_mutex);
    return ListProcesses(launcher);
  });
  server.AddRoute(HttpMethod::kPost, "/v1/processes/(.+)/(.+)", [&](const HttpRequest& request) {
    const std::lock_guard lock(locks.action_mutex);
    return HandleAction(launcher, locks.state_mutex, request.path_parameters[0],
                        request.path_parameters[1]);
  });
}

Result<> StartProcesses(Launcher& launcher) {
  // With several hosts, readiness depends on when the others start.
  if (auto result = launcher.StartAll(); !result || launcher.GetLayout().options.hosts.size() > 1) {
    return result;
  }
  // A cluster that has lost its map stays up, because only a running controller can restore it.
  const ProcessLayout controller =
      launcher.GetLayout().GetProcesses(ProcessRole::kController).at(0);
  bool needs_restore = false;
  const Result<> result = launcher.WaitUntilReady(kOperationTimeout, [&] {
    needs_restore =
        FetchReadiness(launcher.GetLayout(), controller) == ServerReadiness::kStoreLostData;
    return needs_restore || WaitForControlSignal(0s) == ControlSignal::kTerminate;
  });
  return needs_restore ? Result<>() : result;
}

Result<ProcessIds> CallSupervisor(const ClusterLayout& layout, HttpMethod method,
                                  const std::string& path) {
  if (!FindClusterSupervisor(layout.directory)) {
    return MakeError("the cluster in " + layout.directory.string() + " is not running");
  }
  const Result<Address> address = ReadFile(layout.directory / kAddressFile).and_then(ParseAddress);
  if (!address) return MakeError("the cluster is still starting: " + address.error());
  const Result<std::string> token = LoadAdminToken(layout.directory / kTokenFile);
  if (!token) return MakeError(token.error());
  const Result<HttpResponse> response = SendHttpRequest({.server = *address,
                                                         .method = method,
                                                         .path = path,
                                                         .bearer_token = *token,
                                                         .timeout = kOperationTimeout});
  if (!response) return MakeError(response.error());
  if (response->status != 200) return MakeError(path + ": " + response->body);
  return nlohmann::json::parse(response->body).get<ProcessIds>();
}

}  // namespace

Result<> RunClusterSupervisor(const fs::path& directory,
                              const std::function<Result<ClusterLayout>()>& prepare_layout,
                              const std::function<Result<>()>& report_started) {
  BlockControlSignals();
  const Result<FileDescriptor> lock = LockDirectory(directory);
  if (!lock) return MakeError(lock.error());
  const auto layout = RemoveRecursively(directory / kAddressFile).and_then(prepare_layout);
  if (!layout) return MakeError(layout.error());
  const std::string token = GenerateBearerToken();
  if (auto result = WriteFileAtomically(directory / kTokenFile, token); !result) return result;

  Launcher launcher(*layout);
  LauncherLocks locks;
  HttpServer server(token);
  AddRoutes(server, launcher, locks);
  return StartProcesses(launcher)
      .and_then([&] { return server.Start(MakeIpv4Address(kLoopbackIp, 0)); })
      .and_then([&](const Address& address) {
        return WriteFileAtomically(directory / kAddressFile, FormatAddress(address));
      })
      .and_then(report_started)
      .map([] {
        while (WaitForControlSignal(1h) != ControlSignal::kTerminate) continue;
      });
}

std::optional<pid_t> FindClusterSupervisor(const fs::path& directory) {
  const FileDescriptor file(open((directory / kLockFile).c_str(), O_RDONLY | O_CLOEXEC));
  struct flock lock = {.l_type = F_WRLCK};
  if (fcntl(file.GetValue(), F_OFD_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) {
    return std::nullopt;
  }
  return ParseInteger<pid_t>(ReadToEnd(file, kLockFile).value_or(""));
}

Result<> StopClusterSupervisor(const fs::path& directory) {
  const std::optional<pid_t> process_id = FindClusterSupervisor(directory);
  if (!process_id) return {};
  const std::string operation = fmt::format("cannot stop the supervisor, process {}", *process_id);
  if (kill(*process_id, SIGTERM) != 0 && errno != ESRCH) return MakeSystemError(operation);
  if (WaitUntil([&] { return !FindClusterSupervisor(directory); }, kOperationTimeout)) return {};
  return MakeError(operation + ": timed out");
}

Result<> EraseCluster(const ClusterLayout& layout) {
  std::vector<fs::path> entries = {ClusterLayout{}.secrets_directory, kLockFile, kAddressFile,
                                   kTokenFile};
  for (const ProcessLayout& process : layout.processes) entries.emplace_back(process.name);
  entries.push_back(layout.GetLayoutFile());
  for (const fs::path& entry : entries) {
    if (auto result = RemoveRecursively(layout.directory / entry); !result) return result;
  }
  rmdir(layout.directory.c_str());  // Only if it is empty.
  return {};
}

Result<ProcessIds> FetchProcessIds(const ClusterLayout& layout) {
  return CallSupervisor(layout, HttpMethod::kGet, "/v1/processes");
}

Result<ProcessIds> RequestProcessAction(const ClusterLayout& layout, const ProcessLayout& process,
                                        ProcessAction action) {
  const std::string_view action_name = kProcessActionNames[ToInteger(action)];
  return CallSupervisor(layout, HttpMethod::kPost,
                        fmt::format("/v1/processes/{}/{}", process.name, action_name));
}

}  // namespace localemix
