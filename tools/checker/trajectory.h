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

// A player's uniform motion from `start` until before `end`.
struct Motion {
  Duration start{};
  Duration end{};
  ExactPoint origin;    // At `start`.
  ExactPoint velocity;  // Metres per microsecond.

  bool Contains(Duration time) const { return start <= time && time < end; }
  ExactPoint GetPosition(Duration time) const {
    return origin + velocity * static_cast<double>((time - start).count());
  }
};

ExactPoint LocatePlayer(const TracePlayer& player, Duration time);
// Returns the motion that starts at `time`.
Motion FindMotion(const TracePlayer& player, Duration time);
Trajectory GetTrajectory(const TracePlayer& player, Interval interval);

inline double GetDistance(const TracePlayer& a, const TracePlayer& b, Duration time) {
  return GetDistance(LocatePlayer(a, time), LocatePlayer(b, time));
}

// Both are over every combination of a point of `a` and a point of `b`.
double GetMinDistance(const Trajectory& a, const Trajectory& b);
double GetMaxDistance(const Trajectory& a, const Trajectory& b);

}  // namespace localemix
