#include <gtest/gtest.h>

#include "tests/simulator/small_world.h"

namespace localemix {
namespace {

class RandomFaultsTest : public testing::TestWithParam<int> {};

TEST_P(RandomFaultsTest, KeepsEveryPromise) {
  LoadTestOptions options = MakeSmallWorldOptions(GetParam());
  options.has_random_faults = true;
  const Result<RunReport> report = RunLoadTest(options);
  ASSERT_TRUE(report) << report.error();
  EXPECT_TRUE(HasPassed(*report)) << FormatSummary(*report);
  EXPECT_GT(report->at("fault_count"), 0);
  EXPECT_GT(report->at("required_frame_count"), 0);
}

INSTANTIATE_TEST_SUITE_P(FirstSeeds, RandomFaultsTest, testing::Range(1, 13),
                         testing::PrintToStringParamName());

// Seeds that have failed.
INSTANTIATE_TEST_SUITE_P(Regressions, RandomFaultsTest,
                         testing::Values(14, 15, 16, 19, 27, 37, 38, 41, 46, 50, 51, 81, 90, 93, 95,
                                         131, 133, 137, 160, 171, 172),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace localemix
