#pragma once

// Who may hear whom, apart from positions.

#include "checker/interval.h"
#include "checker/run_setup.h"

namespace localemix {

// Returns the times from each mute or block of the pair until the call that undoes it.
IntervalList FindMutedTimes(const RunSetup& setup, PlayerId listener_id, PlayerId speaker_id);
// The same, with the times in which the pair's masks share no bit. Masks concern only proximity.
IntervalList FindInaudibleTimes(const RunSetup& setup, const TracePlayer& listener,
                                const TracePlayer& speaker);

// The radius of the frame that `speaker` captures at `capture_time`. 0 if no mix may hold it.
inline float GetVoiceRange(const RunSetup& setup, const TracePlayer& speaker,
                           Duration capture_time) {
  if (speaker.targets.empty()) return setup.world.hearing_range;
  return std::min(FindChange(speaker.targets, capture_time).range, setup.world.hearing_range);
}

// Returns when `speaker` may speak in the channel and `listener` is a member.
IntervalList FindChannelTimes(const TracePlayer& listener, const TracePlayer& speaker,
                              uint64_t channel_id);

}  // namespace localemix
