#pragma once

#include <cstddef>
#include <cstdint>

#include "protocol/overload_level.h"

namespace localemix {

// The busy share that a mixer plans for. The rest absorbs bursts and stalls.
inline constexpr double kTargetUtilization = 0.9;
// From this busy share on, a mixer has no time to catch up.
inline constexpr double kSaturatedUtilization = 0.98;
// A host with a higher LoadSample::cost_scale is slow. A busy sibling hyperthread causes this much.
inline constexpr double kMaxNormalCostScale = 2;
// The median of this many samples ignores a stall and the catching up after it.
inline constexpr size_t kLoadSampleCount = 15;

// What all cores of a mixer have measured in about 100 ms.
struct LoadSample {
  double utilization = 0;  // The busy share of all cores, the unused ones included.
  uint32_t listener_count = 0;
  // The share of its work that the mixer did. It is below 1 while the slot lag grows.
  double speed = 1;
  double cost_scale = 1;  // The busy time divided by the modeled cost of the work. Positive.
  double active_utilization = 0;  // The busy share of the cores in use.
  double late_share = 0;          // Their mean LatenessMonitor::TakeLateShare.
  // The highest level of a core's SlotBudget, which sees a surge of speakers before it costs time.
  OverloadLevel core_level = OverloadLevel::kNormal;
};

// The highest utilization that leaves `listener_count` listeners a reserve for bursts of speech.
double GetTargetUtilization(uint32_t listener_count);

}  // namespace localemix
