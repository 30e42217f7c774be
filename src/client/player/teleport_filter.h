#pragma once

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "base/geometry.h"
#include "base/time.h"

namespace localemix {

// Keeps a player at a teleport's destination while the game still reports poses at the origin, as
// behind a loading screen. The mixer would move the player toward those at the speed limit, and
// need as long again for the way back. It still checks every pose that passes.
class TeleportFilter {
 public:
  explicit TeleportFilter(Vector3 position) : game_position_(position) {}

  // Call for each update. Each of `signing_times` is an estimate that may be wrong. Returns
  // false if the update is no teleport, because the game was at `destination` when it was signed.
  bool StartTeleport(TimePoint now, Vector3 destination, float max_speed,
                     std::span<const TimePoint> signing_times);
  // Ends the teleport that started at `update_time`, if `signing_time` shows that its update
  // precedes the track.
  void CorrectSigningTime(TimePoint update_time, TimePoint signing_time);
  // Continues a teleport that an earlier client of the player has started. `max_speed` estimates
  // the limit at `origin`.
  void ResumeTeleport(Vector3 origin, Vector3 destination, float max_speed);
  // Call if an earlier client has completed the pending teleport.
  void CancelTeleport() { origins_.clear(); }
  // Call for each of the game's poses. Returns false if the player stays at the destination.
  bool AcceptPosition(TimePoint now, Vector3 position);

 private:
  struct TrackPoint {
    TimePoint time{};
    Vector3 position;
  };

  // Whether `position` is between the points of the track at `index` and before it.
  bool IsOnSegment(size_t index, Vector3 position) const;
  // Whether the game reported `position` within `tolerance` of `time`.
  bool IsOnTrack(TimePoint time, Duration tolerance, Vector3 position) const;
  // For a `time` before the track: whether the game may have been at `position` then.
  bool IsOnOlderPath(TimePoint time, Vector3 position, float max_speed) const;
  void AddTrackPoint(TimePoint now, Vector3 position);
  bool IsObsolete(TimePoint now, Vector3 position) const;

  Vector3 game_position_;
  TimePoint game_time_{};              // Of `game_position_`.
  std::deque<TrackPoint> track_;       // Samples of the game's positions since the last teleport.
  std::deque<TrackPoint> older_path_;  // Sparser samples of those that have left `track_`.
  bool starts_at_teleport_ =
      false;  // The oldest sample is an arrival, which no later update precedes.
  // The game's position at the teleport, then the earlier destinations that it has yet to report.
  // Empty unless a teleport is pending.
  std::vector<Vector3> origins_;
  float origin_radius_ = 0;
  Vector3 destination_;
  // The game may have left `destination_` from then on. Nullopt stands for any time.
  std::optional<TimePoint> teleport_time_;
  // The time at which the track passed `destination_`. It replaces a later `teleport_time_` from
  // `backdating_time_` on.
  TimePoint passage_time_ = kDistantFuture;
  TimePoint backdating_time_{};
  TimePoint expiry_time_{};  // Of the pending teleport.
  float max_speed_ = 0;
  float avatar_speed_ = 0;  // Bounds the old avatar's, to which `max_speed_` does not apply.
};

}  // namespace localemix
