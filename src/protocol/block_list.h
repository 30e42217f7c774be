#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "base/ids.h"
#include "base/membership_filter.h"

namespace localemix {

// The players who must not hear one speaker.
struct BlockList {
  std::vector<PlayerId> players;  // Strictly ascending.
  uint64_t digest = 0;            // Of `players`. Never 0.
  MembershipFilter filter;

  bool ContainsPlayer(PlayerId id) const {
    return filter.MayContainKey(ToInteger(id)) && std::ranges::binary_search(players, id);
  }
};

using SharedBlockList = std::shared_ptr<const BlockList>;

// Returns null if `players` is empty. They may be in any order, and may repeat.
SharedBlockList MakeBlockList(std::vector<PlayerId> players);

}  // namespace localemix
