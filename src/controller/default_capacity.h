#pragma once

#include <optional>
#include <span>

#include "controller/mixer_monitor.h"

namespace localemix {

// Returns the change that gives this release's default capacity, for the threads that they report,
// to the mixers whose capacity no operator chose. Earlier releases did not record the source, so
// there a capacity counts as a default if it equals one of theirs.
std::optional<MapChange> PlanDefaultCapacities(const LocaleMap& map,
                                               std::span<const MixerHealth> mixers);

}  // namespace localemix
