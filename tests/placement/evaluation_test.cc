// Plays moving workloads through the solver, with the model of benchmarks/placement.

#include <gtest/gtest.h>

#include "benchmarks/placement/evaluator.h"
#include "net/thread_pool.h"
#include "workload/latency_model.h"
#include "workload/scenario.h"

namespace localemix {
namespace {

class EvaluationTest : public testing::Test {
 protected:
  Trace GenerateTrace(const ScenarioConfig& scenario) const {
    return GenerateScenario(scenario, GetModelCities(), matrix_).value();
  }

  Evaluation EvaluatePolicy(Policy policy, const Trace& trace) {
    return EvaluatePlacement({.cluster = {.mixers_per_site = 2, .policy = policy}}, trace, matrix_,
                             workers_);
  }

  LatencyMatrix matrix_ = BuildModelMatrix();
  WorkerPool workers_;
};

TEST_F(EvaluationTest, DeadlineIsNearItsLimitAndBeatsTheBaselines) {
  const Trace trace = GenerateTrace({.player_count = 1500, .duration = 20s});
  const Evaluation deadline = EvaluatePolicy(Policy::kDeadline, trace);
  const double miss_percent = deadline.misses.miss_percent;
  EXPECT_LT(miss_percent, deadline.misses.limit_percent + 1);
  EXPECT_LT(deadline.handovers_per_listener_minute, 1);
  EXPECT_GT(deadline.on_owner_percent, 95);
  EXPECT_LT(miss_percent, 0.75 * EvaluatePolicy(Policy::kNearestRouted, trace).misses.miss_percent);
  EXPECT_LT(miss_percent, 0.1 * EvaluatePolicy(Policy::kMinSum, trace).misses.miss_percent);
}

TEST_F(EvaluationTest, MapDoesNotDependOnTheWorkerCount) {
  const Trace trace = GenerateTrace({.name = "peak", .player_count = 5000});
  ThreadPool threads(3);
  ClusterModel serial({.mixer_capacity = 60}, trace, matrix_, workers_);
  ClusterModel parallel({.mixer_capacity = 60}, trace, matrix_, threads);
  for (Duration time{}; time < 2s; time += ClusterModel::kStep) {
    serial.AdvanceTime(time);
    parallel.AdvanceTime(time);
    EXPECT_EQ(serial.GetMap().GetDigest(), parallel.GetMap().GetDigest());
  }
}

}  // namespace
}  // namespace localemix
