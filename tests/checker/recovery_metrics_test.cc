#include "tests/checker/synthetic_run.h"

namespace localemix {
namespace {

using RecoveryMetricsTest = SyntheticRun;

TEST_F(RecoveryMetricsTest, FailoverGapLastsUntilEverySpeakerIsBack) {
  const PlayerId other_id = AddPlayer({5, 0, 0}).id;
  GenerateEvidence();
  MoveLease(1s, 2);
  FireFault(4010ms, FaultAction::kKill, 2);
  RemoveEmissions({4010ms, 4390ms});
  MoveLease(4400ms, 3);
  EXPECT_EQ(GetMetric("failover_gap_max_ms"), 400);
  EXPECT_EQ(GetMetric("displaced_listener_count"), 1);
  EXPECT_NEAR(GetMetric("displacement_max_ms"), 430, 40);
  RemoveFrames({4s, 4440ms}, other_id);
  EXPECT_EQ(GetMetric("failover_gap_p99_ms"), 500);
  EXPECT_EQ(GetMetric("handover_count"), 1);  // Only the move at 1 s.
}

TEST_F(RecoveryMetricsTest, FailoverGapIgnoresASpeakerWithAFreshPositionOutOfRange) {
  TracePlayer& vehicle = AddPlayer({90, 0, 0});
  const PlayerId vehicle_id = vehicle.id;
  vehicle.waypoints.push_back({3300ms, {90, 0, 0}, MoveKind::kMove});
  vehicle.waypoints.push_back({5s, {5, 0, 0}, MoveKind::kMove});  // In range from 4300 ms.
  GenerateEvidence();
  FireFault(4010ms, FaultAction::kKill, 1);
  MoveLease(1s, 2, kSpeaker);
  MoveLease(1s, 2, vehicle_id);
  RemoveEmissions({4010ms, 4390ms});
  MoveLease(4400ms, 2);
  RemoveFrames({4s, 4420ms}, vehicle_id);
  EXPECT_EQ(GetMetric("failover_gap_max_ms"), 400);
}

TEST_F(RecoveryMetricsTest, FailoverGapStartsWhenIsolatedMixerLosesSpeakers) {
  MoveLease(1s, 2);
  FireFault(4s, FaultAction::kIsolate, 2);
  RemoveFrames({4s, 4680ms});
  EXPECT_NEAR(GetMetric("failover_gap_max_ms"), 700, 5);
  MoveLease(4600ms, 3);
  EXPECT_NEAR(GetMetric("failover_gap_max_ms"), 700, 5);
}

TEST_F(RecoveryMetricsTest, SpeakerWhomNobodyHearsHasFailoverGap) {
  MoveLease(1s, 2, kSpeaker);
  FireFault(4s, FaultAction::kKill, 2);
  RemoveFrames({4020ms, 4280ms});
  EXPECT_EQ(GetMetric("failover_gap_max_ms"), 300);
}

TEST_F(RecoveryMetricsTest, JoinHasNoGracePeriod) {
  GetPlayer(kListener).waypoints[0].time = 3s;
  GenerateEvidence();
  RemoveEmissions({3s, 3800ms});
  RemoveFrames({3s, 3980ms});
  EXPECT_EQ(GetMetric("join_p99_ms"), 1050);
}

TEST_F(RecoveryMetricsTest, MeasuresTeleportOnlyWithTalkingSpeakerInRange) {
  GetPlayer(kListener).waypoints.push_back({3s, {900, 0, 0}, MoveKind::kTeleport});
  GetPlayer(kListener).waypoints.push_back({6s, {}, MoveKind::kTeleport});
  GenerateEvidence();
  RemoveFrames({5s, 6180ms});
  const RunReport report = JudgeEvidence();
  EXPECT_EQ(report["teleport_p99_ms"], 250);
  EXPECT_EQ(report["recoveries"]["teleport"]["count"], 1);
}

TEST_F(RecoveryMetricsTest, SeparatesHandoversInsideAndAcrossSites) {
  MoveLease(4s, 2);
  RemoveFrames({3960ms, 3980ms});
  MoveLease(8s, 3);
  RemoveFrames({7900ms, 7980ms});
  EXPECT_EQ(GetMetric("handover_gap_p99_ms"), 40);
  EXPECT_EQ(GetMetric("cross_site_handover_gap_p99_ms"), 100);
  EXPECT_DOUBLE_EQ(GetMetric("handover_lost_percent"), 100.0 * 7 / 451);
  EXPECT_DOUBLE_EQ(GetMetric("handovers_per_listener_minute"), 5);
}

TEST_F(RecoveryMetricsTest, FailoverIsSpuriousWithoutFaultOnLeaseHolder) {
  FireFault(8s, FaultAction::kKill, 1);
  MoveLease(8200ms, 2);
  failover_grants = {{3s, kListener}, {8300ms, kListener}};
  EXPECT_DOUBLE_EQ(GetMetric("spurious_failovers_per_listener_hour"), 150);
}

TEST_F(RecoveryMetricsTest, OnOwnerShareIgnoresListenersWithoutCompany) {
  const PlayerId remote_id = AddPlayer({900, 0, 0}).id;
  GenerateEvidence();
  for (Duration time = 0s; time < kEndTime; time += 1s) {
    owner_samples.insert(
        owner_samples.end(),
        {{time, kListener, time < 6s}, {time, kSpeaker, true}, {time, remote_id, false}});
  }
  EXPECT_EQ(GetMetric("on_owner_percent"), 75);
}

}  // namespace
}  // namespace localemix
