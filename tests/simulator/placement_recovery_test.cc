// After a change, misses are back at their steady level within 5 s.

#include <gmock/gmock.h>

#include "tests/simulator/small_world.h"
#include "tests/testbed/small_plan.h"

namespace localemix {
namespace {

constexpr auto kChangeTime = 10s;
constexpr auto kMaxRecoveryTime = 5s;
constexpr auto kEndTime = 20s;

// The sites A, B and C are 130 ms apart. The city D is 7 ms from A and 40 ms from C. All players
// talk throughout, so no handover finds a silence.
class PlacementRecoveryTest : public testing::Test {
 protected:
  PlacementRecoveryTest() {
    for (const auto& [city, other_city] : {std::pair(0, 1), {0, 2}, {1, 2}, {1, 3}})
      config_.matrix.SetDelay(city, other_city, 130ms);
    config_.matrix.SetDelay(2, 3, 40ms);
    config_.settle_time = 4s;
    config_.cluster.engine.codec = Codec::kTagged;
    config_.trace = {.duration = kEndTime};
  }

  void AddGroup(const std::string& city, const std::vector<Waypoint>& waypoints) {
    std::vector<TracePlayer>& players = config_.trace.players;
    for (int index = 0; index < 4; ++index) {
      players.push_back({.id = PlayerId{players.size() + 1},
                         .city = city,
                         .access_delay = 1ms,
                         .waypoints = waypoints,
                         .talk_spurts = {{0s, 1h}}});
    }
  }

  void ExpectRecovery() {
    const RunReport report = SimulateRun(std::move(config_));
    EXPECT_TRUE(HasPassed(report)) << FormatSummary(report);
    const RunReport& timeline = report.at("pair_miss_percent_by_second");
    EXPECT_EQ(timeline.at(kChangeTime / 1s - 2), 0) << timeline;
    EXPECT_GT(timeline.at(kChangeTime / 1s + 1), 0) << timeline;
    for (auto time = kChangeTime + kMaxRecoveryTime; time < kEndTime - 1s; ++time)
      EXPECT_EQ(timeline.at(time / 1s), 0) << timeline;
  }

  static FaultTarget MakeLinkTarget(const std::string& site) {
    return {.kind = FaultTargetKind::kLink, .city = site, .other_city = "D"};
  }

  RunConfig config_ = MakeSmallConfig({});
};

TEST_F(PlacementRecoveryTest, FollowsACrowdThatTeleports) {
  AddGroup("C", {{0s, {}, MoveKind::kJoin}});
  AddGroup("D", {{0s, {900, 0, 0}, MoveKind::kJoin}, {kChangeTime, {}, MoveKind::kTeleport}});
  ExpectRecovery();
}

TEST_F(PlacementRecoveryTest, MovesTheListenersThatACrowdTeleportsTo) {
  AddGroup("C", {{0s, {900, 0, 0}, MoveKind::kJoin}, {kChangeTime, {}, MoveKind::kTeleport}});
  AddGroup("D", {{0s, {}, MoveKind::kJoin}});
  ExpectRecovery();
}

TEST_F(PlacementRecoveryTest, FollowsALinkThatSlowsDown) {
  AddGroup("D", {{0s, {}, MoveKind::kJoin}});
  config_.trace.faults = {{kChangeTime, FaultAction::kDelay, MakeLinkTarget("A"), 70ms}};
  ExpectRecovery();
}

TEST_F(PlacementRecoveryTest, FollowsALinkThatSpeedsUp) {
  for (const char* city : {"C", "D"}) AddGroup(city, {{0s, {}, MoveKind::kJoin}});
  config_.trace.faults = {{0s, FaultAction::kDelay, MakeLinkTarget("C"), 110ms},
                          {kChangeTime, FaultAction::kHeal, MakeLinkTarget("C")}};
  ExpectRecovery();
}

TEST_F(PlacementRecoveryTest, ReturnsToAResumedSiteWithoutAController) {
  AddGroup("A", {{0s, {}, MoveKind::kJoin}});
  const FaultTarget site{.kind = FaultTargetKind::kCity, .city = "A"};
  config_.trace.faults = {
      {kChangeTime - 4500ms, FaultAction::kIsolate, site},
      {kChangeTime - 1ms, FaultAction::kKill, {FaultTargetKind::kControlMajority}},
      {kChangeTime, FaultAction::kHeal, site}};
  const RunReport report = SimulateRun(std::move(config_));
  EXPECT_TRUE(HasPassed(report)) << FormatSummary(report);
  const RunReport& timeline = report.at("pair_miss_percent_by_second");
  EXPECT_GT(timeline.at(kChangeTime / 1s), 0) << timeline;
  for (auto time = kChangeTime + 2s; time < kEndTime - 1s; ++time)
    EXPECT_EQ(timeline.at(time / 1s), 0) << timeline;
}

}  // namespace
}  // namespace localemix
