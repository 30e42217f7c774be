#include "checker/gain_check.h"

#include "checker/thresholds.h"
#include "workload/trace_lookup.h"

namespace localemix {
namespace {

// Metres. Covers the rounding of single-precision coordinates up to kMaxCoordinate.
constexpr double kPositionError = 0.15;
// How far a mixer's instant may be ahead of the true time: clock offset error and the mix's length.
constexpr Duration kTimingError = 50ms;

struct ValueRange {
  double minimum = 0;
  double maximum = 0;

  void IncludeValue(double value) {
    minimum = std::min(minimum, value);
    maximum = std::max(maximum, value);
  }
  ValueRange AddMargin(double margin) const { return {minimum - margin, maximum + margin}; }
  bool Contains(double value) const {
    constexpr double kRoundingError = 1e-5;
    return minimum - kRoundingError <= value && value <= maximum + kRoundingError;
  }
};

bool MatchesGain(const WorldSettings& world, const ManifestEntry& entry, ValueRange distance) {
  const ValueRange expected{GetExpectedGain(world, distance.maximum),
                            GetExpectedGain(world, distance.minimum)};
  return std::min(entry.gain_left, entry.gain_right) >= 0 &&
         expected.Contains(GetDistance({entry.gain_left, entry.gain_right}, {}));
}

bool MatchesPan(const ManifestEntry& entry, ValueRange offset, ValueRange distance) {
  const ValueRange expected{
      GetExpectedPan(offset.minimum, offset.minimum < 0 ? distance.minimum : distance.maximum),
      GetExpectedPan(offset.maximum, offset.maximum > 0 ? distance.minimum : distance.maximum)};
  return expected.Contains((entry.gain_right - entry.gain_left) /
                           (entry.gain_right + entry.gain_left));
}

ExactPoint GetRightAxis(const Pose& pose) { return {std::cos(pose.yaw), std::sin(pose.yaw)}; }

// Returns a pose from each leg of the player's path during `window`.
absl::InlinedVector<Pose, 4> ListPoses(const TracePlayer& player, Interval window) {
  absl::InlinedVector<Pose, 4> poses = {FindPose(player, window.start).value_or(Pose{})};
  auto waypoint = std::ranges::upper_bound(player.waypoints, window.start, {}, &Waypoint::time);
  for (; waypoint != player.waypoints.end() && waypoint->time <= window.end; ++waypoint) {
    poses.push_back(FindPose(player, waypoint->time).value_or(Pose{}));
  }
  return poses;
}

// Bounds how far a mixer's extrapolation leaves the path. It overshoots where a leg ends.
double GetExtrapolationError(std::span<const Pose> poses, Interval window) {
  float speed = 0;
  for (const Pose& pose : poses) speed = std::max(speed, GetLength(pose.velocity));
  return speed * ToSeconds(poses.size() == 1 ? kTimingError : window.GetLength());
}

// Returns the range of the dot products of `axis` with the points of `trajectory`.
ValueRange ProjectTrajectory(const Trajectory& trajectory, ExactPoint axis) {
  ValueRange range{HUGE_VAL, -HUGE_VAL};
  for (const LineSegment& segment : trajectory) {
    range.IncludeValue(GetDotProduct(segment.start, axis));
    range.IncludeValue(GetDotProduct(segment.end, axis));
  }
  return range;
}

}  // namespace

double GetExpectedGain(const WorldSettings& world, double distance) {
  constexpr double kEdgeGain = 0.05;
  const double range = world.hearing_range;
  const double reference = world.reference_distance;
  const double edge_width = range / 10;
  const auto fade_out = [&](double width, double floor) {
    return floor + (1 - floor) * std::clamp((range - distance) / width, 0.0, 1.0);
  };
  if (world.curve == AttenuationCurve::kLinear) {
    return fade_out(std::max(range - reference, edge_width), kEdgeGain * kEdgeGain);
  }
  const double inverse = reference / std::max(distance, reference);
  return inverse * fade_out(edge_width, kEdgeGain) *
         (world.curve == AttenuationCurve::kInverse ? 1 : std::sqrt(inverse));
}

double GetExpectedPan(double lateral_offset, double distance) {
  constexpr double kPanDepth = 0.6;
  constexpr double kMinPanDistance = 0.25;
  return kPanDepth * std::clamp(lateral_offset / std::max(distance, kMinPanDistance), -1.0, 1.0);
}

ExactPoint FindRightAxis(const TracePlayer& player, Duration time) {
  return GetRightAxis(FindPose(player, time).value_or(Pose{}));
}

GainCheck::GainCheck(const WorldSettings& world, const TracePlayer& listener, const PlayedMix& mix,
                     ExactPoint right_axis)
    : world_(world), listener_(listener), mix_(mix), right_axis_(right_axis) {}

void GainCheck::CheckFrame(const TracePlayer& speaker, ExactPoint displacement,
                           const MixedFrame& frame, float voice_range, ViolationLog& log) const {
  WorldSettings world = world_;
  world.hearing_range = voice_range;
  if (!speaker.roles.empty()) {
    const float reference = FindChange(speaker.roles, mix_.mix_time).reference_distance;
    const TraceRole& earlier =
        FindChange(speaker.roles, frame.capture_time - thresholds::kMuteGrace);
    if (frame.capture_time > thresholds::kMuteGrace && earlier.reference_distance != reference)
      return;  // The update may be in flight.
    if (reference > 0) world.reference_distance = reference;
  }
  // Nearly every frame matches the positions at the time of the mix.
  const ManifestEntry& entry = frame.entry;
  const double distance = GetDistance(displacement, {});
  const double offset = GetDotProduct(displacement, right_axis_);
  ValueRange distances = ValueRange{distance, distance}.AddMargin(kPositionError);
  if (MatchesGain(world, entry, distances) &&
      MatchesPan(entry, ValueRange{offset, offset}.AddMargin(kPositionError), distances)) {
    return;
  }

  // The listener's pose takes no longer to reach the mixer than the mix takes to be played.
  const Duration pose_age = mix_.play_time - mix_.mix_time + thresholds::kPositionAge;
  const Interval window{std::min(frame.capture_time, mix_.mix_time - pose_age), mix_.mix_time};
  const auto listener_poses = ListPoses(listener_, window);
  const double error = kPositionError + GetExtrapolationError(listener_poses, window) +
                       GetExtrapolationError(ListPoses(speaker, window), window);
  const Trajectory sources = GetTrajectory(speaker, window);
  const Trajectory origins = GetTrajectory(listener_, window);
  distances =
      ValueRange{GetMinDistance(sources, origins), GetMaxDistance(sources, origins)}.AddMargin(
          error);
  const auto matches_heading = [&](const Pose& pose) {
    const ValueRange to = ProjectTrajectory(sources, GetRightAxis(pose));
    const ValueRange from = ProjectTrajectory(origins, GetRightAxis(pose));
    const ValueRange offsets{to.minimum - from.maximum, to.maximum - from.minimum};
    return MatchesPan(entry, offsets.AddMargin(error), distances);
  };
  const bool matches_gain = MatchesGain(world, entry, distances);
  if (matches_gain && std::ranges::any_of(listener_poses, matches_heading)) return;
  log.AddViolation({Violation::kWrongSamples, matches_gain ? "direction" : "gain"},
                   "listener {}: in the mix of {}, speaker {}'s frame of {} has gains {:.5f} and "
                   "{:.5f} at {:.2f} m, {:.2f} m to the right; expected gain {:.5f} and pan {:.3f}",
                   listener_.id, mix_.mix_time, speaker.id, frame.capture_time, entry.gain_left,
                   entry.gain_right, distance, offset, GetExpectedGain(world, distance),
                   GetExpectedPan(offset, distance));
}

}  // namespace localemix
