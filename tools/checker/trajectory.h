#pragma once

// The checker's own geometry, in double precision and computed from the trace's waypoints alone.
// An offline player keeps its last position, and has its first one before it joins.

#include <absl/container/inlined_vector.h>

#include <cmath>

#include "checker/interval.h"
#include "workload/trace.h"

namespace localemix {

struct ExactPoint {
  double x = 0;
  double y = 0;
  double z = 0;
};

constexpr ExactPoint operator+(ExactPoint a, ExactPoint b) {
  return {a.x + b.x, a.y + b.y, a.z + b.z};
}
constexpr ExactPoint operator-(ExactPoint a, ExactPoint b) {
  return {a.x - b.x, a.y - b.y, a.z - b.z};
}
constexpr ExactPoint operator*(ExactPoint a, double scale) {
  return {a.x * scale, a.y * scale, a.z * scale};
}
constexpr double GetDotProduct(ExactPoint a, ExactPoint b) {
  return a.x * b.x + a.y * b.y + a.z * b.z;
}
inline double GetDistance(ExactPoint a, ExactPoint b) {
  return std::sqrt(GetDotProduct(a - b, a - b));
}

struct LineSegment {
  ExactPoint start;
  ExactPoint end;
};

// Every position of a player during an interval. Never empty. No segment spans a teleport.
using Trajectory = absl::InlinedVector<LineSegment, 4>;

ExactPoint LocatePlayer(const TracePlayer& player, Duration time);
Trajectory GetTrajectory(const TracePlayer& player, Interval interval);

inline double GetDistance(const TracePlayer& a, const TracePlayer& b, Duration time) {
  return GetDistance(LocatePlayer(a, time), LocatePlayer(b, time));
}

// Both are over every combination of a point of `a` and a point of `b`.
double GetMinDistance(const Trajectory& a, const Trajectory& b);
double GetMaxDistance(const Trajectory& a, const Trajectory& b);

}  // namespace localemix
