#pragma once

#include "base/geometry.h"
#include "base/result.h"
#include "localemix/localemix.h"

namespace localemix {

// Converts between a game's coordinates and world space.
class CoordinateSystem {
 public:
  static Result<CoordinateSystem> Create(const localemix_coordinates& coordinates);

  Vector3 ToWorldVector(localemix_vector vector) const;
  localemix_vector ToGameVector(Vector3 vector) const;
  float GetUnitsPerMetre() const { return units_per_metre_; }

  // Uses `previous_yaw` if `pose.forward` has no horizontal part. Refuses a NaN or an infinity.
  Result<Pose> ToWorldPose(const localemix_pose& pose, float previous_yaw) const;

 private:
  CoordinateSystem(localemix_axes axes, float units_per_metre)
      : axes_(axes), units_per_metre_(units_per_metre) {}

  localemix_axes axes_;
  float units_per_metre_;
};

// The error names `field`.
Result<> CheckFinite(const char* field, localemix_vector vector);

}  // namespace localemix
