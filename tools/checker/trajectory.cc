#include "checker/trajectory.h"

#include <limits>

namespace localemix {
namespace {

ExactPoint ToExactPoint(Vector3 position) { return {position.x, position.y, position.z}; }

// Returns the index of the last waypoint at or before `time`, or 0 if there is none.
size_t FindWaypointIndex(const TracePlayer& player, Duration time) {
  const auto next = std::ranges::upper_bound(player.waypoints, time, {}, &Waypoint::time);
  return std::max<size_t>(next - player.waypoints.begin(), 1) - 1;
}

// Returns the position at `time` on the leg that starts at waypoint `index`.
ExactPoint InterpolateLeg(const std::vector<Waypoint>& waypoints, size_t index, Duration time) {
  if (waypoints.empty()) return {};
  const Waypoint& from = waypoints[index];
  if (from.kind == MoveKind::kLeave) return ToExactPoint(waypoints[index - 1].position);
  const ExactPoint origin = ToExactPoint(from.position);
  if (index + 1 == waypoints.size() || time <= from.time) return origin;
  const Waypoint& to = waypoints[index + 1];
  if (to.kind != MoveKind::kMove) return origin;
  const double fraction = ToMilliseconds(time - from.time) / ToMilliseconds(to.time - from.time);
  return origin + (ToExactPoint(to.position) - origin) * fraction;
}

double GetDistanceToSegment(ExactPoint point, const LineSegment& segment) {
  const ExactPoint direction = segment.end - segment.start;
  const double squared_length = GetDotProduct(direction, direction);
  if (squared_length == 0) return GetDistance(point, segment.start);
  const double fraction = GetDotProduct(point - segment.start, direction) / squared_length;
  return GetDistance(point, segment.start + direction * std::clamp(fraction, 0.0, 1.0));
}

// The minimum is at an end of one segment, or where the two lines are closest.
double GetDistanceBetweenSegments(const LineSegment& a, const LineSegment& b) {
  const double at_ends =
      std::min({GetDistanceToSegment(a.start, b), GetDistanceToSegment(a.end, b),
                GetDistanceToSegment(b.start, a), GetDistanceToSegment(b.end, a)});
  const ExactPoint u = a.end - a.start;
  const ExactPoint v = b.end - b.start;
  const ExactPoint w = a.start - b.start;
  const double uv = GetDotProduct(u, v);
  const double vv = GetDotProduct(v, v);
  const double determinant = GetDotProduct(u, u) * vv - uv * uv;
  if (determinant <= 0) return at_ends;
  const double fraction = (uv * GetDotProduct(v, w) - vv * GetDotProduct(u, w)) / determinant;
  return std::min(at_ends, GetDistanceToSegment(a.start + u * std::clamp(fraction, 0.0, 1.0), b));
}

}  // namespace

ExactPoint LocatePlayer(const TracePlayer& player, Duration time) {
  return InterpolateLeg(player.waypoints, FindWaypointIndex(player, time), time);
}

Motion FindMotion(const TracePlayer& player, Duration time) {
  const auto next = std::ranges::upper_bound(player.waypoints, time, {}, &Waypoint::time);
  const ExactPoint origin = LocatePlayer(player, time);
  if (next == player.waypoints.end()) return {time, kUnboundedTime, origin};
  const Duration length = std::max(next->time - 1us - time, 1us);
  return {
      time, next->time, origin,
      (LocatePlayer(player, time + length) - origin) * (1 / static_cast<double>(length.count()))};
}

Trajectory GetTrajectory(const TracePlayer& player, Interval interval) {
  const std::vector<Waypoint>& waypoints = player.waypoints;
  Trajectory trajectory;
  for (size_t index = FindWaypointIndex(player, interval.start);; ++index) {
    const bool is_last = index + 1 >= waypoints.size() || waypoints[index + 1].time > interval.end;
    const Duration leg_end = is_last ? interval.end : waypoints[index + 1].time;
    trajectory.push_back({InterpolateLeg(waypoints, index, interval.start),
                          InterpolateLeg(waypoints, index, leg_end)});
    if (is_last) return trajectory;
  }
}

double GetMinDistance(const Trajectory& a, const Trajectory& b) {
  double minimum = std::numeric_limits<double>::infinity();
  for (const LineSegment& first : a) {
    for (const LineSegment& second : b) {
      minimum = std::min(minimum, GetDistanceBetweenSegments(first, second));
    }
  }
  return minimum;
}

// Distance is convex, so its maximum is at the segments' ends.
double GetMaxDistance(const Trajectory& a, const Trajectory& b) {
  double maximum = 0;
  for (const LineSegment& first : a) {
    for (const LineSegment& second : b) {
      maximum = std::max(
          {maximum, GetDistance(first.start, second.start), GetDistance(first.start, second.end),
           GetDistance(first.end, second.start), GetDistance(first.end, second.end)});
    }
  }
  return maximum;
}

}  // namespace localemix
