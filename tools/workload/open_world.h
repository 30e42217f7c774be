#pragma once

// The scenarios in which squads move through an open world.

#include "workload/population.h"
#include "workload/scenario.h"

namespace localemix {

enum class PlazaEvent : uint8_t {
  kNone,
  kSmallCrowd,        // 2% of the players are in the plaza throughout.
  kGather,            // All players arrive during the first third.
  kGatherOnPoint,     // They all stand on one point.
  kTeleport,          // All players teleport there at once, after a sixth.
  kGatherAndDisperse  // They gather, and return to the world, from two thirds to five sixths.
};

struct OpenWorldEvents {
  PlazaEvent plaza = PlazaEvent::kNone;
  bool has_stampede = false;  // Half of the squads join a third of the way in.
  bool has_channels = false;  // A third of the members roam alone. See DrawSquadVoice.
};

// `population` must have cities.
std::vector<TracePlayer> GenerateOpenWorld(const ScenarioConfig& config,
                                           const Population& population, OpenWorldEvents events);

}  // namespace localemix
