#pragma once

#include "protocol/media.h"

namespace localemix {

// A reliable message on PeerChannel::kBlockList.
struct BlockListMessage {
  PlayerId speaker_id{};
  uint64_t base_digest = 0;  // Of the sender's previous list, or 0 to start from an empty one.
  std::vector<PlayerId> toggled_players;  // Ascending. Each is added to the base or removed.
  LOCALEMIX_FIELDS(speaker_id, base_digest, toggled_players)
};

struct BlockListConfig {
  // The first frame after this time causes the whole list to be sent again.
  Duration refresh_interval = 120s;
  Duration retention = refresh_interval + 30s;
  Duration max_reordering = kMaxPositionAge;  // Between a frame and a list, in either order.
  Duration max_watermark_wait = 500ms;        // For the lists that its runs name.
  Duration replaced_retention = 4s;           // A run can name a list that has been replaced.
  size_t max_waiting_frames = 1024;
  Duration change_interval = 2ms;  // For each toggled player, in the long run.
  Duration change_burst = 10s;
};
inline constexpr BlockListConfig kBlockListConfig;

// Returns the players that are in exactly one of `list`, which may be null, and the sorted
// `players`.
inline std::vector<PlayerId> TogglePlayers(const SharedBlockList& list,
                                           const std::vector<PlayerId>& players) {
  if (!list) return players;
  std::vector<PlayerId> result;
  std::ranges::set_symmetric_difference(list->players, players, std::back_inserter(result));
  return result;
}

}  // namespace localemix
