#include "server/etcd/etcd_supervisor.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <csignal>

#include "net/clock.h"
#include "protocol/cipher.h"
#include "server/etcd/etcd_arguments.h"
#include "server/etcd/etcd_disk.h"
#include "server/etcd/etcd_rejoin.h"
#include "server/etcd/etcd_status_service.h"
#include "server/etcd/etcd_version.h"
#include "server/process/child_process.h"
#include "server/process/files.h"
#include "server/process/log.h"
#include "server/process/signals.h"

namespace localemix {
namespace {

constexpr Duration kMinStepInterval = 20ms;
constexpr Duration kMaxStepInterval = 500ms;
// Many election timeouts, plus the time that etcd needs to start.
constexpr Duration kStallTimeout = 15s;
// For a learner to catch up, and for the other members to request a founder's image.
constexpr Duration kTransferTimeout = 2min;

// A step fails only if the supervisor must exit. After any other failure, the next step retries.
class EtcdSupervisor {
 public:
  explicit EtcdSupervisor(const EtcdSettings& settings)
      : settings_(settings),
        own_member_(settings.GetOwnMember().client_address, settings.secrets_directory) {}

  Result<> Run() {
    Result<> result =
        CreateDirectories(settings_.data_directory)
            .and_then([&] {
              return server_.Start(settings_.supervisor_listen, settings_.secrets_directory);
            })
            .and_then([&](const Address& /*address*/) { return EnterStoppedState(); });
    while (result && WaitForControlSignal(step_interval_) != ControlSignal::kTerminate) {
      step_interval_ = std::min(step_interval_ * 5 / 4, kMaxStepInterval);
      result = etcd_ ? MonitorEtcd() : TryToStartEtcd();
    }
    if (etcd_) {
      etcd_->SendSignal(SIGTERM);  // A leader hands over before it exits.
      etcd_->WaitForExit(3s);
    }
    return result;
  }

 private:
  Result<> TryToStartEtcd() {
    if (quorum_) return quorum_->HasQuorum() ? StartLearner() : EnterStoppedState();
    const EtcdStatuses statuses = FetchEtcdStatuses(settings_);
    if (const auto source = FindImageSource(statuses, status_.member_id)) {
      return StartFromImage(*source);
    }
    quorum_ = FindQuorum(settings_, statuses);
    if (quorum_) return StartLearner();

    // Two equal rounds prove that all members were stopped at one instant between them.
    const bool is_stable = std::exchange(previous_statuses_, statuses) == statuses;
    const Result<size_t> founder = SelectBootstrapMember(settings_, statuses);
    if (!founder) return ReportWait(founder.error());
    if (!is_stable || settings_.members[*founder].name != settings_.name) return {};
    return FoundCluster(statuses);
  }

  Result<> StartLearner() {
    SetState(EtcdState::kRejoining);
    const Result<RaftMembers> members = ReplaceByLearner(settings_, *quorum_);
    if (!members) return ReportWait(members.error());
    const RaftMember* self = FindRaftMember(*members, settings_.GetOwnMember().peer_address);
    if (self == nullptr) return ReportWait("etcd does not list the new learner");
    status_.member_id = self->id;
    return SpawnEtcd(*members);
  }

  Result<> FoundCluster(const EtcdStatuses& statuses) {
    RaftMembers members;
    for (size_t index = 0; index < statuses.size(); ++index) {
      // etcd accepts an ID only once, and the log may end with an image that nobody started from.
      members.push_back({GenerateSeed(), FormatEtcdUrl(settings_.members[index].peer_address)});
      if (statuses[index]) status_.image_member_ids.push_back(statuses[index]->member_id);
    }
    const LogPosition position = status_.log.position;
    LogInfo("etcd_founding", {{"term", position.term}, {"index", position.index}});
    return CreateEtcdImage(newest_directory_, SelectFoundingTerm(statuses), members)
        .and_then([&](const EtcdImage& image) {
          status_.state = EtcdState::kInstalling;
          server_.PublishImage(status_, image);
          return StartVoter(image);
        });
  }

  Result<> StartFromImage(size_t source_index) {
    SetState(EtcdState::kInstalling);
    const Result<EtcdImage> image = FetchEtcdImage(settings_, source_index, status_.member_id);
    if (image) return StartVoter(*image);
    SetState(EtcdState::kStopped);
    return ReportWait(image.error());
  }

  Result<> StartVoter(const EtcdImage& image) {
    const Address& address = settings_.GetOwnMember().peer_address;
    const RaftMember* self = FindRaftMember(image.members, address);
    if (self == nullptr) return MakeError("the founder's `members` lack " + FormatEtcdUrl(address));
    status_.member_id = self->id;
    return InstallEtcdImage(GetOwnDirectory(), image, status_.member_id).and_then([&] {
      SetState(EtcdState::kVoting);
      return SpawnEtcd({});
    });
  }

  Result<> SpawnEtcd(const RaftMembers& members_to_join) {
    LogInfo("etcd_starting", {{"name", settings_.name}, {"is_learner", !members_to_join.empty()}});
    has_served_ = false;
    step_interval_ = kMinStepInterval;
    stall_deadline_ = ReadClock() + kStallTimeout;
    transfer_deadline_ = ReadClock() + kTransferTimeout;
    return ChildProcess::Spawn(MakeEtcdArguments(settings_, GetOwnDirectory(), members_to_join), {},
                               ProcessGroup::kInherited)
        .map([&](ChildProcess child) { etcd_ = std::move(child); });
  }

  Result<> MonitorEtcd() {
    if (const std::optional<int> exit_status = etcd_->WaitForExit(0s)) {
      const std::string reason = fmt::format("etcd exited with status {}", *exit_status);
      // A new image would fail in the same way, so the operator must see this.
      if (status_.state == EtcdState::kVoting && !has_served_) return MakeError(reason);
      return StopEtcd(reason);
    }
    if (own_member_.HasQuorum()) return ConfirmVoter();
    if (quorum_ && quorum_->HasQuorum()) return CheckOwnMembership();
    const EtcdStatuses statuses = FetchEtcdStatuses(settings_);
    const bool can_recover = CheckMembersAnswer(settings_, statuses).has_value();
    if (can_recover && !CanElectLeader(statuses)) return StopEtcd("a majority does not vote");
    quorum_ = FindQuorum(settings_, statuses);
    if (quorum_) return CheckOwnMembership();

    const bool is_installing = absl::c_any_of(statuses, [](const Result<EtcdStatus>& status) {
      return status && status->state == EtcdState::kInstalling;
    });
    if (!can_recover || is_installing) stall_deadline_ = ReadClock() + kStallTimeout;
    return ReadClock() < stall_deadline_ ? Result<>() : StopEtcd("the voters elect no leader");
  }

  // Called while this member serves linearizable reads.
  Result<> ConfirmVoter() {
    stall_deadline_ = ReadClock() + kStallTimeout;
    quorum_.reset();
    if (ReadClock() > transfer_deadline_) status_.image_member_ids.clear();
    SetState(EtcdState::kVoting);
    if (std::exchange(has_served_, true)) return {};
    LogInfo("etcd_serving", {{"name", settings_.name}});
    return RemoveOtherEtcdDirectories(settings_.data_directory, status_.member_id);
  }

  // Called while only other members do.
  Result<> CheckOwnMembership() {
    stall_deadline_ = ReadClock() + kStallTimeout;
    const Result<RaftMembers> members = quorum_->ListMembers();
    if (!members) return ReportWait(members.error());
    const RaftMember* self = FindRaftMember(*members, settings_.GetOwnMember().peer_address);
    if (self == nullptr || self->id != status_.member_id) return StopEtcd("it is not a member");
    if (!self->is_learner) return {};
    // etcd itself would promote a learner that has 90% of the log.
    if (!own_member_.HasCaughtUp()) {
      return ReadClock() < transfer_deadline_ ? Result<>() : StopEtcd("it does not catch up");
    }
    SetState(EtcdState::kVoting);
    const Result<RaftMembers> promotion = quorum_->PromoteLearner(self->id);
    if (!promotion) return ReportWait(promotion.error());
    step_interval_ = kMinStepInterval;
    return {};
  }

  Result<> StopEtcd(const std::string& reason) {
    LogWarning("etcd_stopping", {{"reason", reason}});
    etcd_.reset();
    return EnterStoppedState();
  }

  Result<> EnterStoppedState() {
    quorum_.reset();
    wait_reason_.clear();
    step_interval_ = kMinStepInterval;
    return ScanEtcdDisk(settings_.data_directory).map([&](const EtcdDisk& disk) {
      newest_directory_ = disk.newest_directory;
      status_ = {.member_id = GenerateSeed(), .log = disk.log};
      SetState(EtcdState::kStopped);
    });
  }

  void SetState(EtcdState state) {
    status_.state = state;
    server_.PublishStatus(status_);
  }

  std::filesystem::path GetOwnDirectory() const {
    return GetEtcdDirectory(settings_.data_directory, status_.member_id);
  }

  // Logs each new reason, except during the first steps, when the other members are starting too.
  Result<> ReportWait(const std::string& reason) {
    if (step_interval_ >= 4 * kMinStepInterval && std::exchange(wait_reason_, reason) != reason) {
      LogWarning("etcd_waiting", {{"reason", reason}});
    }
    return {};
  }

  const EtcdSettings& settings_;
  EtcdStatusServer server_;
  EtcdMembership own_member_;
  std::unique_ptr<EtcdMembership> quorum_;  // A member that had a quorum when last asked.
  EtcdStatus status_;
  std::filesystem::path newest_directory_;  // Holds `status_.log`.
  EtcdStatuses previous_statuses_;
  Duration step_interval_ = kMinStepInterval;
  std::string wait_reason_;

  std::optional<ChildProcess> etcd_;
  bool has_served_ = false;
  TimePoint stall_deadline_;
  TimePoint transfer_deadline_;
};

}  // namespace

Result<> RunEtcdSupervisor(const EtcdSettings& settings) {
  BlockControlSignals();
  std::signal(SIGHUP, SIG_IGN);  // etcd inherits this, and so survives a reload of its group.
  return CaptureProgramOutput({"etcd", "--version"}, 60s).and_then(CheckEtcdVersion).and_then([&] {
    return EtcdSupervisor(settings).Run();
  });
}

}  // namespace localemix
