#pragma once

// How a stopped etcd member returns to a cluster that has a quorum.

#include <functional>
#include <memory>

#include "server/etcd/etcd_membership.h"
#include "server/etcd/etcd_recovery.h"

namespace localemix {

// A member that had a quorum when last asked.
struct EtcdQuorum {
  std::unique_ptr<EtcdMembership> member;
  EtcdHistory history;
};

// Returns the voting member that completes a linearizable read first, if any does.
std::optional<EtcdQuorum> FindQuorum(const EtcdSettings& settings, const EtcdStatuses& statuses);

// Returns true if the unfinished rejoin of `other` may be ended.
using PreemptionCheck = std::function<bool(const EtcdMember& other)>;

// Replaces the member `settings.name` by a learner, and returns the members. It can be repeated
// after any failure.
//
// Only one member is replaced at a time. With at most one voter fewer, a quorum remains a majority
// of all members, so a committed entry survives the loss of any minority of the disks. To preempt
// another member, this one assigns its stopped voter to it, which keeps the number of voters.
Result<RaftMembers> ReplaceByLearner(const EtcdSettings& settings, EtcdMembership& quorum,
                                     const PreemptionCheck& may_preempt);

}  // namespace localemix
