#include "tests/support/known_issue.h"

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

}  // namespace
}  // namespace localemix
