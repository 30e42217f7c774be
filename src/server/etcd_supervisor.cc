#include "server/etcd_supervisor.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>

#include "net/clock.h"
#include "server/child_process.h"
#include "server/etcd_arguments.h"
#include "server/etcd_status_service.h"
#include "server/files.h"
#include "server/log.h"
#include "server/signals.h"

namespace localemix {
namespace {

using Statuses = std::vector<Result<EtcdStatus>>;

constexpr Duration kMinStepInterval = 20ms;
constexpr Duration kMaxStepInterval = 500ms;
// Several election timeouts, plus the time that etcd needs to start.
constexpr Duration kStallTimeout = 5s;

class EtcdSupervisor {
 public:
  explicit EtcdSupervisor(const EtcdSettings& settings)
      : settings_(settings),
        peer_url_(GetOwnPeerUrl(settings)),
        rejoin_marker_(settings.data_directory / "rejoining"),
        is_rejoining_(std::filesystem::exists(rejoin_marker_)) {}

  Result<> Run() {
    if (auto result = CreateDirectories(settings_.data_directory); !result) return result;
    EtcdStatusServer server(settings_.secrets_directory, [this] { return GetStatus(); });
    if (auto result = server.Start(settings_.supervisor_listen); !result) return result;
    while (WaitForControlSignal(step_interval_) != ControlSignal::kTerminate) {
      step_interval_ = std::min(step_interval_ * 5 / 4, kMaxStepInterval);
      if (auto result = etcd_ ? MonitorEtcd() : StartEtcdIfSafe(); !result) return result;
    }
    if (etcd_) {
      etcd_->SendSignal(SIGTERM);  // A leader hands over before it exits.
      etcd_->WaitForExit(3s);
    }
    return {};
  }

 private:
  Result<EtcdStatus> GetStatus() const {
    return ReadLogPosition(GetEtcdDirectory(settings_)).map([&](LogPosition log) {
      return EtcdStatus{log, is_running_, is_rejoining_, has_failed_};
    });
  }

  Result<> StartEtcdIfSafe() {
    const Statuses statuses = FetchEtcdStatuses(settings_);
    quorum_ = FindQuorum(statuses);
    const Result<RaftMembers> members =
        quorum_ ? ReplaceByLearner(statuses)
                : CheckRecoveryTurn(statuses).map([] { return RaftMembers{}; });
    if (!members) {
      ReportWait(members.error());
      return {};
    }
    LogInfo("etcd_starting", {{"name", settings_.name}, {"is_learner", !members->empty()}});
    is_running_ = true;
    step_interval_ = kMinStepInterval;
    return ChildProcess::Spawn(MakeEtcdArguments(settings_, *members), {}, ProcessGroup::kInherited)
        .map([&](ChildProcess child) { etcd_ = std::move(child); });
  }

  Result<> MonitorEtcd() {
    if (const std::optional<int> status = etcd_->WaitForExit(0s)) {
      if (!is_rejoining_) return MakeError(fmt::format("etcd exited with status {}", *status));
      LogWarning("etcd_rejoin_failed", {{"exit_status", *status}});
      etcd_.reset();
      has_failed_ = true;
      is_running_ = false;
    } else if (is_rejoining_) {
      if (const Result<> result = FinishRejoin(); !result) ReportWait(result.error());
    }
    return {};
  }

  std::optional<EtcdMembership> FindQuorum(const Statuses& statuses) const {
    std::vector<std::pair<EtcdMembership, std::future<bool>>> probes;
    for (size_t index = 0; index < statuses.size(); ++index) {
      if (!statuses[index] || !statuses[index]->is_running || !HasSeenLeader(*statuses[index])) {
        continue;
      }
      const EtcdMembership member(settings_.members[index].client_address,
                                  settings_.secrets_directory);
      probes.emplace_back(member,
                          std::async(std::launch::async, &EtcdMembership::HasQuorum, member));
    }
    for (auto& [member, has_quorum] : probes) {
      if (has_quorum.get()) return member;
    }
    return std::nullopt;
  }

  // Replaces this member by a learner with an empty disk. It can be repeated after any failure.
  Result<RaftMembers> ReplaceByLearner(const Statuses& statuses) {
    Result<RaftMembers> members = quorum_->ListMembers();
    if (!members) return members;
    RaftMembers obsolete_members;
    for (const RaftMember& member : *members) {
      const bool is_self = member.peer_url == peer_url_;
      // etcd allows one learner, so one whose supervisor is gone must not block the others.
      if (member.is_learner && !is_self && IsSupervised(statuses, member)) {
        return MakeError("another member is catching up: " + member.peer_url);
      }
      if (member.is_learner || is_self) obsolete_members.push_back(member);
    }
    if (auto result = WriteFileAtomically(rejoin_marker_, ""); !result) {
      return MakeError(result.error());
    }
    is_rejoining_ = true;
    for (const RaftMember& member : obsolete_members) {
      if (auto result = quorum_->RemoveMember(member.id); !result) return result;
    }
    return RemoveRecursively(GetEtcdDirectory(settings_)).and_then([&] {
      return quorum_->AddLearner(peer_url_);
    });
  }

  bool IsSupervised(const Statuses& statuses, const RaftMember& member) const {
    for (size_t index = 0; index < statuses.size(); ++index) {
      if (FormatEtcdUrl(settings_.members[index].peer_address) == member.peer_url) {
        return statuses[index].has_value();
      }
    }
    return false;
  }

  Result<> FinishRejoin() {
    if (!quorum_ || !quorum_->HasQuorum()) quorum_ = FindQuorum(FetchEtcdStatuses(settings_));
    if (!quorum_) return MakeError("no quorum");
    const Result<RaftMembers> members = quorum_->ListMembers();
    if (!members) return MakeError(members.error());
    const auto self = std::find_if(members->begin(), members->end(), [&](const RaftMember& member) {
      return member.peer_url == peer_url_;
    });
    if (self == members->end()) {
      etcd_->SendSignal(SIGKILL);
      return MakeError("this member was removed");
    }
    if (self->is_learner) return quorum_->PromoteLearner(self->id).map([](const RaftMembers&) {});
    LogInfo("etcd_promoted", {{"name", settings_.name}});
    return RemoveRecursively(rejoin_marker_).map([&] { is_rejoining_ = false; });
  }

  // Succeeds if this member may start with the disk that it has.
  Result<> CheckRecoveryTurn(const Statuses& statuses) {
    const std::vector<std::string>& lost_members = settings_.lost_members;
    std::vector<EtcdStatus> members;
    size_t own_index = 0;
    size_t running_count = 0;
    for (size_t index = 0; index < statuses.size(); ++index) {
      const std::string& name = settings_.members[index].name;
      if (std::count(lost_members.begin(), lost_members.end(), name) > 0) continue;
      if (!statuses[index]) {
        return MakeError(fmt::format(
            "no quorum, and {0} may have newer data ({1}); start it, or pass --lost-members {0}",
            name, statuses[index].error()));
      }
      if (name == settings_.name) own_index = members.size();
      running_count += statuses[index]->is_running ? 1 : 0;
      members.push_back(*statuses[index]);
    }
    if (std::exchange(running_count_, running_count) != running_count) {
      stall_time_ = ReadClock() + kStallTimeout;
    }
    const RecoveryView view{members, lost_members.size(), ReadClock() >= stall_time_};
    if (CanBootstrap(view, own_index) || CanRestart(view, own_index)) return {};
    return MakeError("no quorum; members with newer data start first");
  }

  // Logs each new reason, except during the first steps, when the other members are starting too.
  void ReportWait(const std::string& reason) {
    if (step_interval_ < 4 * kMinStepInterval || reason == wait_reason_) return;
    wait_reason_ = reason;
    LogWarning("etcd_waiting", {{"reason", reason}});
  }

  const EtcdSettings& settings_;
  const std::string peer_url_;
  const std::filesystem::path rejoin_marker_;  // Exists from before the removal to the promotion.
  std::atomic<bool> is_rejoining_;
  std::atomic<bool> is_running_ = false;
  std::atomic<bool> has_failed_ = false;
  std::optional<ChildProcess> etcd_;
  std::optional<EtcdMembership> quorum_;
  Duration step_interval_ = kMinStepInterval;
  size_t running_count_ = 0;
  TimePoint stall_time_ = kDistantFuture;
  std::string wait_reason_;
};

}  // namespace

Result<> RunEtcdSupervisor(const EtcdSettings& settings) {
  BlockControlSignals();
  std::signal(SIGHUP, SIG_IGN);  // etcd inherits this, and so survives a reload of its group.
  return EtcdSupervisor(settings).Run();
}

}  // namespace localemix
