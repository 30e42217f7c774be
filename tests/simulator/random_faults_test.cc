#include <gmock/gmock.h>

#include "tests/simulator/small_world.h"
#include "tests/support/known_issue.h"

namespace localemix {
namespace {

void ExpectNoViolation(LoadTestOptions options) {
  options.has_random_faults = true;
  const Result<RunReport> report = RunLoadTest(options);
  ASSERT_TRUE(report) << report.error();
  EXPECT_TRUE(HasPassed(*report)) << FormatSummary(*report);
  EXPECT_GT(report->at("fault_count"), 0);
  EXPECT_GT(report->at("required_frame_count"), 0);
}

class RandomFaultsTest : public testing::TestWithParam<int> {};

TEST_P(RandomFaultsTest, KeepsEveryPromise) {
  ExpectNoViolation(MakeSmallWorldOptions(GetParam()));
}

INSTANTIATE_TEST_SUITE_P(FirstSeeds, RandomFaultsTest, testing::Range(1, 13),
                         testing::PrintToStringParamName());

// A resumed mixer reads a runner's queued poses after a peer's record of that runner.
INSTANTIATE_TEST_SUITE_P(PausedMixer, RandomFaultsTest, testing::Values(700000027),
                         testing::PrintToStringParamName());

// Each cheer takes the mixes across kMaxUncrowdedVoices.
LoadTestOptions MakeSmallPlazaOptions(uint64_t seed) {
  LoadTestOptions options = MakeSmallWorldOptions(seed);
  options.scenario.name = "plaza";
  options.scenario.player_count = 100;
  options.scenario.duration = 15s;
  options.mixers_per_site = 3;
  return options;
}

class CrowdFaultsTest : public testing::TestWithParam<int> {};

TEST_P(CrowdFaultsTest, KeepsEveryPromise) { ExpectNoViolation(MakeSmallPlazaOptions(GetParam())); }

INSTANTIATE_TEST_SUITE_P(FirstSeeds, CrowdFaultsTest, testing::Range(1, 5),
                         testing::PrintToStringParamName());

TEST(LongFaultScheduleTest, KeepsEveryPromise) {
  LoadTestOptions options = MakeSmallWorldOptions(3127671);
  options.scenario.duration = 60s;
  ExpectNoViolation(options);
}

void ExpectKnownViolation(const LoadTestOptions& options, const std::string& clause) {
  const RunReport report = RunLoadTest(options).value();
  ExpectKnownFailure([&] {
    for (const auto& detail : report.at("violation_details"))
      EXPECT_NE(detail.at("clause"), clause) << detail;
  });
}

// No scripted schedule shows this bug. A change of timing can make a seed pass without a fix.
TEST(RandomFaultsKnownIssueTest, CrowdHandoverAcrossACutLinkCausesNoPairGap) {
  LoadTestOptions options = MakeSmallPlazaOptions(880000603);
  options.has_random_faults = true;
  ExpectKnownViolation(options, "consecutive_frames");
}

}  // namespace
}  // namespace localemix
