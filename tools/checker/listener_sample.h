#pragma once

#include <vector>

#include "checker/run_setup.h"

namespace localemix {

// The total length of all sessions until `end_time`.
Duration SumOnlineTime(const Trace& trace, Duration end_time);

// Whether at most 2,000 players are online on average, until `end_time`.
bool ChecksEveryListener(const Trace& trace, Duration end_time);

// Returns the ordered IDs of the listeners whose mixes' contents are checked: all of them with up
// to 2,000 concurrent players, otherwise a random sample that covers every site and crowd size.
// Ignores `setup.checked_listeners`.
std::vector<PlayerId> SelectCheckedListeners(const RunSetup& setup, uint64_t seed);

}  // namespace localemix
