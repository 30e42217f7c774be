#include "client/teleport_filter.h"

#include <algorithm>
#include <utility>

#include "protocol/speed_limit.h"

namespace localemix {
namespace {

constexpr float kPositionTolerance = 1;  // Metres. Nearer positions count as the same.
// Metres. A game that moves this far from the origin is not behind a loading screen.
constexpr float kMaxOriginRadius = 10;
constexpr size_t kMaxOriginCount = 8;
constexpr Duration kTrackInterval = 100ms;
constexpr size_t kMaxTrackSize = 100;
// Between a position on the track and its signing. A mixer's burst covers a teleport that far back.
constexpr Duration kMaxTrackTimeError = 1s;

float ComputeDistanceToSegment(Vector3 point, Vector3 start, Vector3 end) {
  const auto multiply = [](Vector3 a, Vector3 b) { return a.x * b.x + a.y * b.y + a.z * b.z; };
  const Vector3 step = end - start;
  const float square = multiply(step, step);
  const float fraction =
      square > 0 ? std::clamp(multiply(point - start, step) / square, 0.0F, 1.0F) : 0;
  return GetLength(point - start - step * fraction);
}

}  // namespace

bool TeleportFilter::StartTeleport(TimePoint now, Vector3 destination, float max_speed,
                                   std::span<const TimePoint> signing_times) {
  if (GetLength(destination - game_position_) <= kPositionTolerance ||
      IsOnTrack(now, destination) || std::ranges::any_of(signing_times, [&](TimePoint time) {
        return IsOnTrack(time, destination);
      })) {
    // The client has discarded the poses of a pending teleport, and waits for the next.
    return !std::exchange(origins_, {}).empty();
  }
  if (origins_.size() == kMaxOriginCount) origins_.erase(origins_.begin() + 1);
  origins_.push_back(destination_);
  origins_.front() = game_position_;
  destination_ = destination;
  teleport_time_ = now;
  // A destination on the track may be an outdated position, whatever the clocks state.
  for (size_t index = 1; index < track_.size(); ++index) {
    if (IsOnSegment(index, destination)) teleport_time_ = track_[index - 1].time;
  }
  max_speed_ = max_speed;
  track_.clear();
  return true;
}

void TeleportFilter::ResumeTeleport(Vector3 origin, Vector3 destination) {
  origins_ = {origin};
  destination_ = destination;
  teleport_time_.reset();
  track_.clear();
}

bool TeleportFilter::AcceptPosition(TimePoint now, Vector3 position) {
  game_position_ = position;
  if (IsObsolete(now, position)) return false;
  origins_.clear();
  // The last point is always the newest position.
  if (track_.size() >= 2 && now < track_[track_.size() - 2].time + kTrackInterval)
    track_.pop_back();
  if (track_.size() == kMaxTrackSize) track_.pop_front();
  track_.push_back({now, position});
  return true;
}

bool TeleportFilter::IsOnSegment(size_t index, Vector3 position) const {
  const TrackPoint& start = track_[index - 1];
  const TrackPoint& end = track_[index];
  // The player may have turned between two samples.
  const float turn_margin = end.time <= start.time + 2 * kTrackInterval
                                ? GetLength(end.position - start.position) / 2
                                : 0;
  return ComputeDistanceToSegment(position, start.position, end.position) <=
         kPositionTolerance + std::min(turn_margin, kMaxOriginRadius);
}

bool TeleportFilter::IsOnTrack(TimePoint time, Vector3 position) const {
  for (size_t index = 1; index < track_.size(); ++index) {
    if (track_[index].time >= time - kMaxTrackTimeError &&
        track_[index - 1].time <= time + kMaxTrackTimeError && IsOnSegment(index, position))
      return true;
  }
  return false;
}

bool TeleportFilter::IsObsolete(TimePoint now, Vector3 position) const {
  const float distance = GetLength(position - destination_);
  // An update with an outdated position must not detain a player who moves on at a legal speed.
  const bool is_reachable =
      !teleport_time_ || distance <= ComputeBurstDistance(max_speed_) +
                                         ComputeAllowedDistance(max_speed_, now - *teleport_time_);
  return std::ranges::any_of(origins_, [&](Vector3 origin) {
    const float radius =
        is_reachable ? std::min(kMaxOriginRadius, GetLength(origin - destination_) / 2) : distance;
    return GetLength(position - origin) < radius;
  });
}

}  // namespace localemix
