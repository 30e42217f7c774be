#include "checker/trajectory.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "workload/trace_lookup.h"

namespace localemix {
namespace {

TracePlayer DrawPlayer(Random& random) {
  const auto draw_coordinate = [&] { return static_cast<float>(random.DrawFraction() * 20 - 10); };
  TracePlayer player;
  for (Duration time = 0s; time < 1s; time += 200ms) {
    const MoveKind kind = random() % 4 == 0 ? MoveKind::kTeleport : MoveKind::kMove;
    player.waypoints.push_back({time,
                                {draw_coordinate(), draw_coordinate(), draw_coordinate()},
                                time == 0s ? MoveKind::kJoin : kind});
  }
  return player;
}

TEST(TrajectoryTest, DistancesMatchExhaustiveSampling) {
  constexpr Interval kWindow{150ms, 650ms};
  Random random(1);
  for (int trial = 0; trial < 50; ++trial) {
    const TracePlayer a = DrawPlayer(random);
    const TracePlayer b = DrawPlayer(random);
    std::vector<float> distances;
    for (Duration first = kWindow.start; first <= kWindow.end; first += 5ms) {
      for (Duration second = kWindow.start; second <= kWindow.end; second += 5ms) {
        distances.push_back(GetLength(*FindPosition(a, first) - *FindPosition(b, second)));
      }
    }
    const auto [minimum, maximum] = std::ranges::minmax(distances);
    const double exact_minimum =
        GetMinDistance(GetTrajectory(a, kWindow), GetTrajectory(b, kWindow));
    EXPECT_LE(exact_minimum, minimum + 1e-4);
    EXPECT_GE(exact_minimum, minimum - 0.3);
    EXPECT_NEAR(GetMaxDistance(GetTrajectory(a, kWindow), GetTrajectory(b, kWindow)), maximum,
                1e-4);
  }
}

TEST(TrajectoryTest, HandlesCrossingAndParallelSegments) {
  const Trajectory road = {{{-10, 0, 0}, {10, 0, 0}}};
  EXPECT_DOUBLE_EQ(GetMinDistance(road, {{{0, -10, 3}, {0, 10, 3}}}), 3);
  EXPECT_DOUBLE_EQ(GetMinDistance(road, {{{-5, 4, 0}, {5, 4, 0}}}), 4);
}

}  // namespace
}  // namespace localemix
