#pragma once

#include <algorithm>

#include "base/geometry.h"

namespace localemix {

// An axis-aligned box that contains a player's positions over some time.
struct BoundingBox {
  Vector3 min;
  Vector3 max;
  LOCALEMIX_FIELDS(min, max)

  static BoundingBox FromSphere(Vector3 center, float radius) {
    const Vector3 extent{radius, radius, radius};
    return {center - extent, center + extent};
  }

  BoundingBox Unite(const BoundingBox& other) const {
    return {
        {std::min(min.x, other.min.x), std::min(min.y, other.min.y), std::min(min.z, other.min.z)},
        {std::max(max.x, other.max.x), std::max(max.y, other.max.y), std::max(max.z, other.max.z)}};
  }

  // Returns the point of the box that is nearest to `point`.
  Vector3 ClampPoint(Vector3 point) const {
    return {std::clamp(point.x, min.x, max.x), std::clamp(point.y, min.y, max.y),
            std::clamp(point.z, min.z, max.z)};
  }

  // The distance between the nearest points of the two boxes, in metres.
  float GetDistance(const BoundingBox& other) const {
    const Vector3 above = min - other.max;
    const Vector3 below = other.min - max;
    return GetLength({std::max({above.x, below.x, 0.0F}), std::max({above.y, below.y, 0.0F}),
                      std::max({above.z, below.z, 0.0F})});
  }
};

}  // namespace localemix
