#pragma once

// How long a checked listener's mix takes to be complete after a join, a teleport or a failover.

#include "checker/run_facts.h"

namespace localemix {

struct RecoveryTime {
  Duration duration{};
  PlayerId player_id{};
  Duration start{};
  bool is_speaker = false;  // The time for which nobody heard the player.
};

// An event at which nobody in range talks yields no element.
struct RecoveryTimes {
  std::vector<RecoveryTime> joins;
  std::vector<RecoveryTime> teleports;
  std::vector<RecoveryTime> failovers;
};

RecoveryTimes MeasureRecoveryTimes(const RunFacts& facts, const PlayerFacts& listener);

}  // namespace localemix
