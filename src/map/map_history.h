#pragma once

#include <span>
#include <vector>

#include "base/address.h"
#include "base/ids.h"
#include "base/time.h"
#include "map/digest.h"

namespace localemix {

// An epoch is an incarnation in its high bits and a counter in its low bits. A new cluster has
// incarnation 0. Each restore or repair starts the next one.
inline constexpr int kEpochCounterBits = 32;

constexpr uint64_t GetIncarnation(Epoch epoch) { return ToInteger(epoch) >> kEpochCounterBits; }

// Returns the first epoch of the incarnation after that of `highest_epoch`. Its counter is random,
// so that two restores which are unaware of each other do not share epochs.
constexpr Epoch StartIncarnation(Epoch highest_epoch, uint64_t random_bits) {
  return Epoch{(GetIncarnation(highest_epoch) + 1) << kEpochCounterBits |
               random_bits >> (65 - kEpochCounterBits)};
}

// A run of consecutive epochs that one process committed. Each snapshot begins one. So does a
// controller's first commit, because all disks may have been rolled back while it was down.
struct MapBranch {
  uint64_t id = 0;  // Random. 0 if the map was stored before format version 3.
  Epoch last_epoch{};
  LOCALEMIX_FIELDS(id, last_epoch)
  bool operator==(const MapBranch&) const = default;
};

using MapBranches = std::vector<MapBranch>;

// Adds `others` to `branches`, and keeps the higher `last_epoch` of each ID. Sorts by `last_epoch`.
void MergeBranches(MapBranches& branches, std::span<const MapBranch> others);

struct RemovedMember {
  NodeId id{};
  Address peer_address;
  LOCALEMIX_FIELDS(id, peer_address)
  bool operator==(const RemovedMember&) const = default;
};

// The epochs that a map succeeds. Its own epoch cannot tell that, since it also rises past lost
// ones.
struct MapHistory {
  MapBranches branches;      // The map's own is last. Empty if unknown.
  Digest deployment_id = 0;  // Only in a backup: the result of ComputeDeploymentId.
  std::vector<RemovedMember> removed_members;  // The latest 4,096, oldest first.
  // The foreign branches that restores knew of and rejected. Later epochs of them still conflict.
  MapBranches discarded_branches;
  LOCALEMIX_FIELDS(branches, deployment_id, removed_members, discarded_branches)

  bool HasRemovedMember(const RemovedMember& member) const;
  void AddRemovedMember(const RemovedMember& member);
  bool IncludesBranch(const MapBranch& branch) const;
  bool IncludesHistory(const MapHistory& other) const;
  // True if this history includes `branch`, or has discarded it.
  bool SupersedesBranch(const MapBranch& branch) const;
  // True if this history has reached the last epoch of `branch` without superseding it.
  bool HasLostBranch(const MapBranch& branch) const {
    return branches.back().last_epoch >= branch.last_epoch && !SupersedesBranch(branch);
  }
  // Of all included and discarded branches.
  Epoch GetHighestEpoch() const;
  // Skips those of `foreign_branches` that this history includes.
  void DiscardBranches(std::span<const MapBranch> foreign_branches);
  // Returns the history of a map that begins the branch `new_id`, and succeeds this history and
  // `other`.
  MapHistory BeginBranch(uint64_t new_id, const MapHistory& other) const;
};

}  // namespace localemix
