#pragma once

#include <cmath>

#include "base/bytes.h"

namespace localemix {

// The largest magnitude of a coordinate, in metres. A float resolves 6 cm there.
inline constexpr float kMaxCoordinate = 1e6F;

// World space is right-handed, in metres, with z up.
struct Vector3 {
  float x = 0;
  float y = 0;
  float z = 0;
  LOCALEMIX_FIELDS(x, y, z)
  bool operator==(const Vector3&) const = default;
};

constexpr Vector3 operator+(Vector3 a, Vector3 b) { return {a.x + b.x, a.y + b.y, a.z + b.z}; }
constexpr Vector3 operator-(Vector3 a, Vector3 b) { return {a.x - b.x, a.y - b.y, a.z - b.z}; }
constexpr Vector3 operator*(Vector3 a, float scale) {
  return {a.x * scale, a.y * scale, a.z * scale};
}
inline float GetLength(Vector3 a) { return std::sqrt(a.x * a.x + a.y * a.y + a.z * a.z); }

// False for NaN, infinity and coordinates beyond kMaxCoordinate.
inline bool IsValidPosition(Vector3 a) {
  return std::abs(a.x) <= kMaxCoordinate && std::abs(a.y) <= kMaxCoordinate &&
         std::abs(a.z) <= kMaxCoordinate;
}

struct Pose {
  Vector3 position;
  Vector3 velocity;  // Metres per second.
  float yaw = 0;     // Radians, counter-clockwise from above. 0 faces +y, with +x on the right.
  LOCALEMIX_FIELDS(position, velocity, yaw)
};

}  // namespace localemix
