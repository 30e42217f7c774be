#pragma once

#include "base/bounding_box.h"
#include "protocol/clock_sync.h"

namespace localemix {

// During `times`, a player is within kTolerance of `positions`.
struct PathSegment {
  static constexpr float kTolerance = 2;  // Metres.

  TimeInterval times;
  BoundingBox positions;
  LOCALEMIX_FIELDS(times, positions)

  // Includes the positions that are extrapolated from `pose` until the next one.
  static PathSegment FromPose(TimeInterval times, const Pose& pose) {
    constexpr float kLeadSeconds = 0.1F;
    constexpr float kMaxLead = 32;
    const Vector3 lead = BoundingBox::FromSphere(pose.position, kMaxLead)
                             .ClampPoint(pose.position + pose.velocity * kLeadSeconds);
    return {times, BoundingBox{pose.position, pose.position}.Unite({lead, lead})};
  }

  bool ContainsPosition(Vector3 position) const {
    return positions.GetDistance({position, position}) <= kTolerance;
  }
  // The longest edge of `positions`, in metres.
  float GetExtent() const {
    const Vector3 size = positions.max - positions.min;
    return std::max({size.x, size.y, size.z});
  }
  PathSegment Unite(const PathSegment& other) const {
    return {times.Unite(other.times), positions.Unite(other.positions)};
  }
};

}  // namespace localemix
