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

// `population` must have cities. In a stampede, half of the squads join a third of the way in.
std::vector<TracePlayer> GenerateOpenWorld(const ScenarioConfig& config,
                                           const Population& population, PlazaEvent event,
                                           bool has_stampede);

}  // namespace localemix
