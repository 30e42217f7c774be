#include "simulator/simulation.h"

#include <gtest/gtest.h>

#include "loadtest/run_config.h"
#include "simulator/spinning_pool.h"
#include "tests/simulator/small_world.h"
#include "tests/testbed/small_plan.h"

namespace localemix {
namespace {

// Two players in the city D, 7 ms from the site A, stand 3 m apart and talk throughout.
RunConfig MakePairConfig(Duration access_delay, std::vector<Fault> faults = {}) {
  RunConfig config = MakeSmallConfig(std::move(faults));
  for (const size_t city : {1, 2}) config.matrix.SetDelay(city, 3, 30ms);
  config.matrix.SetDelay(0, 2, 30ms);
  config.settle_time = 4s;
  config.cluster.engine.codec = Codec::kTagged;
  config.trace.players.clear();
  for (const uint64_t id : {1, 2}) {
    config.trace.players.push_back({.id = PlayerId{id},
                                    .city = "D",
                                    .access_delay = access_delay,
                                    .waypoints = {{0s, {3.0F * id, 0, 0}, MoveKind::kJoin}},
                                    .talk_spurts = {{0s, 1h}}});
  }
  return config;
}

TEST(SimulationTest, ResultDependsOnTheSeedButNotOnTheThreadCount) {
  const auto simulate_seed = [](uint64_t seed, size_t thread_count) {
    LoadTestOptions options = MakeSmallWorldOptions(seed);
    options.scenario.duration = 8s;
    options.has_random_faults = true;
    RunConfig config = MakeRunConfig(options).value();
    config.group_count = 4;
    RunReport report = SimulateRun(std::move(config), thread_count);
    report.erase("solve_p99_ms");  // Real time.
    return report;
  };
  const RunReport expected = simulate_seed(1, 1);
  EXPECT_EQ(simulate_seed(1, 2), expected);
  EXPECT_NE(simulate_seed(2, 1), expected);
}

TEST(SimulationTest, MouthToEarDelayFollowsTheInjectedDelay) {
  for (const Duration access_delay : {1ms, 31ms}) {
    const RunReport report = SimulateRun(MakePairConfig(access_delay));
    EXPECT_TRUE(HasPassed(report)) << FormatSummary(report);
    EXPECT_EQ(report.at("delivered_percent"), 100);
    const Duration lower_bound = 2 * (access_delay + 7ms + kCodecLookAhead) + kFrameDuration;
    EXPECT_GE(report.at("mouth_to_ear_p50_ms"), ToMilliseconds(lower_bound));
    EXPECT_LE(report.at("mouth_to_ear_p50_ms"), ToMilliseconds(lower_bound + 30ms));
  }
}

TEST(SimulationTest, StallsAndCaptureBlocksAddDelay) {
  const auto measure_delay_ms = [](Duration stall, Duration capture_block) {
    RunConfig config = MakePairConfig(1ms);
    for (TracePlayer& player : config.trace.players) {
      player.stall = stall;
      player.stall_period = 490ms;
      player.capture_block = capture_block;
    }
    return SimulateRun(std::move(config)).at("mouth_to_ear_p99_ms").get<double>();
  };
  const double plain_delay_ms = measure_delay_ms(0ms, 0ms);
  EXPECT_GT(measure_delay_ms(40ms, 0ms), plain_delay_ms + 30);
  EXPECT_GT(measure_delay_ms(0ms, 41ms), plain_delay_ms + 15);
}

TEST(SimulationTest, ThrottleRaisesTheUtilizationOfAMixer) {
  const auto measure_utilization = [](double percent) {
    RunConfig config = MakePairConfig(1ms, {{.time = 1s,
                                             .action = FaultAction::kThrottle,
                                             .target = {FaultTargetKind::kBusiestMixer},
                                             .percent = percent}});
    config.cost_scale = 3;
    const auto plan = RunPlan::Create(std::move(config)).value();
    return PlayRun(*plan, *StartSimulation(*plan, 1), [](const std::string&) {})
        .value()
        .diagnostics.at("mixer_running_max_percent");
  };
  EXPECT_GT(measure_utilization(10), 3 * measure_utilization(100));
}

TEST(SimulationTest, LosingTheBusiestCityCausesAMeasuredFailover) {
  const RunReport report =
      SimulateRun(MakePairConfig(1ms, {{4s, FaultAction::kKill, {FaultTargetKind::kBusiestCity}}}));
  EXPECT_TRUE(HasPassed(report)) << FormatSummary(report);
  EXPECT_GT(report.at("failover_gap_max_ms"), 100);
  EXPECT_LE(report.at("failover_gap_max_ms"), 1000);
  EXPECT_GT(report.at("acknowledged_change_count"), 10);
}

TEST(SimulationTest, RollingRestartWithKeyRotationNeedsNoFailover) {
  RunConfig config =
      MakePairConfig(1ms, {{1s, FaultAction::kRotateKeys, {FaultTargetKind::kAll}, 20s},
                           {3s, FaultAction::kRollingRestart, {FaultTargetKind::kAll}, 4s}});
  config.trace.duration = 52s;
  const RunReport report = SimulateRun(std::move(config));
  EXPECT_TRUE(HasPassed(report)) << FormatSummary(report);
  EXPECT_GT(report.at("handover_count"), 0);
  EXPECT_EQ(report.at("failover_count"), 0);
  EXPECT_LE(report.at("handover_gap_p99_ms"), 20);
}

TEST(SpinningPoolTest, RunsEachTaskOfEachSectionOnce) {
  SpinningPool pool(3);
  for (size_t section = 0; section < 1000; ++section) {
    std::vector<int> call_counts(section % 11);
    pool.RunTasks(call_counts.size(),
                  [&](size_t task_index, size_t) { ++call_counts[task_index]; });
    ASSERT_EQ(call_counts, std::vector(call_counts.size(), 1));
  }
}

}  // namespace
}  // namespace localemix
