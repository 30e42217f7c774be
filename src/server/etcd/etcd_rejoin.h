#pragma once

// How a stopped etcd member returns to a cluster that has a quorum.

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

// Replaces the member `settings.name` by a learner, and returns the members. It can be repeated
// after any failure.
//
// Fails while another member is being replaced. With at most one voter fewer, a quorum remains a
// majority of all members, so a committed entry survives the loss of any minority of the disks.
Result<RaftMembers> ReplaceByLearner(const EtcdSettings& settings, EtcdMembership& quorum);

}  // namespace localemix
