#pragma once

#include "checker/interval.h"
#include "checker/run_setup.h"

namespace localemix {

// Returns the times from each mute or block of the pair until the call that undoes it.
inline IntervalList FindMutedTimes(const RunSetup& setup, PlayerId listener_id,
                                   PlayerId speaker_id) {
  IntervalList times;
  for (const AudibilityChange& change : setup.GetAudibilityChanges(listener_id, speaker_id)) {
    const bool is_muted = !times.empty() && times.back().end == kUnboundedTime;
    if (is_muted && change.is_audible) times.back().end = change.time;
    if (!is_muted && !change.is_audible) times.push_back({change.time, kUnboundedTime});
  }
  return times;
}

}  // namespace localemix
