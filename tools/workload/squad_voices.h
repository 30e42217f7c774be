#pragma once

#include "base/random.h"
#include "workload/trace.h"

namespace localemix {

// Makes `player`, who has waypoints and talk spurts, a member of its squad's channel. Draws whom
// each spurt addresses, a place in the audience of the stage or on it, and changes of its role.
void DrawSquadVoice(Random& random, size_t squad_index, Duration end_time, TracePlayer& player);

}  // namespace localemix
