#pragma once

#include <span>

#include "placement/placement_input.h"

namespace localemix {

inline constexpr size_t kSampledListenerCount = 4096;

struct SampledPair {
  const ReportedListener* speaker = nullptr;
  const ReportedListener* listener = nullptr;
  double weight = 0;  // The weights of one listener's pairs add up to 1.
};

// Returns up to 4 speakers within `range` for each of about kSampledListenerCount listeners, or for
// every listener if there are fewer. The work is linear in `listeners`, however dense a crowd is.
std::vector<SampledPair> SamplePairs(std::span<const ReportedListener> listeners, float range);

}  // namespace localemix
