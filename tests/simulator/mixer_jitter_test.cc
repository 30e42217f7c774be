#include <gmock/gmock.h>

#include "tests/simulator/small_world.h"
#include "tests/testbed/small_plan.h"

namespace localemix {
namespace {

// The parameter is the bound of the added delay, in milliseconds.
class HolderJitterTest : public testing::TestWithParam<int> {};

TEST_P(HolderJitterTest, ConversationHasNoViolation) {
  RunConfig config = MakeSmallConfig(
      {{3s, FaultAction::kReorder, {FaultTargetKind::kBusiestMixer}, GetParam() * 1ms}});
  config.matrix.SetDelay(0, 2, 55ms);
  config.matrix.SetDelay(1, 2, 30ms);
  config.matrix.SetDelay(1, 3, 35ms);
  config.matrix.SetDelay(2, 3, 60ms);
  config.settle_time = 3s;
  config.cluster.engine.codec = Codec::kTagged;
  config.trace.duration = 15s;
  config.trace.players.push_back({.id = PlayerId{2},
                                  .city = "D",
                                  .waypoints = {{0s, {3, 0, 0}, MoveKind::kJoin}},
                                  .talk_spurts = {{0s, 1h}}});
  const RunReport report = SimulateRun(std::move(config));
  EXPECT_TRUE(HasPassed(report)) << FormatSummary(report);
  EXPECT_GT(report.at("failover_gap_max_ms"), 0);
}

INSTANTIATE_TEST_SUITE_P(Bounds, HolderJitterTest, testing::Values(300, 400, 500));

}  // namespace
}  // namespace localemix
