// One minimal fault script for each way in which a listener can lose its emitter.

#include <gmock/gmock.h>

#include "tests/simulator/small_world.h"
#include "tests/support/known_issue.h"
#include "tests/testbed/small_plan.h"

namespace localemix {
namespace {

using enum FaultAction;

// The listener is 7, 35 and 60 ms from the sites A, B and C, and is mixed in the nearest one that
// runs. A speaker in C talks throughout.
class LeaseScriptTest : public testing::Test {
 protected:
  LeaseScriptTest() {
    config_.matrix.SetDelay(0, 2, 55ms);
    config_.matrix.SetDelay(1, 2, 30ms);
    config_.matrix.SetDelay(1, 3, 35ms);
    config_.matrix.SetDelay(2, 3, 60ms);
    config_.settle_time = 3s;
    config_.cluster.policy = Policy::kNearest;
    config_.cluster.engine.codec = Codec::kTagged;
    config_.trace.players.push_back({.id = PlayerId{2},
                                     .city = "C",
                                     .waypoints = {{0s, {3, 0, 0}, MoveKind::kJoin}},
                                     .talk_spurts = {{0s, 1h}}});
  }

  TracePlayer& GetListener() { return config_.trace.players[0]; }

  void AddFault(Duration time, FaultAction action, const std::string& site, Duration value = {}) {
    config_.trace.faults.push_back({time, action, {FaultTargetKind::kCity, site}, value});
  }

  // `metric` shows that the script has had its effect.
  void ExpectNoViolation(const std::string& metric, Duration limit) {
    const RunReport report = SimulateRun(std::move(config_));
    EXPECT_TRUE(HasPassed(report)) << FormatSummary(report);
    EXPECT_GT(report.at(metric), 0);
    EXPECT_LE(report.at(metric), ToMilliseconds(limit));
  }

  RunConfig config_ = MakeSmallConfig();
};

TEST_F(LeaseScriptTest, StandbyFailsWhileItsGrantIsInFlight) {
  AddFault(3s, kKill, "A");
  AddFault(3200ms, kKill, "B");
  ExpectNoViolation("failover_gap_max_ms", 1s);
}

TEST_F(LeaseScriptTest, StandbyHasRestartedJustBeforeTheHolderFails) {
  AddFault(2900ms, kWipe, "B");
  AddFault(2950ms, kRestart, "B");
  AddFault(3s, kKill, "A");
  ExpectNoViolation("failover_gap_max_ms", 1s);
}

TEST_F(LeaseScriptTest, SuccessorFailsDuringAnEvacuation) {
  AddFault(3s, kIsolate, "A");
  AddFault(3300ms, kKill, "B");
  AddFault(3600ms, kHeal, "A");
  ExpectNoViolation("failover_gap_max_ms", 2s);
}

TEST_F(LeaseScriptTest, PausedHolderResumesAsItsReplacementFails) {
  AddFault(3s, kPause, "A");
  AddFault(3500ms, kKill, "B");
  AddFault(3550ms, kResume, "A");
  ExpectNoViolation("failover_gap_max_ms", 1s);
}

TEST_F(LeaseScriptTest, DistantHolderFailsJustAfterResumingFromAPause) {
  GetListener().access_delay = 135ms;
  AddFault(3s, kPause, "A");
  AddFault(3350ms, kResume, "A");
  AddFault(3700ms, kKill, "A");
  ExpectNoViolation("failover_gap_max_ms", 700ms);
}

TEST_F(LeaseScriptTest, DistantReplacementIsIsolatedWhileItsGrantIsInFlight) {
  GetListener().access_delay = 120ms;
  AddFault(3s, kKill, "A");
  AddFault(3050ms, kRestart, "A");
  AddFault(3500ms, kIsolate, "B");
  ExpectNoViolation("failover_gap_max_ms", 1700ms);
}

TEST_F(LeaseScriptTest, SatellitePlayerFailsOverInOneRoundTripFromAHolderThatRestarts) {
  GetListener().access_delay = 305ms;
  AddFault(3s, kKill, "A");
  AddFault(3050ms, kRestart, "A");
  ExpectNoViolation("failover_gap_max_ms", 1100ms);
}

TEST_F(LeaseScriptTest, DistantReplacementFailsBeforeItsFirstEmission) {
  GetListener().access_delay = 190ms;
  AddFault(3s, kKill, "A");
  AddFault(3550ms, kKill, "B");
  ExpectNoViolation("failover_gap_max_ms", 1500ms);
}

TEST_F(LeaseScriptTest, DistantJoinsFirstHolderFailsBeforeItsFirstEmission) {
  GetListener().access_delay = 190ms;
  GetListener().waypoints[0].time = 3s;
  AddFault(3950ms, kKill, "A");
  ExpectNoViolation("join_max_ms", 2s);
}

// The parameter is the holder's share of the CPU time, in percent.
class StarvedHolderTest : public LeaseScriptTest, public testing::WithParamInterface<double> {};
INSTANTIATE_TEST_SUITE_P(CpuShares, StarvedHolderTest, testing::Values(0.1, 0.12, 0.15, 0.2, 0.3));

TEST_P(StarvedHolderTest, HolderIsStarvedWhileItsStandbyIsIsolated) {
  config_.has_cpu_delay = true;
  AddFault(3s, kThrottle, "A");
  config_.trace.faults.back().percent = GetParam();
  AddFault(3s, kIsolate, "B");
  ExpectNoViolation("failover_gap_max_ms", 1500ms);
}

TEST_F(LeaseScriptTest, HolderStopsReceivingFromOtherSites) {
  AddFault(3s, kDropReceived, "A");
  ExpectNoViolation("failover_gap_max_ms", 1s);
}

TEST_F(LeaseScriptTest, FirstHolderFailsWhileTheJoinsGrantIsInFlight) {
  GetListener().waypoints[0].time = 3s;
  AddFault(3810ms, kKill, "A");
  ExpectNoViolation("join_max_ms", 1500ms);
}

TEST_F(LeaseScriptTest, SecondLoginFollowsOneWhoseHolderIsPaused) {
  config_.has_second_logins = true;
  GetListener().waypoints.push_back({3s, {}, MoveKind::kLeave});
  GetListener().waypoints.push_back({3s, {}, MoveKind::kJoin});
  AddFault(2990ms, kPause, "A");
  AddFault(3900ms, kResume, "A");
  ExpectNoViolation("join_max_ms", 1500ms);
}

TEST_F(LeaseScriptTest, SatellitePlayerJoinsInTwoRoundTripsWhileASiteIsDown) {
  GetListener().access_delay = 305ms;
  GetListener().jitter = 30ms;
  GetListener().waypoints[0].time = 3s;
  AddFault(1s, kKill, "B");
  ExpectNoViolation("join_max_ms", 1900ms);
}

struct SlowedJoin {
  Duration access_delay;
  Duration fault_time;
};

class SlowedJoinTest : public LeaseScriptTest, public testing::WithParamInterface<SlowedJoin> {};
INSTANTIATE_TEST_SUITE_P(FaultTimes, SlowedJoinTest,
                         testing::Values(SlowedJoin{80ms, 3850ms}, SlowedJoin{80ms, 4000ms},
                                         SlowedJoin{80ms, 4200ms}, SlowedJoin{130ms, 3600ms},
                                         SlowedJoin{130ms, 3850ms}, SlowedJoin{190ms, 3550ms},
                                         SlowedJoin{190ms, 3950ms}));

TEST_P(SlowedJoinTest, JoinLeavesAMixerWhoseRouteSlows) {
  GetListener().access_delay = GetParam().access_delay;
  GetListener().waypoints[0].time = 3s;
  AddFault(GetParam().fault_time, kDelay, "A", 150ms);
  ExpectNoViolation("join_max_ms", 2s);
}

TEST_F(LeaseScriptTest, DistantJoinsFirstHolderIsIsolated) {
  GetListener().access_delay = 130ms;
  GetListener().waypoints[0].time = 3s;
  AddFault(4s, kIsolate, "A");
  ExpectNoViolation("join_max_ms", 2s);
}

TEST_F(LeaseScriptTest, StandbyFailsWhileTheHoldersSiteIsStarved) {
  config_.has_cpu_delay = true;
  GetListener().access_delay = 80ms;
  AddFault(3s, kThrottle, "A");
  config_.trace.faults.back().percent = 0.15;
  AddFault(3300ms, kKill, "B");
  ExpectNoViolation("failover_gap_max_ms", 2s);
}

class LeaseScriptKnownIssueTest : public LeaseScriptTest {
 protected:
  void ExpectKnownGap() {
    const RunReport report = SimulateRun(std::move(config_));
    ASSERT_TRUE(report.at("valid").get<bool>());
    for (const RunReport& details : report.at("violation_details"))
      ASSERT_EQ(details.at("violation"), "gap_over_2s") << FormatSummary(report);
    ExpectKnownFailure([&] { EXPECT_TRUE(HasPassed(report)) << FormatSummary(report); });
  }
};

TEST_F(LeaseScriptKnownIssueTest, HasNoLongGapWithALongRoundTrip) {
  GetListener().access_delay = 305ms;
  GetListener().waypoints[0].time = 3s;
  AddFault(4100ms, kKill, "A");
  ExpectKnownGap();
}

// Two holders of a join fail just before their first emissions.
TEST_F(LeaseScriptKnownIssueTest, HasNoLongGapAfterCombinedFaults) {
  GetListener().access_delay = 160ms;
  GetListener().waypoints[0].time = 3s;
  AddFault(4250ms, kKill, "A");
  AddFault(4650ms, kKill, "B");
  ExpectKnownGap();
}

TEST_F(LeaseScriptKnownIssueTest, ServesAPlayerBeyondOneSecondOfRoundTrip) {
  GetListener().access_delay = 600ms;
  const RunReport report = SimulateRun(std::move(config_));
  ASSERT_TRUE(report.at("valid").get<bool>());
  ASSERT_EQ(report.at("violations").at("duplicate_emitter"), 0);
  ExpectKnownFailure([&] { EXPECT_EQ(report.at("violations").at("gap_over_2s"), 0); });
}

}  // namespace
}  // namespace localemix
