#pragma once

// Who may hear a trace's player besides distance, and whom that player addresses.

#include <algorithm>
#include <cmath>
#include <vector>

#include "base/time.h"

namespace localemix {

struct TraceMembership {
  uint64_t channel_id = 0;
  bool may_speak = false;
  bool is_stage = false;
  bool operator==(const TraceMembership&) const = default;
};

// What the game's backend signs for a player. A proximity voice reaches a listener only if the
// speaker's `speak_mask` and the listener's `hear_mask` share a bit.
struct TraceRole {
  Duration time{};
  uint32_t speak_mask = 1;
  uint32_t hear_mask = 1;
  float reference_distance = 0;  // Metres. Replaces the world's, unless it is 0.
  std::vector<TraceMembership> channels;

  const TraceMembership* FindMembership(uint64_t channel_id) const {
    const auto found = std::ranges::find(channels, channel_id, &TraceMembership::channel_id);
    return found == channels.end() ? nullptr : &*found;
  }
  bool operator==(const TraceRole&) const = default;
};

// Where the frames go that a player captures from `time` on.
struct TraceTargets {
  Duration time{};
  float range = HUGE_VALF;  // Metres, cut to the world's. With 0, no proximity mix has the frame.
  std::vector<uint64_t> channel_ids;
  bool operator==(const TraceTargets&) const = default;
};

// Returns the last of `changes` at or before `time`. Before the first, that is the default.
template <typename Change>
const Change& FindChange(const std::vector<Change>& changes, Duration time) {
  static const Change kDefault;
  const auto next = std::ranges::upper_bound(changes, time, {}, &Change::time);
  return next == changes.begin() ? kDefault : *std::prev(next);
}

}  // namespace localemix
