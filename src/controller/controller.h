#pragma once

#include <memory>

#include "base/clock_origin.h"
#include "base/node.h"
#include "controller/admin_command.h"
#include "controller/backup_store.h"
#include "controller/delivery_monitor.h"
#include "controller/map_store.h"
#include "controller/placement_service.h"
#include "controller/request_forwarder.h"
#include "controller/update_relay.h"
#include "peer/peer_network.h"

namespace localemix {

class RecordingCollector;
class TelemetryService;

enum class EpochEventKind : uint8_t {
  kApplied,       // This controller's map reached the epoch.
  kAcknowledged,  // Follows kApplied if this controller committed the epoch.
};
using EpochObserver = std::function<void(EpochEventKind kind, const MapVersion& version)>;

// What the first controller to find the store empty writes to it.
struct InitialMap {
  std::vector<std::string> site_names;  // Indexed by SiteId.
  std::vector<Member> members;          // Mixers and controllers.
  Policy policy = Policy::kDeadline;
  WorldSettings world_settings;
};

struct ControllerConfig {
  NodeId node_id{};
  InitialMap initial_map;
  KeyRing peer_keys;
  Digest authority_digest = 0;  // Of the certificate of the cluster's authority.
  ClockOrigin clock_origin;
  uint64_t seed = 0;  // Differs at every start.
  const Cipher* cipher = &GetDefaultCipher();
  EpochObserver epoch_observer;         // Optional.
  BackupStore* backup_store = nullptr;  // Optional.
};

struct ControllerStatus {
  NodeId node_id{};
  NodeId leader = kNoNode;
  bool is_leader = false;
  std::string store_error;   // Why changes are refused. Empty while the store is usable.
  Digest deployment_id = 0;  // See MapHistory.
  StoreFault store_fault{};
  Epoch lost_epoch{};                 // The highest committed one while the store has lost data.
  Epoch lost_branch_epoch{};          // Likewise, as MapLog::GetLostBranchEpoch.
  bool has_survey_timed_out = false;  // As EpochSurvey::HasTimedOut.
  bool has_leader = false;            // This controller leads, or reaches one that does.
  std::string backup_error;           // Of the latest attempt to save a map.
  MapVersion version;
  // These two are current only on the leader.
  std::vector<MixerHealth> mixers;
  PlacementStatus placement;
  // The rest count from the start of the process.
  uint64_t committed_epochs = 0;
  uint64_t committed_bytes = 0;
  uint64_t elections = 0;  // Won.
  uint64_t store_failures = 0;
  PeerCounters peers;
};

// The controller's state machine. The driver calls Poll after every other call, and after every
// callback of the store or the task runner that ran outside Poll.
class Controller : public Node {
 public:
  // Every reference outlives the controller, and calls nothing back after its destruction.
  Controller(const ControllerConfig& config, DatagramSink& sink, MapStore& store,
             TaskRunner& task_runner);
  ~Controller() override;

  void ReceiveDatagram(TimePoint arrival, const Address& source, ByteView datagram) override;
  TimePoint Poll(TimePoint now) override;

  // Calls `callback` from a later Poll, within GetCommandTimeout. Success means that the change is
  // committed. Only the leader accepts commands, except those that repair the map or its members.
  void SubmitCommand(AdminCommand command, CommandCallback callback,
                     std::optional<IdempotencyKey> key = std::nullopt);
  // Calls `callback` from a later Poll, once GetMap includes every change that was committed
  // before this call. Works on every controller.
  void ReadLinearizably(CommandCallback callback);
  // As DeliveryMonitor::AwaitEpoch.
  void AwaitDelivery(Epoch epoch, DeliveryCallback callback);
  // As UpdateRelay::SubmitUpdates.
  void SubmitUpdates(std::vector<Bytes> updates, UpdateCallback callback);
  // As PlacementService::QueryListeners. Requires IsLeader().
  bool QueryListeners(ListenerQuery query, const TaskRunner::Completion& completion);
  RequestForwarder& GetForwarder();
  TelemetryService& GetTelemetry();
  RecordingCollector& GetRecordings();
  void SetKeys(const KeyRing& peer_keys);

  bool IsLeader() const;
  ControllerStatus GetStatus() const;
  const LocaleMap& GetMap() const;
  // The one of MapReplica::GetConflictingMaps with the highest epoch.
  std::optional<LocaleMap> FindConflictingMap() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace localemix
