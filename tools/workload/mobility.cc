#include "workload/mobility.h"

#include "workload/distributions.h"
#include "workload/trace_lookup.h"

namespace localemix {
namespace {

constexpr double kWorldPlayersPerKm2 = 200;
// With this density, 42% of all players hear a voice at any time.
constexpr double kTownPlayersPerKm2 = 1450;
constexpr size_t kPlayersPerTown = 500;  // Players of the whole world.
constexpr Duration kMeanTeleportInterval = 10min;
constexpr Duration kMinLegDuration = 5s;
constexpr Duration kMaxLegDuration = 30s;
// A teleport or leave follows the last waypoint after this time, so that no two rows tie.
constexpr Duration kTimeStep = 1ms;

float GetSquareSide(double player_count, double players_per_km2) {
  return static_cast<float>(1000 * std::sqrt(player_count / players_per_km2));
}

float DrawWalkingSpeed(Random& random) { return static_cast<float>(DrawUniform(random, 1.5, 5)); }

float DrawSquadSpeed(Random& random) {
  const double fraction = random.DrawFraction();
  if (fraction < 0.3) return 0;
  return fraction < 0.8 ? DrawWalkingSpeed(random) : static_cast<float>(DrawUniform(random, 8, 15));
}

}  // namespace

bool SquareArea::ContainsPosition(Vector3 position) const {
  return std::max(std::abs(position.x - center.x), std::abs(position.y - center.y)) <= side / 2;
}

Vector3 SquareArea::DrawPosition(Random& random) const {
  const auto draw_coordinate = [&] { return static_cast<float>(DrawUniform(random, -0.5, 0.5)); };
  return center + Vector3{draw_coordinate(), draw_coordinate(), 0} * side;
}

WorldLayout::WorldLayout(Random& random, size_t player_count)
    : world_{{}, GetSquareSide(static_cast<double>(player_count), kWorldPlayersPerKm2)} {
  const size_t town_count = 1 + player_count / kPlayersPerTown;
  double size_sum = 0;
  for (size_t rank = 1; rank <= town_count; ++rank) {
    size_sum += 1 / static_cast<double>(rank);
    cumulative_town_sizes_.push_back(size_sum);
  }
  const double largest_size = static_cast<double>(player_count) / 2 / size_sum;
  for (size_t rank = 1; rank <= town_count; ++rank) {
    const float side = GetSquareSide(largest_size / static_cast<double>(rank), kTownPlayersPerKm2);
    towns_.push_back({SquareArea{{}, world_.side - side}.DrawPosition(random), side});
  }
}

const SquareArea& WorldLayout::DrawArea(Random& random) const {
  if (random.DrawFraction() < 0.5) return world_;
  return towns_[DrawWeightedIndex(random, cumulative_town_sizes_)];
}

SquadPath::SquadPath(Random& random, const SquareArea& area)
    : random_(random), area_(area), speed_(DrawSquadSpeed(random)) {
  center_.waypoints.push_back({Duration{}, area.DrawPosition(random), MoveKind::kJoin});
}

void SquadPath::RoamArea(Duration end) {
  constexpr int kMaxAttemptCount = 20;
  while (GetEndTime() < end) {
    Duration leg = end - GetEndTime();
    const Vector3 start = center_.waypoints.back().position;
    Vector3 target = start;
    if (speed_ > 0 && area_.side > 0) {
      const Duration max_leg =
          std::chrono::ceil<std::chrono::milliseconds>(1s * area_.side / 2 / speed_);
      leg =
          std::min({leg, max_leg, DrawUniformDuration(random_, kMinLegDuration, kMaxLegDuration)});
    }
    for (int attempt = 0; attempt < kMaxAttemptCount && speed_ > 0 && target == start; ++attempt) {
      const Vector3 candidate = start + DrawDirection(random_) * (speed_ * ToSeconds(leg));
      if (area_.ContainsPosition(candidate)) target = candidate;
    }
    center_.waypoints.push_back({GetEndTime() + leg, target, MoveKind::kMove});
  }
}

void SquadPath::RoamWorld(const WorldLayout& layout, Duration end) {
  while (true) {
    RoamArea(std::min(end, GetEndTime() + DrawExponentialDuration(random_, kMeanTeleportInterval)));
    if (GetEndTime() >= end) return;
    TeleportToArea(layout.DrawArea(random_));
  }
}

void SquadPath::AddTeleport(Vector3 position) {
  center_.waypoints.push_back({GetEndTime() + kTimeStep, position, MoveKind::kTeleport});
}

void SquadPath::TeleportToArea(const SquareArea& area) {
  area_ = area;
  AddTeleport(area.DrawPosition(random_));
}

void SquadPath::ApproachArea(const SquareArea& area, Duration walk_duration) {
  area_ = area;
  const Vector3 spot = area.DrawPosition(random_);
  const float distance = DrawWalkingSpeed(random_) * ToSeconds(walk_duration);
  AddTeleport(spot + DrawDirection(random_) * distance);
  center_.waypoints.push_back({GetEndTime() + walk_duration, spot, MoveKind::kMove});
}

std::vector<Waypoint> SquadPath::GetMemberWaypoints(Vector3 offset, Duration start,
                                                    Duration end) const {
  const auto get_position = [&](Duration time) {
    return FindPosition(center_, time).value() + offset;
  };
  const bool is_leaving = end < GetEndTime();
  const Duration stop_time = is_leaving ? end - kTimeStep : end;
  std::vector<Waypoint> waypoints;
  waypoints.reserve(center_.waypoints.size());
  waypoints.push_back({start, get_position(start), MoveKind::kJoin});
  for (const auto& [time, position, kind] : center_.waypoints) {
    if (time > start && time <= stop_time) waypoints.push_back({time, position + offset, kind});
  }
  if (waypoints.back().time < stop_time) {
    waypoints.push_back({stop_time, get_position(stop_time), MoveKind::kMove});
  }
  if (is_leaving) waypoints.push_back({end, waypoints.back().position, MoveKind::kLeave});
  return waypoints;
}

}  // namespace localemix
