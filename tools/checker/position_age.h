#pragma once

#include "checker/run_facts.h"

namespace localemix {

// Returns how old injected delay, jitter and loss can make the newest position of `player` that the
// listener's lease holder has, when it mixes the frames of `capture_times`. `player` may be
// `listener`.
Duration BoundPositionAge(const RunFacts& facts, const PlayerFacts& player,
                          const PlayerFacts& listener, Interval capture_times);

}  // namespace localemix
