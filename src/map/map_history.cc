#include "map/map_history.h"

#include <algorithm>
#include <map>

namespace localemix {

bool MapHistory::IncludesHistory(const MapHistory& other) const {
  if (other.branches.empty()) return true;
  // A branch's ancestors never change.
  const auto own = std::ranges::find(branches, other.branches.back().id, &MapBranch::id);
  return own != branches.end() && own->last_epoch >= other.branches.back().last_epoch;
}

MapHistory MapHistory::BeginBranch(uint64_t new_id, const MapHistory& other) const {
  std::map<uint64_t, Epoch> last_epochs;
  for (const auto* list : {&branches, &other.branches}) {
    for (const auto& [id, epoch] : *list) last_epochs[id] = std::max(last_epochs[id], epoch);
  }
  MapHistory history;
  for (const auto& [id, epoch] : last_epochs) history.branches.push_back({id, epoch});
  history.branches.push_back({new_id});
  return history;
}

}  // namespace localemix
