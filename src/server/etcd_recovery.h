#pragma once

// Which etcd members may start with the disks that they have, while there is no quorum to catch up
// from. See journal/etcd-life-cycle.md.

#include <span>

#include "server/etcd_log.h"

namespace localemix {

// What the supervisor of one etcd member tells the others.
struct EtcdStatus {
  LogPosition log;
  bool is_running = false;
  bool is_rejoining = false;  // It may have been removed, or be a learner.
  bool has_failed = false;    // While rejoining, etcd exited with this disk.
  LOCALEMIX_FIELDS(log, is_running, is_rejoining, has_failed)
};

// The entries of term 1 only list the initial members. The first leader has term 2.
inline bool HasSeenLeader(const EtcdStatus& member) { return member.log.term >= 2; }

struct RecoveryView {
  std::span<const EtcdStatus> members;  // All but the lost ones, in the configuration's order.
  size_t lost_count = 0;                // Members that an operator has declared lost.
  bool is_stalled = false;              // The running members have had time to elect a leader.
};

// True if no member has ever seen a leader, so that there is nothing to lose, and it is the turn of
// `view.members[index]`. The first member starts alone: a new member queries its peers, and would
// wait 1 s for each one that is still starting.
bool CanBootstrap(const RecoveryView& view, size_t index);

// True if it is the turn of `view.members[index]` to start. Members start in the order of their
// logs, and only as many as a quorum needs. A leader then needs the vote of the most up-to-date
// member, so it has every committed entry that any disk has. The others rejoin as learners.
bool CanRestart(const RecoveryView& view, size_t index);

}  // namespace localemix
