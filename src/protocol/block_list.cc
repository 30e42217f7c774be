#include "protocol/block_list.h"

#include "base/random.h"

namespace localemix {

SharedBlockList MakeBlockList(std::vector<PlayerId> players) {
  if (players.empty()) return nullptr;
  // Callers pass a long sorted list with at most a few IDs appended.
  const auto unsorted = std::ranges::is_sorted_until(players);
  std::sort(unsorted, players.end());
  std::ranges::inplace_merge(players, unsorted);
  players.erase(std::unique(players.begin(), players.end()), players.end());
  uint64_t digest = HashInteger(players.size());
  MembershipFilter filter(players.size());
  for (const PlayerId player : players) {
    digest = HashInteger(digest + ToInteger(player));
    filter.InsertKey(ToInteger(player));
  }
  return std::make_shared<const BlockList>(
      BlockList{std::move(players), digest | 1, std::move(filter)});
}

}  // namespace localemix
