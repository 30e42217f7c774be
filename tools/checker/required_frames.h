#pragma once

#include "checker/run_facts.h"

namespace localemix {

// Returns, in capture order, the frames that `listener` must hear of those of the speaker's spurts
// that overlap `interval`. Each run lies within one InjectedNetwork.
std::vector<CaptureRun> FindRequiredFrames(const RunFacts& facts, const PlayerFacts& speaker,
                                           const PlayerFacts& listener, Interval interval);

}  // namespace localemix
