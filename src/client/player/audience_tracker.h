#pragma once

#include "protocol/token.h"

namespace localemix {

// Finds the capture time before which a player's speech was meant for other listeners than the
// present ones. A microphone block can reach the library a second after it.
class AudienceTracker {
 public:
  // Call when the client's position changes by a pose.
  void ObserveMove(TimePoint now, Vector3 previous, Vector3 position) {
    if (IsJump(previous, position)) jump_time_ = now;
  }

  // Call for an update that is applied while the client is at `position`.
  void ObserveUpdate(TimePoint now, Vector3 position, const PlayerState& previous,
                     const PlayerState& state) {
    const bool is_changed = state.instance != previous.instance ||
                            state.is_muted != previous.is_muted ||
                            state.blocked != previous.blocked || IsJump(position, state.position);
    // The game may have reported a teleport's destination before its update.
    change_time_ = is_changed ? now : std::max(change_time_, jump_time_);
  }

  TimePoint GetChangeTime() const { return change_time_; }

 private:
  // Metres. The default speed limit allows as much during the longest block.
  static constexpr float kMaxStep = 10;

  static bool IsJump(Vector3 from, Vector3 to) { return GetLength(to - from) > kMaxStep; }

  TimePoint jump_time_ = kDistantPast;
  TimePoint change_time_ = kDistantPast;
};

}  // namespace localemix
