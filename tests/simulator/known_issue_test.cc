#include "tests/support/known_issue.h"

#include "loadtest/run_config.h"
#include "tests/simulator/small_world.h"

namespace localemix {
namespace {

TEST(DelayKnownIssueTest, FeasiblePairsMeetTheBudget) {
  LoadTestOptions options = MakeSmallWorldOptions(1);
  options.scenario.player_count = 150;
  options.sites = {};
  const RunReport report = RunLoadTest(options).value();
  ASSERT_TRUE(HasPassed(report)) << FormatSummary(report);
  ExpectKnownFailure([&] { EXPECT_EQ(report.at("pair_miss_percent"), 0); });
}

// Players join while the busiest site has `percent` of its CPU time.
bool HasRefusalWithoutLoad(double percent) {
  LoadTestOptions options = MakeSmallWorldOptions(1);
  options.scenario.duration = 6s;
  RunConfig config = MakeRunConfig(options).value();
  for (size_t index = 0; index < 20; ++index) {
    std::vector<Waypoint>& waypoints = config.trace.players[index].waypoints;
    waypoints.resize(1);
    waypoints.front().time = 1s + 100ms * static_cast<int>(index);
  }
  config.trace.faults = {{.time = 1s,
                          .action = FaultAction::kThrottle,
                          .target = {FaultTargetKind::kBusiestCity},
                          .percent = percent}};
  return SimulateRun(std::move(config))
             .at("violation_details")
             .dump()
             .find("join_refused_without_load") != std::string::npos;
}

// FitnessMonitor closes a slow host from 25% of utilization on.
TEST(CapacityKnownIssueTest, SlowMixerRefusesJoinsOnlyUnderLoad) {
  const bool has_refusal = std::ranges::any_of(std::array{10.0, 15.0, 20.0}, HasRefusalWithoutLoad);
  ExpectKnownFailure([&] { EXPECT_FALSE(has_refusal); });
}

}  // namespace
}  // namespace localemix
