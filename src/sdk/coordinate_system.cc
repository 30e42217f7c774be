#include "sdk/coordinate_system.h"

#include <array>

#include "base/text.h"

namespace localemix {
namespace {

// World space's unit vectors in an engine's coordinates.
struct Convention {
  Vector3 right;
  Vector3 forward;
  Vector3 up;
  float units_per_metre;
};

// Indexed by localemix_axes.
constexpr std::array<Convention, 4> kConventions = {{
    {{1, 0, 0}, {0, 1, 0}, {0, 0, 1}, 1},
    {{1, 0, 0}, {0, 0, 1}, {0, 1, 0}, 1},
    {{0, 1, 0}, {1, 0, 0}, {0, 0, 1}, 100},
    {{1, 0, 0}, {0, 0, -1}, {0, 1, 0}, 1},
}};

// Below this share of its length, the horizontal part of a direction is rounding error.
constexpr float kMinHorizontalShare = 1e-4F;

}  // namespace

Result<> CheckFinite(const char* field, localemix_vector vector) {
  if (std::isfinite(vector.x) && std::isfinite(vector.y) && std::isfinite(vector.z)) return {};
  return MakeError(std::string(field) + " (" + FormatFloat(vector.x) + ", " +
                   FormatFloat(vector.y) + ", " + FormatFloat(vector.z) +
                   "): expected finite components");
}

Result<CoordinateSystem> CoordinateSystem::Create(const localemix_coordinates& coordinates) {
  if (coordinates.axes < 0 || coordinates.axes >= std::ssize(kConventions)) {
    return MakeError("coordinates.axes " + std::to_string(coordinates.axes) +
                     ": expected a LOCALEMIX_AXES_ constant");
  }
  const float units = coordinates.units_per_metre == 0
                          ? kConventions[coordinates.axes].units_per_metre
                          : coordinates.units_per_metre;
  if (!std::isnormal(units) || units < 0) {
    return MakeError("coordinates.units_per_metre " + FormatFloat(units) +
                     ": expected a positive number, or 0");
  }
  return CoordinateSystem(coordinates.axes, units);
}

Vector3 CoordinateSystem::ToWorldVector(localemix_vector vector) const {
  const auto project = [&](Vector3 axis) {
    return (vector.x * axis.x + vector.y * axis.y + vector.z * axis.z) / units_per_metre_;
  };
  const Convention& axes = kConventions[axes_];
  return {project(axes.right), project(axes.forward), project(axes.up)};
}

localemix_vector CoordinateSystem::ToGameVector(Vector3 vector) const {
  const Convention& axes = kConventions[axes_];
  const Vector3 result =
      (axes.right * vector.x + axes.forward * vector.y + axes.up * vector.z) * units_per_metre_;
  return {result.x, result.y, result.z};
}

Result<Pose> CoordinateSystem::ToWorldPose(const localemix_pose& pose, float previous_yaw) const {
  for (const Result<>& result :
       {CheckFinite("pose.position", pose.position), CheckFinite("pose.velocity", pose.velocity),
        CheckFinite("pose.forward", pose.forward)}) {
    if (!result) return MakeError(result.error());
  }
  const Vector3 forward = ToWorldVector(pose.forward);
  const bool has_heading =
      std::hypot(forward.x, forward.y) > kMinHorizontalShare * std::abs(forward.z);
  return Pose{ToWorldVector(pose.position), ToWorldVector(pose.velocity),
              has_heading ? std::atan2(-forward.x, forward.y) : previous_yaw};
}

}  // namespace localemix
