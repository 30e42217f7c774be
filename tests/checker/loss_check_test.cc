#include "tests/checker/synthetic_run.h"

namespace localemix {
namespace {

class LossCheckTest : public SyntheticRun {
 protected:
  void RemoveFramesWithNotice(Interval capture_times) {
    RemoveFrames(capture_times);
    AddNotice(NoticeReason::kLate, capture_times, std::nullopt);
  }

  uint64_t CountAbsentFrames(const char* excuse) {
    return JudgeEvidence()["absent_frames_by_excuse"].at(excuse);
  }
};

TEST_F(LossCheckTest, CatchesOverTenAbsentFramesDespiteNotice) {
  RemoveFramesWithNotice({4s, 4180ms});
  RemoveFramesWithNotice({4220ms, 4400ms});
  EXPECT_EQ(FindViolations(), Clauses{});
  RemoveFramesWithNotice({4420ms, 4420ms});
  EXPECT_EQ(FindViolations(), (Clauses{{"pair_gap/consecutive_frames", 1}}));
}

TEST_F(LossCheckTest, PairGapContinuesAcrossAPause) {
  GetPlayer(kSpeaker).talk_spurts = {{3s, 4s}, {6s, 7s}};
  GenerateEvidence();
  RemoveFramesWithNotice({3880ms, 4s});
  RemoveFramesWithNotice({6s, 6080ms});
  EXPECT_EQ(FindViolations(), (Clauses{{"pair_gap/consecutive_frames", 1}}));
}

TEST_F(LossCheckTest, CatchesOver50ScatteredAbsentFrames) {
  for (Duration time = 3s; time < 8s; time += 100ms) RemoveFramesWithNotice({time, time});
  EXPECT_EQ(FindViolations(), Clauses{});
  RemoveFramesWithNotice({8s, 8s});
  EXPECT_EQ(FindViolations(), (Clauses{{"excess_loss/unexcused_frames", 1}}));
}

TEST_F(LossCheckTest, CatchesSimulatedFrameThatArrivedInTime) {
  evidence.is_simulated = true;
  RemoveFramesWithNotice({4s, 4s});
  EXPECT_EQ(FindViolations(), (Clauses{{"pair_gap/arrived_in_time", 1}}));
  dropped_uplinks = {{4020ms, kSpeaker}};
  EXPECT_EQ(FindViolations(), Clauses{});
  dropped_uplinks.clear();
  GetPlayer(kSpeaker).jitter = 15ms;
  EXPECT_EQ(FindViolations(), Clauses{});
}

TEST_F(LossCheckTest, AStallExcusesOnlyTheFramesThatCrossedItsHost) {
  RemoveFramesWithNotice({4s, 4200ms});
  const auto has_violation = [&](HostEvidence stalled_host) {
    stalled_host.stalls = {{4100ms, 4150ms}};
    evidence.hosts = {{}, stalled_host};
    return !FindViolations().empty();
  };
  EXPECT_TRUE(has_violation({.node_ids = {NodeId{3}}, .player_ids = {PlayerId{99}}}));
  EXPECT_FALSE(has_violation({.node_ids = {NodeId{1}}}));
  EXPECT_FALSE(has_violation({.player_ids = {kSpeaker}}));
  EXPECT_FALSE(has_violation({.player_ids = {kListener}}));
}

TEST_F(LossCheckTest, ReportsFramesInFlightDuringHostStallSeparately) {
  RemoveFramesWithNotice({4s, 4200ms});
  evidence.hosts = {{.stalls = {{4100ms, 4120ms}}}};
  EXPECT_EQ(FindViolations(), (Clauses{{"pair_gap/consecutive_frames", 1}}));
  evidence.hosts = {{.stalls = {{4100ms, 4121ms}}}};
  EXPECT_EQ(FindViolations(), Clauses{});
  EXPECT_EQ(JudgeEvidence()["during_host_stalls"]["pair_gap"], 1);
  EXPECT_EQ(GetMetric("glitch_count"), 2);
  notices.clear();
  EXPECT_EQ(FindViolations(), (Clauses{{"unexplained_omission/steady_state", 11}}));
}

TEST_F(LossCheckTest, FaultExcusesOnlyNearbyFramesOfItsRoute) {
  RemoveFrames({4s, 8s});
  FireFault(5s, FaultAction::kKill, 3);
  EXPECT_EQ(CountAbsentFrames("route_fault"), 0);
  GetMix(3980ms).frames[0].entry.path = 2 + 64 * 1;  // A second uplink to East, then West.
  EXPECT_EQ(CountAbsentFrames("route_fault"), 126);
}

TEST_F(LossCheckTest, SecondUplinkIsOnTheRouteWhileItIsPlannedForTheListenersSite) {
  RemoveFrames({5s, 5s});
  FireFault(5s, FaultAction::kKill, 3);
  planned_uplinks = {{1s, kSpeaker, {{NodeId{3}, ToSiteMask(SiteId{1})}}}};
  EXPECT_EQ(CountAbsentFrames("route_fault"), 0);
  planned_uplinks = {{1s, kSpeaker, {{NodeId{3}, ToSiteMask(SiteId{0})}}}};
  EXPECT_EQ(CountAbsentFrames("route_fault"), 1);
  planned_uplinks.push_back({4s, kSpeaker});
  EXPECT_EQ(CountAbsentFrames("route_fault"), 0);
}

TEST_F(LossCheckTest, GatewayIsOnTheRouteOnlyOfTheFramesThatWereSentToIt) {
  RemoveFrames({4900ms, 5200ms});
  FireFault(5s, FaultAction::kKill, 2);
  evidence.gateway_routes[{NodeId{3}, kSpeaker}] = {{{0s, kEndTime}, NodeId{2}}};
  EXPECT_EQ(CountAbsentFrames("route_fault"), 0);
  evidence.gateway_routes[{NodeId{1}, kSpeaker}] = {{{0s, 5s}, NodeId{2}}};
  EXPECT_EQ(CountAbsentFrames("route_fault"), 6);
}

TEST_F(LossCheckTest, RelayIsOnTheRouteOnlyIfItIsFasterAndThePolicyUsesIt) {
  setup.site_cities.emplace_back("Far");
  setup.mixer_sites[NodeId{4}] = SiteId{2};
  setup.uses_faster_relays = true;
  MoveLease(1s, 4, kSpeaker);
  RemoveFrames({4900ms, 5200ms});
  FireFault(5s, FaultAction::kKill, 3);
  EXPECT_EQ(CountAbsentFrames("route_fault"), 0);
  matrix.SetDelay(0, 2, 110ms);
  EXPECT_EQ(CountAbsentFrames("route_fault"), 16);
  setup.uses_faster_relays = false;
  EXPECT_EQ(CountAbsentFrames("route_fault"), 0);
}

TEST_F(LossCheckTest, DelayOnLeaseHolderGivesFailoverGapOnlyWithAFailover) {
  RemoveFrames({5s, 5s});
  FireFault(5s, FaultAction::kDelay, 1);
  EXPECT_EQ(FindViolations(), (Clauses{{"unexplained_omission/during_fault", 1}}));
  failover_grants = {{6s, kListener}};
  EXPECT_EQ(FindViolations(), Clauses{});
}

TEST_F(LossCheckTest, KillOfHandoverSuccessorGivesFailoverGap) {
  RemoveFrames({5s, 5s});
  FireFault(5s, FaultAction::kKill, 3);
  failover_grants = {{6s, kListener}};
  EXPECT_EQ(CountAbsentFrames("failover_gap"), 0);
  RemoveEmissions({4980ms, 5300ms});
  MoveLease(5300ms, 2);
  EXPECT_EQ(CountAbsentFrames("failover_gap"), 0);
  MoveLease(5300ms, 2);  // Skips the successor's fencing token.
  EXPECT_EQ(CountAbsentFrames("failover_gap"), 17);
  failover_grants.clear();
  EXPECT_EQ(CountAbsentFrames("failover_gap"), 0);
}

TEST_F(LossCheckTest, SuccessorIsOnTheRouteFromTheReleaseUntilTheNextEmission) {
  RemoveFrames({4600ms, 6s});
  RemoveEmissions({4980ms, 5300ms});
  MoveLease(5300ms, 2);
  FireFault(5s, FaultAction::kThrottle, 3);
  releases = {{4980ms, kListener, 1, NodeId{2}}};
  EXPECT_EQ(CountAbsentFrames("route_fault"), 0);
  releases = {{4980ms, kListener, 1, NodeId{3}}, {5800ms, kListener, 1, NodeId{3}}};
  EXPECT_EQ(CountAbsentFrames("route_fault"), 20);
}

TEST_F(LossCheckTest, ServerDropExcusesOnlyTheFrameInFlightOnThatLink) {
  MoveLease(1s, 2, kSpeaker);
  RemoveFrames({4s, 4100ms});
  evidence.server_drops = {{4021ms, NodeId{2}, NodeId{1}}, {4061ms, NodeId{3}, NodeId{1}}};
  EXPECT_EQ(CountAbsentFrames("injected_loss"), 1);
}

TEST_F(LossCheckTest, ReorderExcusesFramesWhileItIsInForce) {
  RemoveFrames({4s, 4s});
  RemoveFrames({9s, 9s});
  FireFault(1s, FaultAction::kReorder, 1);
  FireFault(6s, FaultAction::kHeal, 1);
  EXPECT_EQ(CountAbsentFrames("reorder"), 1);
  EXPECT_EQ(CountAbsentFrames("none"), 1);
}

TEST_F(LossCheckTest, StalePositionExcusesOnlyPairsNearTheRange) {
  GetPlayer(kSpeaker).access_delay = 200ms;
  RemoveFrames({4s, 4s});
  EXPECT_EQ(CountAbsentFrames("stale_position"), 0);
  GetPlayer(kSpeaker).waypoints[0].position.x = 38;
  EXPECT_EQ(CountAbsentFrames("stale_position"), 1);
  GetPlayer(kSpeaker).access_delay = 100ms;
  EXPECT_EQ(CountAbsentFrames("stale_position"), 0);
}

TEST_F(LossCheckTest, StalePositionExcusesFramesInFlightWhenTheListenerTeleportsNearTheRange) {
  GetPlayer(kSpeaker).access_delay = 200ms;
  RemoveFrames({3s, 3s});
  RemoveFrames({4s, 4s});
  std::vector<Waypoint>& waypoints = GetPlayer(kListener).waypoints;
  waypoints.push_back(GetPlayer(kSpeaker).waypoints[0]);
  waypoints.back().time = 4100ms;
  waypoints.back().kind = MoveKind::kTeleport;
  waypoints.back().position.y = 30;
  EXPECT_EQ(CountAbsentFrames("stale_position"), 0);
  waypoints.back().position.y = 38;
  EXPECT_EQ(CountAbsentFrames("stale_position"), 1);
}

TEST_F(LossCheckTest, CutLinkMakesPositionsStaleOnlyIfEveryOtherRouteIsSlow) {
  setup.site_cities.emplace_back("Far");
  setup.mixer_sites[NodeId{4}] = SiteId{2};
  GetPlayer(kSpeaker).city = "East";
  GetPlayer(kSpeaker).waypoints[0].position.x = 39;
  MoveLease(1s, 3, kSpeaker);
  RemoveFrames({6s, 6s});
  matrix.SetDelay(0, 2, 130ms);
  EXPECT_EQ(CountAbsentFrames("none"), 1);
  evidence.faults.push_back({1s, FaultAction::kIsolate, kNoNode, "East", "West"});
  EXPECT_EQ(CountAbsentFrames("stale_position"), 1);
  matrix.SetDelay(0, 2, 50ms);
  EXPECT_EQ(CountAbsentFrames("none"), 1);
}

TEST_F(LossCheckTest, OnlyAJustifiedRefusalExcusesFrames) {
  for (int index = 0; index < 32; ++index) AddPlayer({0, 5, 0});
  GenerateEvidence();
  RemoveFrames({4s, 4s});
  AddNotice(NoticeReason::kRefusedForLoad, {4s, 4s}, std::nullopt).beyond_distance = 8;
  EXPECT_EQ(CountAbsentFrames("refusal"), 0);
  evidence.overloads = {{NodeId{1}, 3s, 4s}};
  EXPECT_EQ(CountAbsentFrames("refusal"), 1);
}

using GlitchMetricTest = SyntheticRun;

TEST_F(GlitchMetricTest, CountsDelayStepsOverHalfAMillisecond) {
  SetDelay(50100us);
  SetDelay(50600us, 3s);
  EXPECT_EQ(GetMetric("glitches_per_minute"), 0);
  SetDelay(50099us, 4s);
  EXPECT_DOUBLE_EQ(GetMetric("glitches_per_minute"), 60 / 11.96);
}

TEST_F(GlitchMetricTest, IgnoresDelayChangeBetweenSpurtsAndExcusedFrames) {
  GetPlayer(kSpeaker).talk_spurts = {{0s, 4s}, {4020ms, kEndTime}};
  GenerateEvidence();
  SetDelay(60ms, 4s);
  frames[3s / kFrameDuration].dropped_copy_count = 1;
  RemoveFrames({3s, 3s});
  EXPECT_EQ(GetMetric("glitch_count"), 0);
}

TEST_F(GlitchMetricTest, CountsGlitchesWithin100MsOnceUnderTheFirstCause) {
  RemoveFrames({3s, 3s});
  SetDelay(52ms, 3100ms);
  SetDelay(54ms, 3120ms);
  MoveLease(8s, 2);
  SetDelay(56ms, 8s);
  const RunReport report = JudgeEvidence();
  EXPECT_EQ(report["glitch_count"], 3);
  for (const char* cause : {"absent_frame", "delay_change", "lease_change"})
    EXPECT_DOUBLE_EQ(report["glitches_per_minute_by_cause"][cause], 60 / 11.94) << cause;
}

TEST_F(LossCheckTest, StalePositionExcusesOnlyTheFrameDuringWhichTheSpeakerTeleports) {
  GetPlayer(kSpeaker).access_delay = 200ms;
  RemoveFrames({3980ms, 4s});
  std::vector<Waypoint>& waypoints = GetPlayer(kSpeaker).waypoints;
  waypoints.push_back(GetPlayer(kListener).waypoints[0]);
  waypoints.back().time = 4010ms;
  waypoints.back().kind = MoveKind::kTeleport;
  waypoints.back().position.y = 39;
  EXPECT_EQ(CountAbsentFrames("stale_position"), 1);
  EXPECT_EQ(CountAbsentFrames("none"), 1);
}

TEST_F(LossCheckTest, PreviousHolderIsOnTheRouteUntilTheSpeakerLearnsOfTheHandover) {
  GetPlayer(kSpeaker).access_delay = 150ms;
  MoveLease(1s, 2, kSpeaker);
  MoveLease(4s, 1, kSpeaker);
  FireFault(4200ms, FaultAction::kKill, 2);
  RemoveFrames({4100ms, 4100ms});
  EXPECT_EQ(CountAbsentFrames("none"), 0);
  RemoveFrames({4200ms, 4200ms});
  EXPECT_EQ(CountAbsentFrames("none"), 1);
}

}  // namespace
}  // namespace localemix
