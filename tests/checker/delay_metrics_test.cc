#include "tests/checker/synthetic_run.h"

namespace localemix {
namespace {

using DelayMetricsTest = SyntheticRun;

TEST_F(DelayMetricsTest, PairMissesOnceOverOnePercentOfFramesAreLate) {
  SetDelay(151ms, 10940ms);  // 4 of 451 required frames.
  EXPECT_EQ(GetMetric("pair_miss_percent"), 0);
  SetDelay(151ms, 10920ms);
  const RunReport report = JudgeEvidence();
  EXPECT_EQ(report["pair_miss_percent"], 100);
  EXPECT_EQ(report["pair_miss_percent_by_cause"], (RunReport{{"overhead", 100}}));
  EXPECT_EQ(report["late_percent_by_second"][9], 0);
  EXPECT_EQ(report["late_percent_by_second"][10], 8);
  EXPECT_EQ(report["pair_miss_percent_by_second"][9], 0);
  EXPECT_EQ(report["pair_miss_percent_by_second"][10], 100);
}

TEST_F(DelayMetricsTest, NoticeImprovesNoMetric) {
  RemoveFrames({4s, 4800ms});
  AddNotice(NoticeReason::kRefusedForLoad, {4s, 4800ms});
  EXPECT_EQ(GetMetric("pair_miss_percent"), 100);
  EXPECT_DOUBLE_EQ(GetMetric("delivered_percent"), 100.0 * 410 / 451);
  EXPECT_DOUBLE_EQ(GetMetric("refused_percent"), 100.0 * 41 / 451);
}

TEST_F(DelayMetricsTest, LeavesOutInjectedLossAndFailoverGaps) {
  RemoveFrames({4s, 4800ms});
  FireFault(4s, FaultAction::kPause, 1);
  RemoveFrames({9s, 9180ms});
  for (CapturedFrame& frame : std::span(frames).subspan(450, 10)) frame.dropped_copy_count = 1;
  EXPECT_EQ(GetMetric("pair_miss_percent"), 0);
  EXPECT_EQ(GetMetric("delivered_percent"), 100);
}

TEST_F(DelayMetricsTest, CountsAbsentFrameWithSurvivingUplinkCopy) {
  RemoveFrames({9s, 9180ms});
  for (CapturedFrame& frame : std::span(frames).subspan(450, 10)) {
    frame.copy_count = 2;
    frame.dropped_copy_count = 1;
  }
  EXPECT_EQ(GetMetric("pair_miss_percent"), 100);
}

TEST_F(DelayMetricsTest, PoolsShortPairsAndWeightsListenersEqually) {
  const PlayerId short_speaker_id = AddPlayer({-5, 0, 0}, {{4s, 5s}}).id;
  AddPlayer({-6, 0, 0}, {{4s, 5s}});
  AddPlayer({-7, 0, 0}, {{4s, 5s}});
  setup.checked_listeners.push_back(AddPlayer({45, 0, 0}, {}).id);
  GenerateEvidence();
  RemoveFrames(kWholeRun, short_speaker_id);
  // One listener misses the pool, which is one of its two pairs. The other misses nothing.
  const RunReport report = JudgeEvidence();
  EXPECT_EQ(report["pair_miss_percent"], 25);
  EXPECT_EQ(report["pair_miss_percent_by_second"][4], 12.5);  // A second has no pool.
  EXPECT_EQ(report["pair_miss_by_crowd_size"][0]["pair_miss_percent"], 0);
  EXPECT_EQ(report["pair_miss_by_crowd_size"][1]["pair_miss_percent"], 50);
}

TEST_F(DelayMetricsTest, FeasibilityIncludesAccessDelaysAndJitterBounds) {
  GetPlayer(kSpeaker).city = "East";
  GetPlayer(kSpeaker).access_delay = 30ms;
  GetPlayer(kSpeaker).jitter = 20ms;
  GetPlayer(kListener).access_delay = 10ms;
  GetPlayer(kListener).jitter = 9500us;
  SetDelay(160ms);
  EXPECT_EQ(GetMetric("feasible_percent"), 100);
  GetPlayer(kListener).jitter += 1us;
  const RunReport report = JudgeEvidence();
  EXPECT_EQ(report["feasible_percent"], 0);
  EXPECT_TRUE(report["pair_miss_percent"].is_null());
  EXPECT_TRUE(report["mouth_to_ear_p99_ms"].is_null());
  EXPECT_EQ(report["pair_miss_110_percent"], 100);
  EXPECT_EQ(report["pair_miss_110_limit_percent"], 0);
}

TEST_F(DelayMetricsTest, LimitCountsPairsThatNoSingleSiteServes) {
  // Each speaker is feasible only through its own site.
  matrix.SetDelay(0, 1, 140ms);
  matrix.SetDelay(0, 2, 70ms);
  GetPlayer(kListener).city = "Far";
  AddPlayer({5, 0, 0});
  AddPlayer({6, 0, 0});
  AddPlayer({7, 0, 0}).city = "East";
  GenerateEvidence();
  EXPECT_EQ(GetMetric("feasible_percent"), 100);
  EXPECT_EQ(GetMetric("pair_miss_limit_percent"), 25);
}

TEST_F(DelayMetricsTest, LimitLetsListenerChangeSiteInASecondWithoutRequiredFrame) {
  matrix.SetDelay(0, 1, 140ms);
  matrix.SetDelay(0, 2, 70ms);
  GetPlayer(kListener).city = "Far";
  GetPlayer(kSpeaker).talk_spurts = {{2s, 5s}};
  AddPlayer({7, 0, 0}, {{5900ms, 9s}}).city = "East";
  GenerateEvidence();
  EXPECT_EQ(GetMetric("pair_miss_limit_percent"), 50);
  trace.players.back().talk_spurts = {{6s, 9s}};
  GenerateEvidence();
  EXPECT_EQ(GetMetric("pair_miss_limit_percent"), 0);
}

TEST_F(DelayMetricsTest, SplitsDelayIntoBestRouteExcessAndOverhead) {
  GetPlayer(kSpeaker).jitter = 40ms;
  for (PlayedMix& mix : mixes) mix.frames[0].entry.path = 1 + 2 * 64;  // West, then East.
  SetDelay(135ms);
  const RunReport report = JudgeEvidence();
  EXPECT_EQ(report["mouth_to_ear_p99_ms"], 135);
  EXPECT_EQ(report["excess_p99_ms"], 59.5);
  EXPECT_EQ(report["overhead_p99_ms"], 34.5);
  EXPECT_EQ(report["marginal_overhead_p99_ms"], 34.5);
  EXPECT_EQ(report["city_pairs"][0]["best_route_p50_ms"], 41);
  EXPECT_EQ(report["city_pairs"][0]["above_best_route_p99_ms"], 94);
  EXPECT_EQ(report["delay_histogram"]["all_pairs"].dump(), "[[135,100.0]]");
}

TEST_F(DelayMetricsTest, WeightsDelayPercentileByListenerAndNotByFrame) {
  AddPlayer({500, 0, 0}, {{4s, 4020ms}});
  const PlayerId remote_listener_id = AddPlayer({510, 0, 0}, {}).id;
  setup.checked_listeners.push_back(remote_listener_id);
  GenerateEvidence();
  SetDelay(90ms, 0s, remote_listener_id);
  EXPECT_EQ(GetMetric("mouth_to_ear_p50_ms"), 50);
  EXPECT_EQ(GetMetric("mouth_to_ear_p99_ms"), 90);
}

TEST_F(DelayMetricsTest, BestRouteUsesOnlyLiveSites) {
  GetPlayer(kSpeaker).access_delay = 50ms;
  FireFault(3s, FaultAction::kKill, 2);
  EXPECT_EQ(GetMetric("feasible_percent"), 100);
  FireFault(4s, FaultAction::kKill, 1);
  FireFault(6s, FaultAction::kRestart, 2);
  EXPECT_DOUBLE_EQ(GetMetric("feasible_percent"), 100.0 * 351 / 451);
}

TEST_F(DelayMetricsTest, AttributesMissToListenerSiteThatIsNotLive) {
  FireFault(1s, FaultAction::kIsolate, 1);
  FireFault(1s, FaultAction::kIsolate, 2);
  SetDelay(160ms);
  for (PlayedMix& mix : mixes) mix.frames[0].entry.path = 2 + 64 * (1 + 64 * 2);
  EXPECT_EQ(JudgeEvidence()["pair_miss_percent_by_cause"], (RunReport{{"listener_site", 100}}));
}

TEST_F(DelayMetricsTest, BestRouteFollowsLinkDelay) {
  GetPlayer(kSpeaker).city = "East";
  evidence.faults = {{4s, FaultAction::kDelay, kNoNode, "East", "West", 70ms},
                     {6s, FaultAction::kHeal, kNoNode, "West", "East"}};
  EXPECT_DOUBLE_EQ(GetMetric("feasible_percent"), 100.0 * 351 / 451);
}

}  // namespace
}  // namespace localemix
