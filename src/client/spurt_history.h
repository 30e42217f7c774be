#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "protocol/control_messages.h"

namespace localemix {

// Numbers a player's frames within their talk spurts, and remembers how the recent spurts ended.
class SpurtHistory {
 public:
  // Returns the frame's `spurt_index`.
  uint8_t AddFrame(TimePoint capture_time, uint32_t sequence) {
    if (!spurts_.empty() && spurts_.back().sequence + 1 == sequence &&
        !spurts_.back().precedes_teleport) {
      const auto spurt_index =
          static_cast<uint8_t>(std::min(spurts_.back().spurt_index + 1, UINT8_MAX));
      spurts_.back() = {sequence, spurt_index, capture_time};
    } else {
      if (spurts_.size() == kCapacity) spurts_.erase(spurts_.begin());
      spurts_.push_back({sequence, 0, capture_time});
    }
    return spurts_.back().spurt_index;
  }

  // Ends the current spurt, because listeners at the new position have missed none of it.
  void RecordTeleport() {
    std::erase_if(spurts_, [](const SpurtEnd& spurt) { return spurt.precedes_teleport; });
    for (SpurtEnd& spurt : spurts_) spurt.precedes_teleport = true;
  }

  // Those that a failover which ends at `now` can have interrupted.
  std::span<const SpurtEnd> GetRecentSpurts(TimePoint now) const {
    const auto is_old = [&](const SpurtEnd& spurt) { return now - spurt.capture_time > kMaxAge; };
    return {std::find_if_not(spurts_.begin(), spurts_.end(), is_old), spurts_.end()};
  }

 private:
  static constexpr size_t kCapacity = 16;
  static constexpr Duration kMaxAge = 3s;

  std::vector<SpurtEnd> spurts_;  // Oldest first.
};

}  // namespace localemix
