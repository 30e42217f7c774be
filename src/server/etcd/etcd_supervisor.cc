#include "server/etcd/etcd_supervisor.h"

#include <absl/algorithm/container.h>
#include <absl/strings/match.h>
#include <fmt/format.h>

#include <csignal>

#include "net/clock.h"
#include "protocol/cipher.h"
#include "server/etcd/etcd_arguments.h"
#include "server/etcd/etcd_disk.h"
#include "server/etcd/etcd_process.h"
#include "server/etcd/etcd_records.h"
#include "server/etcd/etcd_rejoin.h"
#include "server/etcd/etcd_status_service.h"
#include "server/etcd/etcd_verification.h"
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
constexpr Duration kMemberStallTimeout = 15s;
// For a learner to receive more data, and for the other members to request a founder's image.
constexpr Duration kTransferTimeout = 2min;
// etcd stores the ID of every removed learner for ever.
constexpr Duration kMinRejoinBackoff = 1s;
constexpr Duration kMaxRejoinBackoff = 10min;
// For another member's rejoin, if its supervisor does not answer.
constexpr Duration kSilentRejoinTimeout = 5s;
constexpr Duration kVerificationInterval = 30s;

// A step fails only if the supervisor must exit. After any other failure, the next step retries.
class EtcdSupervisor {
 public:
  EtcdSupervisor(const EtcdSettings& settings, const PermissionSources& sources)
      : settings_(settings),
        permissions_(settings_, sources),
        own_member_(settings.GetOwnMember().client_address, settings.secrets_directory) {}

  Result<> Run() {
    Result<> result =
        CreateDirectories(settings_.data_directory)
            .and_then([&] {
              return server_.Start(settings_.supervisor_listen, settings_.secrets_directory);
            })
            .and_then([&](const Address& /*address*/) {
              RemoveVerificationCopies(settings_);
              return EnterStoppedState();
            });
    while (result && WaitForControlSignal(step_interval_) != ControlSignal::kTerminate) {
      step_interval_ = std::min(step_interval_ * 5 / 4, kMaxStepInterval);
      result = etcd_ ? MonitorEtcd() : TryToStartEtcd();
    }
    if (!result) {
      WaitForImageTransfers();
    } else if (etcd_) {
      etcd_->GetChild().SendSignal(SIGTERM);  // A leader hands over before it exits.
      etcd_->GetChild().WaitForExit(3s);
    }
    return result;
  }

 private:
  Result<> TryToStartEtcd() {
    if (quorum_) {
      PollLostMembers();
      return quorum_->member->HasQuorum() ? StartLearner() : EnterStoppedState();
    }
    const EtcdStatuses statuses = FetchStatuses();
    if (const auto source = FindImageSource(statuses, status_.member_id)) {
      return StartFromImage(*source, statuses[*source]->history);
    }
    quorum_ = FindQuorum(settings_, statuses);
    if (quorum_) {
      rejoin_time_ = std::max(rejoin_time_, ReadClock());
      return StartLearner();
    }

    // Two equal rounds prove that all members were stopped at one instant between them.
    const bool is_stable = std::exchange(previous_statuses_, statuses) == statuses;
    const Result<size_t> founder = SelectBootstrapMember(settings_, statuses);
    if (!founder) return ReportWait(founder.error());
    if (!is_stable || settings_.members[*founder].name != settings_.name) return {};
    const bool needs_verification = status_.log.position > LogPosition{} && !verified_data_;
    return needs_verification ? VerifyNewestDirectory(statuses) : FoundCluster(statuses);
  }

  Result<> StartLearner() {
    SetState(EtcdState::kRejoining);
    if (ReadClock() < rejoin_time_) return {};
    // A learner that cannot run would block the other members' rejoins.
    const Result<RaftMembers> members =
        CheckDiskSpace(settings_.data_directory, /*data_size=*/0).and_then([&] {
          return ReplaceByLearner(settings_, *quorum_->member,
                                  std::bind_front(&EtcdSupervisor::DecidePreemption, this));
        });
    if (!members) return ReportWait(members.error());
    const RaftMember* self = FindRaftMember(*members, settings_.GetOwnMember().peer_address);
    if (self == nullptr) return ReportWait("etcd does not list the new learner");
    const Result<> result = CreateOwnDirectory(self->id, quorum_->history).and_then([&] {
      return SetLearnerMarker(GetOwnDirectory(), true);
    });
    return result ? SpawnEtcd(*members) : AbandonLearner(result.error());
  }

  // Each preemption extends the timeout, so two slow rejoins cannot end each other for ever.
  bool DecidePreemption(const EtcdMember& other) {
    const auto has_waited = [&](Duration timeout) {
      return ReadClock() > rejoin_time_ + (1 + preemption_count_) * timeout;
    };
    if (!has_waited(kSilentRejoinTimeout)) return false;
    const auto index = std::ranges::find(settings_.members, other.name, &EtcdMember::name) -
                       settings_.members.begin();
    if (!has_waited(kTransferTimeout) && FetchStatuses()[index]) return false;
    LogWarning("etcd_preempting_rejoin", {{"name", other.name}});
    ++preemption_count_;
    return true;
  }

  // The next steps select the founder again, without this directory if it is corrupt.
  Result<> VerifyNewestDirectory(const EtcdStatuses& statuses) {
    Result<EtcdImage> data = ReadEtcdImage(disk_.newest_directory);
    const Result<std::optional<std::string>> corruption =
        data ? FindCorruption(settings_, *data, SelectFoundingTerm(statuses))
             : std::optional(data.error());
    step_interval_ = kMinStepInterval;
    if (corruption && *corruption) {
      disk_.corrupt_directories[disk_.newest_directory] = **corruption;
      return EnterStoppedState();
    }
    // This may be the only copy of an acknowledged entry, so it must not be passed over.
    if (!corruption) LogWarning("etcd_not_verified", {{"error", corruption.error()}});
    verified_data_ = std::move(*data);
    return {};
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
    // A second read of the disk could return other bytes than the verified ones.
    return (verified_data_ ? std::move(*verified_data_) : ReadEtcdImage(disk_.newest_directory))
        .and_then([&](EtcdImage data) {
          EtcdImage image =
              AssignNewCluster(std::move(data), SelectFoundingTerm(statuses), members);
          if (CanLoseCommits(statuses, status_)) AppendKey(kForcedRecoveryKey, image);
          status_.state = EtcdState::kInstalling;
          status_.history.cluster_ids.push_back(image.cluster_id);
          transfer_deadline_ = ReadClock() + kTransferTimeout;
          server_.PublishImage(status_, image);
          return StartVoter(image, status_.history);
        });
  }

  Result<> StartFromImage(size_t source_index, const EtcdHistory& history) {
    SetState(EtcdState::kInstalling);
    const Result<EtcdImage> image = FetchEtcdImage(settings_, source_index, status_.member_id);
    if (image) return StartVoter(*image, history);
    SetState(EtcdState::kStopped);
    return ReportWait(image.error());
  }

  Result<> StartVoter(const EtcdImage& image, const EtcdHistory& history) {
    const Address& address = settings_.GetOwnMember().peer_address;
    const RaftMember* self = FindRaftMember(image.members, address);
    if (self == nullptr) return MakeError("the founder's `members` lack " + FormatEtcdUrl(address));
    return CreateOwnDirectory(self->id, history)
        .and_then([&] { return InstallEtcdImage(GetOwnDirectory(), image, status_.member_id); })
        .and_then([&] {
          SetState(EtcdState::kVoting);
          return SpawnEtcd({});
        });
  }

  Result<> CreateOwnDirectory(uint64_t member_id, const EtcdHistory& history) {
    status_.member_id = member_id;
    status_.history = history;
    return WriteDirectoryOrigin(GetOwnDirectory(), {disk_.next_sequence_number, history});
  }

  // A founder that cannot run etcd would be selected again, so the others must start without it.
  void WaitForImageTransfers() {
    if (status_.image_member_ids.empty()) return;
    SetState(EtcdState::kInstalling);
    const auto needs_image = [&](const Result<EtcdStatus>& status) {
      return status && status->member_id != status_.member_id &&
             absl::c_linear_search(status_.image_member_ids, status->member_id);
    };
    while (ReadClock() < transfer_deadline_ && absl::c_any_of(FetchStatuses(), needs_image)) {
      if (WaitForControlSignal(kMaxStepInterval) == ControlSignal::kTerminate) return;
    }
  }

  Result<> SpawnEtcd(const RaftMembers& members_to_join) {
    LogInfo("etcd_starting", {{"name", settings_.name}, {"is_learner", !members_to_join.empty()}});
    verified_data_.reset();
    has_served_ = false;
    is_learner_ = !members_to_join.empty();
    step_interval_ = kMinStepInterval;
    stall_deadline_ = ReadClock() + kMemberStallTimeout;
    transfer_deadline_ = ReadClock() + kTransferTimeout;
    verified_members_.clear();
    verification_time_ = {};
    const auto log_line = [](std::string_view line) {
      LogWarning("etcd_output", {{"line", line}});
    };
    return EtcdProcess::Spawn(MakeEtcdArguments(settings_, GetOwnDirectory(), members_to_join),
                              log_line)
        .map([&](std::unique_ptr<EtcdProcess> process) { etcd_ = std::move(process); });
  }

  Result<> MonitorEtcd() {
    if (const std::optional<int> exit_status = etcd_->GetChild().WaitForExit(0s)) {
      const std::string reason = fmt::format("etcd exited with status {}", *exit_status);
      if (has_served_) return StopEtcd(reason);
      // A new image would fail in the same way, so the operator must see this.
      return is_learner_ ? AbandonLearner(reason) : MakeError(reason);
    }
    PollLostMembers();
    if (own_member_.HasQuorum()) return ConfirmVoter();
    if (quorum_ && quorum_->member->HasQuorum()) return CheckOwnMembership();
    const EtcdStatuses statuses = FetchStatuses();
    const bool can_recover = CheckMembersAnswer(settings_, statuses).has_value();
    if (can_recover && !CanElectLeader(statuses)) return StopEtcd("a majority does not vote");
    quorum_ = FindQuorum(settings_, statuses);
    if (quorum_) return CheckOwnMembership();

    const bool is_installing = absl::c_any_of(statuses, [](const Result<EtcdStatus>& status) {
      return status && status->state == EtcdState::kInstalling;
    });
    if (!can_recover || is_installing) stall_deadline_ = ReadClock() + kMemberStallTimeout;
    return ReadClock() < stall_deadline_ ? Result<>() : StopEtcd("the voters elect no leader");
  }

  // Called while this member serves linearizable reads.
  Result<> ConfirmVoter() {
    stall_deadline_ = ReadClock() + kMemberStallTimeout;
    quorum_.reset();
    if (ReadClock() > transfer_deadline_) status_.image_member_ids.clear();
    SetState(EtcdState::kVoting);
    permissions_.RevokeMinRecoveryDisks();
    if (!std::exchange(has_served_, true)) {
      if (auto result = SetLearnerMarker(GetOwnDirectory(), false); !result) {
        LogWarning("etcd_cleanup_failed", {{"error", result.error()}});
      }
      LogInfo("etcd_serving", {{"name", settings_.name}});
    }
    return VerifyOwnStore();
  }

  // Runs periodically, and after each change of the members, because a learner copies the leader's
  // database.
  Result<> VerifyOwnStore() {
    if (ReadClock() < verification_time_) return {};
    const Result<RaftMembers> members = own_member_.ListMembers();
    if (!members) return {};
    std::set<uint64_t> member_ids;
    for (const RaftMember& member : *members) member_ids.insert(member.id);
    if (std::ranges::includes(verified_members_, member_ids) &&
        ReadClock() < verification_time_ + kVerificationInterval) {
      return {};
    }
    const auto verify = [&](int attempt_count) {
      return VerifyStoredMap(settings_.GetOwnMember().client_address, settings_.secrets_directory,
                             attempt_count);
    };
    Result<> result = verify(1);
    if (!result && !own_member_.HasQuorum()) return {};
    // Above its quota, etcd refuses even a read.
    const bool is_suspect =
        !result && !absl::StrContains(result.error(), "database space exceeded");
    if (is_suspect && CanReplaceOwnStore() && !(result = verify(kVerificationAttemptCount))) {
      const std::string reason = "its store is corrupt: " + result.error();
      return is_learner_ && verified_members_.empty() ? AbandonLearner(reason) : StopEtcd(reason);
    }
    if (!result) {
      LogWarning(is_suspect ? "etcd_not_verified" : "etcd_space_exceeded",
                 {{"error", result.error()}});
      verification_time_ = ReadClock() + kVerificationInterval;
      return {};
    }
    verified_members_ = member_ids;
    verification_time_ = ReadClock();
    rejoin_backoff_ = {};
    preemption_count_ = 0;
    return RemoveOtherEtcdDirectories(settings_.data_directory, status_.member_id);
  }

  // True if another member has an intact store, and a rejoin or a recovery can follow a stop.
  bool CanReplaceOwnStore() {
    EtcdStatuses statuses = FetchStatuses();
    const bool can_recover = CheckMembersAnswer(settings_, statuses).has_value();
    bool has_intact_store = false;
    for (size_t index = 0; index < statuses.size(); ++index) {
      const EtcdMember& member = settings_.members[index];
      if (member.name == settings_.name) {
        statuses[index] = EtcdStatus{};
      } else if (!has_intact_store && statuses[index] &&
                 statuses[index]->state == EtcdState::kVoting) {
        has_intact_store =
            VerifyStoredMap(member.client_address, settings_.secrets_directory, 1).has_value();
      }
    }
    return has_intact_store && (can_recover || CanElectLeader(statuses));
  }

  // Called while only other members do.
  Result<> CheckOwnMembership() {
    stall_deadline_ = ReadClock() + kMemberStallTimeout;
    const Result<RaftMembers> members = quorum_->member->ListMembers();
    if (!members) return ReportWait(members.error());
    const RaftMember* self = FindRaftMember(*members, settings_.GetOwnMember().peer_address);
    if (self == nullptr || self->id != status_.member_id) return StopEtcd("it is not a member");
    if (!self->is_learner) return {};
    // etcd itself would promote a learner that has 90% of the log.
    if (!own_member_.HasCaughtUp()) {
      const auto write_time = GetLastWriteTime(GetOwnDirectory());
      if (std::exchange(last_write_time_, write_time) != write_time) {
        transfer_deadline_ = ReadClock() + kTransferTimeout;
      }
      return ReadClock() < transfer_deadline_ ? Result<>() : AbandonLearner("it does not catch up");
    }
    SetState(EtcdState::kVoting);
    const Result<RaftMembers> promotion = quorum_->member->PromoteLearner(self->id);
    if (!promotion) return ReportWait(promotion.error());
    step_interval_ = kMinStepInterval;
    return {};
  }

  Result<> AbandonLearner(const std::string& reason) {
    rejoin_time_ = ReadClock() + rejoin_backoff_;
    const std::string message =
        fmt::format("{}; the next rejoin is in {} s", reason, rejoin_backoff_ / 1s);
    rejoin_backoff_ = std::clamp(2 * rejoin_backoff_, kMinRejoinBackoff, kMaxRejoinBackoff);
    return StopEtcd(message);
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
    verified_data_.reset();
    return ScanEtcdDisk(settings_.data_directory, disk_.corrupt_directories)
        .map([&](EtcdDisk disk) {
          disk_ = std::move(disk);
          for (const auto& [directory, error] : disk_.corrupt_directories) {
            LogError("etcd_data_corrupt", {{"directory", directory.native()}, {"error", error}});
          }
          status_ = {.member_id = GenerateSeed(),
                     .log = disk_.log,
                     .history = disk_.history,
                     .corrupt_position = disk_.corrupt_position,
                     .has_never_voted = disk_.has_never_voted};
          SetState(EtcdState::kStopped);
        });
  }

  void SetState(EtcdState state) {
    status_.state = state;
    status_.lost_members = settings_.lost_members;
    server_.PublishStatus(status_);
  }

  EtcdStatuses FetchStatuses() {
    EtcdStatuses statuses = FetchEtcdStatuses(settings_);
    for (size_t index = 0; index < statuses.size(); ++index) {
      if (statuses[index]) permissions_.RevokeLostMember(settings_.members[index].name);
    }
    SetState(status_.state);
    return statuses;
  }

  void PollLostMembers() {
    if (!settings_.lost_members.empty()) FetchStatuses();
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

  EtcdSettings settings_;
  RecoveryPermissions permissions_;  // Modifies `settings_`.
  EtcdStatusServer server_;
  EtcdMembership own_member_;
  std::optional<EtcdQuorum> quorum_;
  EtcdStatus status_;
  EtcdDisk disk_;                           // As of the last stop.
  std::optional<EtcdImage> verified_data_;  // Of `disk_`, until etcd starts.
  Duration rejoin_backoff_{};
  TimePoint rejoin_time_;     // When the current or next rejoin starts.
  int preemption_count_ = 0;  // Since the last complete rejoin.
  EtcdStatuses previous_statuses_;
  Duration step_interval_ = kMinStepInterval;
  std::string wait_reason_;

  std::unique_ptr<EtcdProcess> etcd_;
  bool is_learner_ = false;  // At its start.
  bool has_served_ = false;
  std::set<uint64_t> verified_members_;  // The IDs at the last verification of its store.
  TimePoint verification_time_;
  std::filesystem::file_time_type last_write_time_;
  TimePoint stall_deadline_;
  TimePoint transfer_deadline_;
};

}  // namespace

Result<> RunEtcdSupervisor(const EtcdSettings& settings, const PermissionSources& sources) {
  BlockControlSignals();
  std::signal(SIGHUP, SIG_IGN);  // etcd inherits this, and so survives a reload of its group.
  return CaptureProgramOutput({"etcd", "--version"}, 60s).and_then(CheckEtcdVersion).and_then([&] {
    return EtcdSupervisor(settings, sources).Run();
  });
}

}  // namespace localemix
