#pragma once

#include "base/ids.h"
#include "base/random.h"

namespace localemix {

// Among any set of mixers, a player belongs to the one with the highest score. So players spread
// evenly, and a player's mixer changes only when it leaves the set or a new one takes the player.
inline uint64_t ComputeRendezvousScore(PlayerId player_id, NodeId mixer_id) {
  return HashInteger(HashInteger(ToInteger(player_id)) + ToInteger(mixer_id));
}

}  // namespace localemix
