#pragma once

#include "checker/player_history.h"

namespace localemix {

// Adds a kDuplicateEmitter for each run of emissions that was sent after a later lease holder's
// first, or under another mixer's token. Returns the number of orderings inside `clock_error`.
uint64_t CheckOwnership(const PlayerHistory& listener, Duration clock_error, ViolationLog& log);

}  // namespace localemix
