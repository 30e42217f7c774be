#include "client/player/teleport_filter.h"

#include <algorithm>
#include <utility>

#include "protocol/speed_limit.h"

namespace localemix {
namespace {

constexpr float kPositionTolerance = 1;  // Metres. Nearer positions count as the same.
// Metres. A game that moves this far from the origin is not behind a loading screen.
constexpr float kMaxOriginRadius = 10;
// An origin from a mixer adds the way since a standby's last pose, up to this radius.
constexpr float kMaxResumedOriginRadius = 40;
constexpr Duration kMaxResumedOriginAge = 500ms;
constexpr size_t kMaxOriginCount = 8;
constexpr Duration kTrackInterval = 100ms;
constexpr float kSpeedMargin = 2;  // The old avatar may accelerate.
constexpr size_t kMaxTrackSize = 100;
constexpr Duration kOlderPathInterval = 1s;
constexpr size_t kMaxOlderPathSize = 300;
constexpr Duration kMaxUpdateDelay = 10s;  // A longer estimate is more likely from a wrong clock.
// Between a position on the track and its signing. A mixer's burst covers a teleport that far back.
constexpr Duration kMaxTrackTimeError = 1s;
// An update on the older track is a respawn, or has an outdated position. The game has this long to
// report the destination.
constexpr Duration kRespawnTimeout = 15s;
// The same if the game was there at the signing, which makes a delayed change of the speed limit
// more likely.
constexpr Duration kDelayedUpdateTimeout = 1s;
// An update from before the first pose arrives within this time after it.
constexpr Duration kMaxPendingUpdateDelay = 2s;

float ComputeDistanceToSegment(Vector3 point, Vector3 start, Vector3 end) {
  const auto multiply = [](Vector3 a, Vector3 b) { return a.x * b.x + a.y * b.y + a.z * b.z; };
  const Vector3 step = end - start;
  const float square = multiply(step, step);
  const float fraction =
      square > 0 ? std::clamp(multiply(point - start, step) / square, 0.0F, 1.0F) : 0;
  return GetLength(point - start - step * fraction);
}

bool IsLegalDistance(float distance, float max_speed, Duration duration) {
  return distance <= ComputeBurstDistance(max_speed) + ComputeAllowedDistance(max_speed, duration);
}

}  // namespace

bool TeleportFilter::StartTeleport(TimePoint now, Vector3 destination, float max_speed,
                                   std::span<const TimePoint> signing_times) {
  const float distance = GetLength(destination - game_position_);
  // The earliest time at which the game may have been at `destination` for the signing.
  TimePoint track_time = IsOnTrack(now, kMaxTrackTimeError, destination) ? now : kDistantFuture;
  for (const TimePoint time : signing_times) {
    if (IsOnOlderPath(time, destination, max_speed) ||
        IsOnTrack(time, kMaxTrackTimeError, destination))
      track_time = std::min(track_time, time);
  }
  const bool is_on_track = track_time != kDistantFuture;
  if (distance <= kPositionTolerance ||
      (is_on_track && IsLegalDistance(distance, max_speed, now - track_time))) {
    // The client has discarded the poses of a pending teleport, and waits for the next.
    return !std::exchange(origins_, {}).empty();
  }
  avatar_speed_ = std::max(origins_.empty() ? 0 : avatar_speed_, max_speed);
  for (size_t index = 1; index < track_.size(); ++index) {
    const Duration interval = std::max(track_[index].time - track_[index - 1].time, kTrackInterval);
    const float step = GetLength(track_[index].position - track_[index - 1].position);
    avatar_speed_ =
        std::max(avatar_speed_, kSpeedMargin * step / static_cast<float>(ToSeconds(interval)));
  }
  if (origins_.size() == kMaxOriginCount) origins_.erase(origins_.begin() + 1);
  origins_.push_back(destination_);
  origins_.front() = game_position_;
  destination_ = destination;
  origin_radius_ = kMaxOriginRadius;
  teleport_time_ = now;
  expiry_time_ = is_on_track ? now + kDelayedUpdateTimeout : kDistantFuture;
  for (const TimePoint time : signing_times)
    teleport_time_ = std::min(*teleport_time_, std::max(time, now - kMaxUpdateDelay));
  passage_time_ = kDistantFuture;
  for (size_t index = 1; index < track_.size(); ++index) {
    if (IsOnSegment(index, destination)) passage_time_ = track_[index - 1].time;
  }
  // Skewed clocks cannot explain a position from longer before the signing, so it is a respawn.
  const bool is_respawn = !IsOnTrack(*teleport_time_, kMaxWallClockSkew, destination);
  backdating_time_ = is_respawn ? now + kRespawnTimeout : now;
  max_speed_ = max_speed;
  return true;
}

void TeleportFilter::CorrectSigningTime(TimePoint update_time, TimePoint signing_time) {
  // The track ends at the start of a pending teleport.
  if (teleport_time_ && IsOnOlderPath(signing_time, destination_, max_speed_) &&
      IsLegalDistance(GetLength(destination_ - track_.back().position), max_speed_,
                      update_time - signing_time))
    CancelTeleport();
}

void TeleportFilter::ResumeTeleport(Vector3 origin, Vector3 destination, float max_speed) {
  origins_ = {origin};
  origin_radius_ =
      std::min(kMaxOriginRadius + ComputeAllowedDistance(max_speed, kMaxResumedOriginAge),
               kMaxResumedOriginRadius);
  destination_ = destination;
  teleport_time_.reset();
  expiry_time_ = kDistantFuture;
}

bool TeleportFilter::AcceptPosition(TimePoint now, Vector3 position) {
  // After a jump, this is no longer the old avatar, however far it is from the destination.
  if (GetLength(position - std::exchange(game_position_, position)) >
      kMaxOriginRadius +
          ComputeAllowedDistance(avatar_speed_, now - std::exchange(game_time_, now)))
    teleport_time_.reset();
  if (now < expiry_time_ && IsObsolete(now, position)) return false;
  // A hold that ends without an arrival leaves the path valid for the next delayed update.
  if (!origins_.empty() &&
      GetLength(position - destination_) < GetLength(position - origins_.front())) {
    track_.clear();
    older_path_.clear();
    starts_at_teleport_ = true;
  }
  origins_.clear();
  AddTrackPoint(now, position);
  return true;
}

void TeleportFilter::AddTrackPoint(TimePoint now, Vector3 position) {
  // The last point is always the newest position.
  if (track_.size() >= 2 && now < track_[track_.size() - 2].time + kTrackInterval)
    track_.pop_back();
  track_.push_back({now, position});
  if (track_.size() <= kMaxTrackSize) return;
  if (older_path_.empty() || track_.front().time >= older_path_.back().time + kOlderPathInterval)
    older_path_.push_back(track_.front());
  track_.pop_front();
  if (older_path_.size() <= kMaxOlderPathSize) return;
  older_path_.pop_front();
  starts_at_teleport_ = false;
}

bool TeleportFilter::IsOnOlderPath(TimePoint time, Vector3 position, float max_speed) const {
  if (track_.empty() ||
      time >= track_.front().time + (older_path_.empty() ? 0s : kMaxTrackTimeError))
    return false;
  const auto is_near_segment = [&](const TrackPoint& start, const TrackPoint& end) {
    return start.time <= time + kMaxWallClockSkew && end.time >= time - kMaxWallClockSkew &&
           ComputeDistanceToSegment(position, start.position, end.position) <=
               kPositionTolerance + ComputeAllowedDistance(max_speed, end.time - start.time);
  };
  // Before the oldest sample, only the speed limit restricts the path.
  const TrackPoint& oldest = older_path_.empty() ? track_.front() : older_path_.front();
  const bool may_precede_samples = older_path_.size() == kMaxOlderPathSize ||
                                   track_.back().time <= oldest.time + kMaxPendingUpdateDelay;
  if (!starts_at_teleport_ && may_precede_samples &&
      is_near_segment({time - kMaxTrackTimeError, oldest.position}, oldest))
    return true;
  return !older_path_.empty() &&
         (is_near_segment(older_path_.back(), track_.front()) ||
          std::ranges::adjacent_find(older_path_, is_near_segment) != older_path_.end());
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

bool TeleportFilter::IsOnTrack(TimePoint time, Duration tolerance, Vector3 position) const {
  for (size_t index = 1; index < track_.size(); ++index) {
    if (track_[index].time >= time - tolerance && track_[index - 1].time <= time + tolerance &&
        IsOnSegment(index, position))
      return true;
  }
  return false;
}

bool TeleportFilter::IsObsolete(TimePoint now, Vector3 position) const {
  const float distance = GetLength(position - destination_);
  // An update with an outdated position must not detain a player who moves on at a legal speed.
  const TimePoint passage_time = now >= backdating_time_ ? passage_time_ : kDistantFuture;
  const bool is_reachable =
      !teleport_time_ ||
      IsLegalDistance(distance, max_speed_, now - std::min(*teleport_time_, passage_time));
  return std::ranges::any_of(origins_, [&](Vector3 origin) {
    const float radius =
        is_reachable ? std::min(origin_radius_, GetLength(origin - destination_) / 2) : distance;
    return GetLength(position - origin) < radius;
  });
}

}  // namespace localemix
