#include "map/map_history.h"

#include <algorithm>
#include <map>

namespace localemix {
namespace {

constexpr size_t kMaxRemovedMemberCount = 4096;

bool ContainsBranch(const MapBranches& branches, const MapBranch& branch) {
  const auto match = std::ranges::find(branches, branch.id, &MapBranch::id);
  return match != branches.end() && match->last_epoch >= branch.last_epoch;
}

}  // namespace

void MergeBranches(MapBranches& branches, std::span<const MapBranch> others) {
  branches.insert(branches.end(), others.begin(), others.end());
  std::map<uint64_t, Epoch> last_epochs;
  for (const auto& [id, epoch] : branches) last_epochs[id] = std::max(last_epochs[id], epoch);
  branches.clear();
  for (const auto& [id, epoch] : last_epochs) branches.push_back({id, epoch});
  std::ranges::stable_sort(branches, {}, &MapBranch::last_epoch);
}

bool MapHistory::HasRemovedMember(const RemovedMember& member) const {
  return std::ranges::count(removed_members, member) > 0;
}

void MapHistory::AddRemovedMember(const RemovedMember& member) {
  std::erase(removed_members, member);
  removed_members.push_back(member);
  if (removed_members.size() > kMaxRemovedMemberCount)
    removed_members.erase(removed_members.begin());
}

bool MapHistory::IncludesBranch(const MapBranch& branch) const {
  return ContainsBranch(branches, branch);
}

bool MapHistory::IncludesHistory(const MapHistory& other) const {
  // A branch's ancestors never change.
  return other.branches.empty() || IncludesBranch(other.branches.back());
}

bool MapHistory::SupersedesBranch(const MapBranch& branch) const {
  return IncludesBranch(branch) || ContainsBranch(discarded_branches, branch);
}

Epoch MapHistory::GetHighestEpoch() const {
  Epoch epoch{};
  for (const MapBranches* list : {&branches, &discarded_branches}) {
    for (const MapBranch& branch : *list) epoch = std::max(epoch, branch.last_epoch);
  }
  return epoch;
}

void MapHistory::DiscardBranches(std::span<const MapBranch> foreign_branches) {
  MergeBranches(discarded_branches, foreign_branches);
  std::erase_if(discarded_branches, std::bind_front(&MapHistory::IncludesBranch, this));
}

MapHistory MapHistory::BeginBranch(uint64_t new_id, const MapHistory& other) const {
  MapHistory history{.branches = branches,
                     .removed_members = other.removed_members,
                     .discarded_branches = discarded_branches};
  for (const RemovedMember& member : removed_members) history.AddRemovedMember(member);
  MergeBranches(history.branches, other.branches);
  history.DiscardBranches(other.discarded_branches);
  history.branches.push_back({new_id});
  return history;
}

}  // namespace localemix
