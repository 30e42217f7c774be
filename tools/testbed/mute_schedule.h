#pragma once

// Reasons besides distance for which a player must not hear another.

#include "checker/run_setup.h"

namespace localemix {

// A player's client mutes or blocks `target_id` from `start` until `end`, inside one session.
struct MuteInterval {
  Duration start{};
  Duration end{};
  PlayerId target_id{};
  bool is_block = false;
};

// By the player who mutes.
using MuteSchedule = std::map<PlayerId, MuteInterval>;

// Moves one player in eight to a second instance.
void AssignInstances(RunSetup& setup);

// Makes checked listeners mute or block speakers whom they are hearing, and adds the changes to
// `setup`.
MuteSchedule ScheduleMutes(uint64_t seed, RunSetup& setup);

}  // namespace localemix
