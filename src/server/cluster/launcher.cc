#include "server/cluster/launcher.h"

#include <fmt/format.h>

#include <csignal>
#include <deque>
#include <fstream>

#include "base/text.h"
#include "map/enum_names.h"
#include "net/clock.h"
#include "net/socket_address.h"
#include "server/config/secrets.h"
#include "server/etcd/etcd_membership.h"
#include "server/http/http_client.h"
#include "server/process/files.h"

namespace localemix {
namespace {

constexpr Duration kReadinessInterval = 25ms;
constexpr Duration kReadinessTimeout = 2s;
// The processes of a killed supervisor hold their ports until the kernel has ended every thread.
constexpr Duration kPortReleaseTimeout = 1s;
constexpr size_t kQuotedLogLines = 5;

bool ArePortsFree(const ProcessLayout& process) {
  if (!CanBind(process.http_listen, SOCK_STREAM)) return false;
  if (process.role != ProcessRole::kEtcd) return CanBind(process.listen, SOCK_DGRAM);
  return CanBind(process.listen, SOCK_STREAM) && CanBind(process.supervisor_listen, SOCK_STREAM);
}

}  // namespace

std::string DescribeFailure(const ClusterLayout& layout, NodeId node_id, std::string_view failure) {
  const ProcessLayout& process = layout.GetProcess(node_id);
  std::ifstream log(layout.GetLogFile(process));
  std::deque<std::string> lines;
  for (std::string line; std::getline(log, line);) {
    lines.push_back(line);
    if (lines.size() > kQuotedLogLines) lines.pop_front();
  }
  return fmt::format("{} {}. {} ends with:\n{}", process.name, failure,
                     layout.GetLogFile(process).string(), fmt::join(lines, "\n"));
}

bool IsLocalProcess(const ClusterLayout& layout, const ProcessLayout& process) {
  return CanBind({.ip = process.listen.ip}, SOCK_DGRAM) &&
         std::filesystem::exists(layout.GetConfigFile(process));
}

ServerReadiness FetchReadiness(const ClusterLayout& layout, const ProcessLayout& process) {
  if (process.role == ProcessRole::kEtcd) {
    EtcdMembership member(process.http_listen, layout.GetSecretsDirectory());
    if (!member.HasCaughtUp()) return ServerReadiness::kDown;
    return member.HasQuorum() ? ServerReadiness::kReady : ServerReadiness::kNoQuorum;
  }
  // A host's ca.crt lacks the authority of an operator's own HTTPS certificate.
  const bool is_local = CanBind({.ip = process.http_listen.ip}, SOCK_DGRAM);
  const Result<HttpResponse> response =
      SendHttpRequest({.server = process.http_listen,
                       .path = "/readyz",
                       .timeout = kReadinessTimeout,
                       .ca_file = layout.GetSecretsDirectory() / kCaCertificateFile,
                       .verifies_server = !is_local});
  if (!response) return ServerReadiness::kDown;
  if (response->status == 200) return ServerReadiness::kReady;
  return ParseEnumName<ServerReadiness>("readiness", kReadinessNames, TrimText(response->body))
      .value_or(ServerReadiness::kStarting);
}

Launcher::Launcher(ClusterLayout layout, std::filesystem::path program)
    : layout_(std::move(layout)), program_(std::move(program)) {}

Result<> Launcher::StartAll() {
  const TimePoint deadline = ReadClock() + kPortReleaseTimeout;
  for (const ProcessLayout& process : layout_.processes) {
    if (!IsLocalProcess(layout_, process)) continue;
    WaitUntil([&] { return ArePortsFree(process); }, deadline - ReadClock());
    if (auto result = StartProcess(process.node_id); !result) return result;
  }
  if (children_.empty()) {
    return MakeError(layout_.GetLayoutFile().string() +
                     ": no process has a `listen` address of this machine");
  }
  return {};
}

Result<> Launcher::WaitUntilReady(Duration timeout, const std::function<bool()>& is_cancelled) {
  const TimePoint deadline = ReadClock() + timeout;
  // Descending IDs are the order of dependence: etcd, controllers, mixers.
  for (auto pending = children_.rbegin(); pending != children_.rend();) {
    if (is_cancelled && is_cancelled()) return MakeError("the start was cancelled");
    for (const auto& [node_id, child] : children_) {
      if (const std::optional<int> status = child.WaitForExit(0s)) {
        return MakeError(
            DescribeFailure(layout_, node_id, fmt::format("exited with status {}", *status)));
      }
    }
    const ServerReadiness readiness = FetchReadiness(layout_, layout_.GetProcess(pending->first));
    if (HasFinishedStartup(readiness)) {
      ++pending;
    } else if (ReadClock() < deadline) {
      SleepUntil(ReadClock() + kReadinessInterval);
    } else {
      return MakeError(DescribeFailure(layout_, pending->first,
                                       fmt::format("is not ready after {} s: {}", timeout / 1s,
                                                   kReadinessNames[ToInteger(readiness)])));
    }
  }
  return {};
}

Result<> Launcher::StartProcess(NodeId node_id) {
  if (GetProcessId(node_id)) return {};
  const ProcessLayout& process = layout_.GetProcess(node_id);
  const std::string command(kProcessRoleNames[ToInteger(process.role)]);
  return ChildProcess::Spawn({program_, command, "--config", layout_.GetConfigFile(process)},
                             layout_.GetLogFile(process))
      .map([&](ChildProcess child) { children_.insert_or_assign(node_id, std::move(child)); });
}

void Launcher::KillProcess(NodeId node_id) { children_.erase(node_id); }

void Launcher::TerminateProcess(NodeId node_id, Duration timeout) const {
  if (!children_.contains(node_id)) return;
  const ChildProcess& child = children_.at(node_id);
  child.SendSignal(SIGTERM);
  child.SendSignal(SIGCONT);
  child.WaitForExit(timeout);
}

void Launcher::StopProcess(NodeId node_id, Duration timeout) {
  TerminateProcess(node_id, timeout);
  KillProcess(node_id);
}

Result<> Launcher::WipeProcess(NodeId node_id) {
  KillProcess(node_id);
  return RemoveRecursively(layout_.GetDataDirectory(layout_.GetProcess(node_id)));
}

void Launcher::PauseProcess(NodeId node_id) { SignalProcess(node_id, SIGSTOP); }

void Launcher::ResumeProcess(NodeId node_id) { SignalProcess(node_id, SIGCONT); }

void Launcher::SignalProcess(NodeId node_id, int signal_number) {
  if (children_.contains(node_id)) children_.at(node_id).SendSignal(signal_number);
}

std::optional<pid_t> Launcher::GetProcessId(NodeId node_id) const {
  const auto child = children_.find(node_id);
  if (child == children_.end() || child->second.WaitForExit(0s)) return std::nullopt;
  return child->second.GetProcessId();
}

}  // namespace localemix
