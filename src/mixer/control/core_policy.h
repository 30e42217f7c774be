#pragma once

#include <span>
#include <vector>

#include "mixer/core_messages.h"
#include "mixer/region.h"

namespace localemix {

// A join's wait for the eviction of older logins. See LoginRegistry.
struct EvictionWait {
  std::vector<NodeId> unconfirmed_homes;
  uint64_t table_digest = 0;  // Of the HomeTable that has named them.
  TimePoint earliest_time{};  // Of the first emission, once they have all confirmed.
};

// An attachment's registration with a home. See HomeLookups.
struct LookupState {
  NodeId home_id = kNoNode;
  uint32_t session_tag = 0;
  bool is_finished = false;  // The attachment may carry voice.
  bool has_answer = false;
};

// What the control knows of an attachment.
struct AttachmentRecord {
  PlayerIndex index = 0;
  ConnectionId connection_id{};
  AttachmentId attachment_id{};
  CipherSuite suite{};
  Address hello_source;
  TimePoint hello_arrival{};
  Identity identity;
  Login login;
  std::optional<TimePoint> join_time;  // The earliest emission to a join.
  bool is_dismissed = false;           // For a final reason.
  bool is_muted = false;
  EvictionWait eviction;
  LookupState lookup;

  AttachmentRole role = AttachmentRole::kIngress;
  CoreRegion region;
  uint32_t subscription_number = 0;

  CoreIndex core = 0;
  std::optional<CoreIndex> target_core;  // During a migration.
  CellBox selected_cells;                // As in SubscriptionState.
  uint64_t command_count = 0;
};

struct Migration {
  ConnectionId connection_id{};
  MigrationOrder order;
};

// Decides which core serves each attachment. Any decision is safe.
class CorePolicy {
 public:
  virtual ~CorePolicy() = default;

  // `record` is new, and has no core yet.
  virtual CoreIndex SelectCore(const AttachmentRecord& record) = 0;
  // A player of another mixer has started to speak in `region`.
  virtual void ObserveRemoteSpeaker(PlayerId /*speaker_id*/, const CoreRegion& /*region*/) {}
  // Called about every 100 ms, with the last utilization of each core.
  virtual std::vector<Migration> PlanMigrations(TimePoint now,
                                                std::span<AttachmentRecord* const> records,
                                                std::span<const double> utilizations) = 0;
};

}  // namespace localemix
