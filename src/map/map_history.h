#pragma once

#include <vector>

#include "base/address.h"
#include "base/ids.h"
#include "base/time.h"
#include "map/digest.h"

namespace localemix {

// A run of consecutive epochs. Each snapshot that is committed begins one. So does a controller's
// first commit, because all disks may have been rolled back while it was down.
struct MapBranch {
  uint64_t id = 0;  // 0 if the map was stored before format version 3.
  Epoch last_epoch{};
  LOCALEMIX_FIELDS(id, last_epoch)

  // The lowest epoch of a restore that supersedes this branch without knowing it. A restore's epoch
  // is a Unix time in milliseconds, so it must also exceed the time at which the branch began.
  Epoch GetMinRestoreEpoch() const;
};

// From the highest bit: 42 bits of `start_time` in milliseconds, 21 of `random_bits`, and a 0. An
// odd ID has no time.
uint64_t MakeBranchId(UnixTime start_time, uint64_t random_bits);

struct RemovedMember {
  NodeId id{};
  Address peer_address;
  LOCALEMIX_FIELDS(id, peer_address)
  bool operator==(const RemovedMember&) const = default;
};

// The epochs that a map succeeds. Its own epoch cannot tell that, since it also rises past lost
// ones.
struct MapHistory {
  std::vector<MapBranch> branches;  // The map's own is last. Empty if unknown.
  Digest deployment_id = 0;         // Only in a backup: the result of ComputeDeploymentId.
  std::vector<RemovedMember> removed_members;  // The latest 4,096, oldest first.
  Epoch restore_epoch{};  // Of the latest restore, which ends conflicts with earlier branches.
  LOCALEMIX_FIELDS(branches, deployment_id, removed_members, restore_epoch)

  bool HasRemovedMember(const RemovedMember& member) const;
  void AddRemovedMember(const RemovedMember& member);
  bool IncludesHistory(const MapHistory& other) const;
  bool HasRestoreAfter(const MapBranch& branch) const;
  // True if this history includes `branch`, or a later restore.
  bool SupersedesBranch(const MapBranch& branch) const {
    return HasRestoreAfter(branch) || IncludesHistory({{branch}});
  }
  // True if this history has reached the last epoch of `branch` without superseding it.
  bool HasLostBranch(const MapBranch& branch) const {
    return branches.back().last_epoch >= branch.last_epoch && !SupersedesBranch(branch);
  }
  // Returns the history of a map that begins the branch `new_id`, and succeeds this history and
  // `other`.
  MapHistory BeginBranch(uint64_t new_id, const MapHistory& other) const;
};

}  // namespace localemix
