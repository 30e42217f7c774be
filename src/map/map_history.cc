#include "map/map_history.h"

#include <algorithm>
#include <map>

namespace localemix {
namespace {

constexpr size_t kMaxRemovedMemberCount = 4096;
constexpr int kBranchTimeShift = 22;

}  // namespace

Epoch MapBranch::GetMinRestoreEpoch() const {
  const uint64_t start_ms = id % 2 == 0 ? id >> kBranchTimeShift : 0;
  return Epoch{std::max(ToInteger(last_epoch), start_ms) + 1};
}

uint64_t MakeBranchId(UnixTime start_time, uint64_t random_bits) {
  const uint64_t start_ms = std::max<int64_t>(start_time.time_since_epoch() / 1ms, 1);
  return (start_ms << kBranchTimeShift | random_bits >> (64 - kBranchTimeShift)) & ~uint64_t{1};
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

bool MapHistory::IncludesHistory(const MapHistory& other) const {
  if (other.branches.empty()) return true;
  // A branch's ancestors never change.
  const auto own = std::ranges::find(branches, other.branches.back().id, &MapBranch::id);
  return own != branches.end() && own->last_epoch >= other.branches.back().last_epoch;
}

bool MapHistory::HasRestoreAfter(const MapBranch& branch) const {
  const bool is_known = std::ranges::count(branches, branch.id, &MapBranch::id) > 0;
  return is_known ? restore_epoch > branch.last_epoch
                  : restore_epoch >= branch.GetMinRestoreEpoch();
}

MapHistory MapHistory::BeginBranch(uint64_t new_id, const MapHistory& other) const {
  std::map<uint64_t, Epoch> last_epochs;
  for (const auto* list : {&branches, &other.branches}) {
    for (const auto& [id, epoch] : *list) last_epochs[id] = std::max(last_epochs[id], epoch);
  }
  MapHistory history{
      .removed_members = other.removed_members,
      .restore_epoch = other.restore_epoch == Epoch{} ? restore_epoch : other.restore_epoch};
  for (const RemovedMember& member : removed_members) history.AddRemovedMember(member);
  for (const auto& [id, epoch] : last_epochs) history.branches.push_back({id, epoch});
  history.branches.push_back({new_id});
  return history;
}

}  // namespace localemix
