#include "workload/trace_lookup.h"

#include <gmock/gmock.h>

#include <numbers>

namespace localemix {
namespace {

TracePlayer MakePlayer() {
  return {.waypoints = {{1s, {0, 0, 0}, MoveKind::kJoin},
                        {3s, {24, 0, 0}, MoveKind::kMove},
                        {5s, {900, 0, 0}, MoveKind::kTeleport},
                        {6s, {}, MoveKind::kLeave},
                        {8s, {5, 5, 5}, MoveKind::kJoin}},
          .talk_spurts = {{2s, 3s}}};
}

TEST(TraceLookupTest, InterpolatesMovesButNotTeleports) {
  const TracePlayer player = MakePlayer();
  EXPECT_NEAR(FindPosition(player, 2s).value().x, 12, 1e-4);
  EXPECT_EQ(FindPosition(player, 4999ms).value().x, 24);
  EXPECT_EQ(FindPosition(player, 5s).value().x, 900);
  EXPECT_NEAR(GetSpeedLimit(player), 12, 1e-4);
}

TEST(TraceLookupTest, KeepsFacingUntilTheNextJoin) {
  const TracePlayer player = MakePlayer();
  EXPECT_NEAR(FindPose(player, 5s).value().yaw, -std::numbers::pi / 2, 1e-6);
  EXPECT_EQ(FindPose(player, 5s).value().velocity, Vector3{});
  EXPECT_EQ(FindPose(player, 9s).value().yaw, 0);
}

TEST(TraceLookupTest, TreatsSessionsAndSpurtsAsHalfOpen) {
  const TracePlayer player = MakePlayer();
  EXPECT_THAT(GetSessions(player),
              testing::ElementsAre(TraceSession{1, 1s, 6s}, TraceSession{2, 8s}));
  EXPECT_FALSE(IsOnline(player, 999ms));
  EXPECT_TRUE(IsOnline(player, 1s));
  EXPECT_FALSE(FindPose(player, 6s));
  EXPECT_TRUE(IsTalking(player, 2s));
  EXPECT_FALSE(IsTalking(player, 3s));
}

}  // namespace
}  // namespace localemix
