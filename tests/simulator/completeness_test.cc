// Scripts in which frames are lost in ways that a listener's mixer cannot observe directly.

#include <gmock/gmock.h>

#include "tests/simulator/small_world.h"
#include "tests/testbed/small_plan.h"

namespace localemix {
namespace {

using enum FaultAction;

// The sites A, B and C are 40 ms apart. Each player is mixed in its own city.
class LossScriptTest : public testing::Test {
 protected:
  LossScriptTest() {
    for (const auto& [city, other_city] : {std::pair(0, 1), {0, 2}, {1, 2}, {1, 3}, {2, 3}})
      config_.matrix.SetDelay(city, other_city, 40ms);
    config_.settle_time = 3s;
    config_.cluster.engine.codec = Codec::kTagged;
    config_.cluster.policy = Policy::kNearest;
    config_.trace = {.duration = 16s};
  }

  // The player speaks in spurts of 200 ms, so that most losses include the end of one.
  TracePlayer& AddPlayer(const std::string& city,
                         std::vector<Waypoint> waypoints = {{0s, {}, MoveKind::kJoin}}) {
    std::vector<TracePlayer>& players = config_.trace.players;
    players.push_back({.id = PlayerId{players.size() + 1},
                       .city = city,
                       .access_delay = 5ms,
                       .waypoints = std::move(waypoints)});
    for (Duration time = std::ssize(players) * 30ms; time < config_.trace.duration; time += 340ms)
      players.back().talk_spurts.push_back({time, time + 200ms});
    return players.back();
  }

  Fault& AddFault(Duration time, FaultAction action, const std::string& city) {
    return config_.trace.faults.emplace_back(Fault{time, action, {FaultTargetKind::kCity, city}});
  }

  void ExpectLossesAndNoViolation() {
    const RunReport report = SimulateRun(std::move(config_));
    EXPECT_TRUE(HasPassed(report)) << FormatSummary(report);
    EXPECT_LT(report.at("required_frames_by_outcome").at("played"),
              report.at("required_frame_count"));
    EXPECT_GT(report.at("notice_judged_seconds"), 0);
  }

  RunConfig config_ = MakeSmallConfig();
};

TEST_F(LossScriptTest, ListenerHasHeavyJitterAndLoss) {
  TracePlayer& listener = AddPlayer("D");
  listener.talk_spurts.clear();
  listener.access_delay = 45ms;
  listener.jitter = 70ms;
  listener.loss_percent = 6;
  for (const char* city : {"A", "B", "C"}) AddPlayer(city);
  ExpectLossesAndNoViolation();
}

TEST_F(LossScriptTest, HolderLosesHalfOfItsPacketsAndThenFails) {
  for (const char* city : {"A", "B", "C"}) AddPlayer(city);
  AddFault(4s, kLose, "A").percent = 50;
  AddFault(4900ms, kKill, "A");
  AddFault(5s, kHeal, "A");
  ExpectLossesAndNoViolation();
}

TEST_F(LossScriptTest, CrowdFailsOverTwiceWithinASecond) {
  for (int index = 0; index < 20; ++index) {
    for (const char* city : {"A", "B", "C"}) AddPlayer(city);
  }
  AddFault(4s, kKill, "A");
  AddFault(4100ms, kRestart, "A");
  AddFault(4900ms, kKill, "B");
  ExpectLossesAndNoViolation();
}

TEST_F(LossScriptTest, FailoverCreatesLinksUnderHeavyJitter) {
  for (const char* city : {"A", "B", "C"}) AddPlayer(city);
  for (const char* city : {"B", "C"}) AddFault(3s, kReorder, city).duration = 50ms;
  AddFault(4s, kKill, "A");
  for (const char* city : {"B", "C"}) AddFault(7s, kHeal, city);
  ExpectLossesAndNoViolation();
}

TEST_F(LossScriptTest, ListenerLeavesTheRangeBeforeALossIsKnown) {
  AddPlayer("B");
  const Waypoint join{0s, {30, 0, 0}, MoveKind::kJoin};
  AddPlayer("A",
            {join, {4400ms, join.position, MoveKind::kMove}, {9s, {300, 0, 0}, MoveKind::kMove}});
  AddPlayer("A", {join, {4400ms, {900, 0, 0}, MoveKind::kTeleport}});
  AddFault(4s, kIsolate, "B");
  AddFault(4200ms, kHeal, "B");
  ExpectLossesAndNoViolation();
}

TEST_F(LossScriptTest, HandoverFollowsALossThatOnlyThePredecessorHad) {
  for (const char* city : {"A", "B", "C"}) AddPlayer(city);
  AddFault(4s, kIsolate, "A");
  AddFault(4200ms, kHeal, "A");
  AddFault(4210ms, kDrain, "A");
  ExpectLossesAndNoViolation();
}

}  // namespace
}  // namespace localemix
