#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"

namespace localemix {

enum class NoticeReason : uint8_t {
  kRefusedForLoad,
  kLate,
  kStalePosition,
  kIncomplete,
  kOverBudget,
  kMaxValue = kOverBudget,
};

enum class DelayCause : uint8_t { kPlacement, kPhysics, kMaxValue = kPhysics };

// Widens a notice that a client reports: more than the error of a capture time that was converted
// across three clocks, and less than half a frame.
inline constexpr Duration kNoticeTimeTolerance = 9ms;

// On a longer best route, the system's own delay leaves no placement within the budget.
inline constexpr int kMaxAchievableRouteMs = 114;

// Tells a listener what its mix lacks, or which speaker is over budget, and why.
struct Notice {
  NoticeReason reason{};
  TimePoint start{};  // An inclusive interval of capture times, on the local clock.
  TimePoint end{};
  std::optional<PlayerId> speaker_id;  // Absent: every speaker beyond `beyond_distance`.
  float beyond_distance = 0;           // Metres.
  Duration estimated_delay{};          // For kOverBudget: mouth to ear.
  DelayCause cause{};                  // For kOverBudget.
  LOCALEMIX_FIELDS(reason, start, end, speaker_id, beyond_distance, estimated_delay, cause)
};

}  // namespace localemix
