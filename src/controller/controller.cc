#include "controller/controller.h"

#include <fmt/core.h>

#include "controller/backup_merge.h"
#include "controller/command_queue.h"
#include "controller/default_capacity.h"
#include "controller/election.h"
#include "controller/map_publisher.h"
#include "controller/recording_collector.h"
#include "controller/store_repairer.h"
#include "controller/telemetry/telemetry_service.h"

namespace localemix {
namespace {

// The resolution of the controller's timers.
constexpr Duration kTickInterval = 10ms;
constexpr Duration kCapacityCheckInterval = 1s;

MapChange MakeInitialChange(const InitialMap& initial_map) {
  MapChange change{.policy = initial_map.policy,
                   .world_settings = initial_map.world_settings,
                   .members = {.upserted = initial_map.members}};
  for (const std::string& name : initial_map.site_names) {
    change.sites.upserted.push_back({static_cast<SiteId>(change.sites.upserted.size()), name});
  }
  return change;
}

}  // namespace

class Controller::Impl {
 public:
  Impl(const ControllerConfig& config, DatagramSink& sink, MapStore& store, TaskRunner& task_runner)
      : config_(config),
        initial_map_(MakeInitialChange(config.initial_map)),
        deployment_id_(ComputeDeploymentId(config.authority_digest, initial_map_)),
        store_(store),
        task_runner_(task_runner),
        network_({.node_id = config.node_id,
                  .keys = config.peer_keys,
                  .clock_origin = config.clock_origin,
                  .seed = config.seed,
                  .cipher = config.cipher},
                 sink),
        replica_(network_, task_runner),
        log_(store, replica_, task_runner, HashInteger(config.seed) + ToInteger(config.node_id),
             std::bind_front(&Impl::HandleDelta, this)),
        maintainer_(GetMap()),
        survey_(config.node_id, initial_map_.members.upserted, HashInteger(config.seed), network_,
                GetMap(), log_),
        deliveries_(config.node_id, network_, GetMap()),
        updates_(network_, GetMap(), config.seed),
        recordings_(network_, GetMap(), config.seed),
        publisher_(network_, replica_, log_, maintainer_, updates_, config.clock_origin,
                   std::bind_front(&Impl::HandleEpochReply, this)),
        repairer_(config_, network_, GetMap(), log_, survey_),
        backups_(config.backup_store, deployment_id_, GetMap(), log_),
        commands_(config.node_id, config.clock_origin, initial_map_, deployment_id_, GetMap(), log_,
                  survey_, backups_),
        forwarder_(network_, config.seed),
        telemetry_(network_, GetMap(), config_.clock_origin, config.seed) {
    counters_.deployment_id = deployment_id_;
    if (config.backup_store)
      backup_at_start_ = config.backup_store->FindNewestBackup(deployment_id_);
    log_.ObserveEpoch(backup_at_start_.epoch);
    network_.SetMembers(config.initial_map.members);
    network_.SetHandler(PeerChannel::kReport,
                        [this](TimePoint arrival, NodeId sender, ByteView message) {
                          if (placement_) placement_->HandleReport(arrival, sender, message);
                        });
  }

  TimePoint Poll(TimePoint now) {
    now_ = now;
    store_.Poll(now);
    log_.ObserveEpoch(network_.GetHighestCitedEpoch());
    survey_.Poll(now);
    UpdateLeadership();
    if (placement_) {
      placement_->Poll(now, network_.GetSiteMatrix());
      placement_->SendStandbyHints(network_);
    }
    forwarder_.Poll(now);
    telemetry_.Poll(now, placement_.get());
    commands_.Poll(now, IsLeader());
    backups_.Poll(now, survey_.HasHeardMixers());
    repairer_.Poll(now);
    if (!log_.HasProposal()) ProposeNextDelta();
    log_.Poll(now, IsLeader());
    deliveries_.Poll(now);
    updates_.Poll(now);
    recordings_.Poll(now);
    replica_.ReportConflicts(now);
    // Any earlier, it could cite an epoch of a rolled-back store, below those of its last run.
    if (log_.HasCompletedRead(1) && survey_.HasHeardMixers()) {
      network_.SetEpoch(log_.GetHighestSeenEpoch());
    }
    return std::min({store_.Poll(now), network_.Poll(now), now + kTickInterval});
  }

  ControllerStatus GetStatus() const {
    ControllerStatus status = counters_;
    status.node_id = config_.node_id;
    status.store_fault = log_.GetStoreFault();
    status.has_leader = IsLeader() || ReachesActiveLeader(GetMap(), log_, network_);
    status.has_survey_timed_out = survey_.HasTimedOut(now_);
    status.leader = GetMap().GetLeader();
    status.is_leader = IsLeader();
    status.store_error = log_.GetStoreError();
    if (log_.IsRolledBack()) {
      status.lost_epoch = log_.GetHighestSeenEpoch();
      status.lost_branch_epoch = log_.GetLostBranchEpoch();
    }
    if (const NodeId id = survey_.FindSilentMember();
        status.store_fault == StoreFault::kLostData && id != kNoNode) {
      status.store_error += fmt::format(". Member {} has not told its epoch", ToInteger(id));
    }
    for (const std::string& file : backups_.ListConflictFiles()) {
      if (status.store_fault != StoreFault::kLostData) break;
      status.store_error += fmt::format(". Controller {} has saved a conflicting map as {}",
                                        ToInteger(config_.node_id), file);
    }
    if (status.store_fault == StoreFault::kLostData &&
        backup_at_start_.epoch > GetMap().GetEpoch()) {
      status.store_error +=
          fmt::format(". Controller {} has a backup of epoch {} in {}", ToInteger(config_.node_id),
                      ToInteger(backup_at_start_.epoch), backup_at_start_.file);
    }
    status.version = GetMap().GetVersion();
    status.backup_error = backups_.GetError();
    status.store_failures = log_.GetFailureCount();
    status.peers = network_.GetCounters();
    if (placement_) {
      status.mixers = placement_->ListMixers();
      status.placement = placement_->GetStatus();
    }
    return status;
  }

 private:
  friend class Controller;

  bool IsLeader() const { return placement_ != nullptr; }
  const LocaleMap& GetMap() const { return replica_.GetMap(); }

  void UpdateLeadership() {
    if (!ShouldLead(config_.node_id, GetMap(), log_, network_, survey_)) {
      placement_.reset();
    } else if (!placement_) {
      placement_ = std::make_shared<PlacementService>(GetMap(), task_runner_);
      ++counters_.elections;
    }
  }

  void ProposeNextDelta() {
    if (commands_.IsPreparingRestore()) return ProposeCommands();
    if (ShouldClaimLeadership(config_.node_id, GetMap(), log_, network_, survey_)) {
      MapChange change;
      if (GetMap().GetEpoch() == kNoEpoch) change = initial_map_;
      change.leader = config_.node_id;
      log_.ProposeDelta(GetMap().MakeDelta(std::move(change)), nullptr);
      return;
    }
    // The sources take turns, so that none can starve another.
    constexpr std::array kSources = {&Impl::ProposePlacement, &Impl::ProposeCommands,
                                     &Impl::ProposeMaintenance, &Impl::ProposeCapacities};
    for (size_t count = 0; count < kSources.size() && !log_.HasProposal(); ++count) {
      std::invoke(kSources[proposal_turn_++ % kSources.size()], this);
    }
  }

  void ProposeCommands() { commands_.ProposeCommands(); }

  void ProposeMaintenance() {
    if (!IsLeader()) return;
    if (auto change = maintainer_.TakeChange(config_.clock_origin.ToUnixTime(now_))) {
      log_.ProposeDelta(GetMap().MakeDelta(std::move(*change)), nullptr);
    }
  }

  void ProposeCapacities() {
    if (!IsLeader() || now_ < next_capacity_check_time_) return;
    next_capacity_check_time_ = now_ + kCapacityCheckInterval;
    if (auto change = PlanDefaultCapacities(GetMap(), placement_->ListMixers())) {
      log_.ProposeDelta(GetMap().MakeDelta(std::move(*change)), nullptr);
    }
  }

  void HandleEpochReply(NodeId sender, const EpochReply& reply) {
    survey_.HandleReply(sender, reply);
    deliveries_.HandleReply(sender, reply);
  }

  void ProposePlacement() {
    std::optional<PlacementChange> change = placement_ ? placement_->TakeChange() : std::nullopt;
    if (!change) return;
    log_.ProposeDelta(GetMap().MakeDelta({.placement = std::move(*change)}),
                      [placement = placement_](bool) { placement->FinishChange(); });
  }

  void HandleDelta(const MapDelta& delta, ByteView encoded_delta, bool is_own) {
    if (delta.IsSnapshot() || !delta.change.members.IsEmpty()) {
      network_.SetMembers(GetMap().GetMembers());
    }
    // Either may replace the placement that a running solve is based on.
    if (!is_own || delta.IsSnapshot()) placement_.reset();
    if (placement_) placement_->HandleDelta(delta);
    ReportEpochEvent(EpochEventKind::kApplied);
    if (!is_own) return;
    ++counters_.committed_epochs;
    counters_.committed_bytes += encoded_delta.size();
    publisher_.PublishDelta(encoded_delta);
    ReportEpochEvent(EpochEventKind::kAcknowledged);
  }

  void ReportEpochEvent(EpochEventKind kind) const {
    if (config_.epoch_observer) {
      config_.epoch_observer(kind, GetMap().GetVersion());
    }
  }

  const ControllerConfig config_;
  const MapChange initial_map_;
  const Digest deployment_id_;
  MapStore& store_;
  TaskRunner& task_runner_;
  PeerNetwork network_;
  MapReplica replica_;
  MapLog log_;
  MapMaintainer maintainer_;
  EpochSurvey survey_;
  DeliveryMonitor deliveries_;
  UpdateRelay updates_;
  RecordingCollector recordings_;
  MapPublisher publisher_;
  StoreRepairer repairer_;
  BackupScheduler backups_;
  CommandQueue commands_;
  RequestForwarder forwarder_;
  TelemetryService telemetry_;
  std::shared_ptr<PlacementService> placement_;  // Null unless this controller leads.
  SavedBackup backup_at_start_;  // Shows a loss even if every other disk is old or empty.
  size_t proposal_turn_ = 0;
  TimePoint now_{};
  TimePoint next_capacity_check_time_ = kDistantPast;
  ControllerStatus counters_;
};

Controller::Controller(const ControllerConfig& config, DatagramSink& sink, MapStore& store,
                       TaskRunner& task_runner)
    : impl_(std::make_unique<Impl>(config, sink, store, task_runner)) {}

Controller::~Controller() = default;

void Controller::ReceiveDatagram(TimePoint arrival, const Address& source, ByteView datagram) {
  impl_->network_.ReceiveDatagram(arrival, source, datagram);
}

TimePoint Controller::Poll(TimePoint now) { return impl_->Poll(now); }

void Controller::SubmitCommand(AdminCommand command, CommandCallback callback,
                               std::optional<IdempotencyKey> key) {
  impl_->commands_.SubmitCommand(impl_->now_, std::move(command), key, std::move(callback));
}

void Controller::ReadLinearizably(CommandCallback callback) {
  impl_->commands_.SubmitRead(impl_->now_, std::move(callback));
}

void Controller::AwaitDelivery(Epoch epoch, DeliveryCallback callback) {
  impl_->deliveries_.AwaitEpoch(impl_->now_, epoch, std::move(callback));
}

void Controller::SubmitUpdates(std::vector<Bytes> updates, UpdateCallback callback) {
  impl_->updates_.SubmitUpdates(std::move(updates), std::move(callback));
}

bool Controller::QueryListeners(ListenerQuery query, const TaskRunner::Completion& completion) {
  LOCALEMIX_CHECK(IsLeader());
  return impl_->placement_->QueryListeners(std::move(query), completion);
}

RequestForwarder& Controller::GetForwarder() { return impl_->forwarder_; }

RecordingCollector& Controller::GetRecordings() { return impl_->recordings_; }

TelemetryService& Controller::GetTelemetry() { return impl_->telemetry_; }

void Controller::SetKeys(const KeyRing& peer_keys) { impl_->network_.SetKeys(peer_keys); }

bool Controller::IsLeader() const { return impl_->IsLeader(); }

ControllerStatus Controller::GetStatus() const { return impl_->GetStatus(); }

const LocaleMap& Controller::GetMap() const { return impl_->GetMap(); }

std::optional<LocaleMap> Controller::FindConflictingMap() const {
  const std::multimap<Epoch, LocaleMap>& maps = impl_->replica_.GetConflictingMaps();
  return maps.empty() ? std::nullopt : std::optional(maps.rbegin()->second);
}

}  // namespace localemix
