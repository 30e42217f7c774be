// Any change of timing can change a seed's outcome. If one passes without a fix of its cause, take
// another from a sweep (docs/simulator.md).

#include "tests/support/known_issue.h"

#include "tests/simulator/small_world.h"

namespace localemix {
namespace {

// The schedule must have no violation other than `violation`.
void ExpectKnownViolation(uint64_t seed, const std::string& violation) {
  LoadTestOptions options = MakeSmallWorldOptions(seed);
  options.has_random_conditions = true;
  const RunReport report = RunLoadTest(options).value();
  ASSERT_TRUE(report.at("valid").get<bool>());
  for (const RunReport& details : report.at("violation_details"))
    ASSERT_EQ(details.at("violation"), violation) << FormatSummary(report);
  ExpectKnownFailure([&] { EXPECT_TRUE(HasPassed(report)) << FormatSummary(report); });
}

TEST(ScheduleKnownIssueTest, HasNoLongGapAfterCombinedFaults) {
  ExpectKnownViolation(500000436, "gap_over_2s");
}

TEST(ScheduleKnownIssueTest, HasNoLongGapWithALongRoundTrip) {
  ExpectKnownViolation(500000218, "gap_over_2s");
}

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
