#include <gmock/gmock.h>

#include "tests/simulator/small_world.h"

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

// Seeds that have failed.
INSTANTIATE_TEST_SUITE_P(
    Regressions, RandomFaultsTest,
    testing::ValuesIn(
        {14,      15,      16,      19,      27,      37,      38,      41,      46,      50,
         51,      76,      81,      89,      90,      93,      95,      131,     133,     137,
         143,     160,     171,     172,     223,     226,     233,     266,     280,     286,
         298,     368,     388,     390,     411,     422,     427,     455,     460,     462,
         510,     584,     624,     718,     719,     789,     799,     803,     813,     831,
         877,     897,     918,     920,     1091,    1262,    1360,    1414,    1446,    1465,
         1484,    1506,    1507,    1522,    1667,    1777,    1901,    1916,    1940,    2099,
         2131,    2344,    2532,    2700,    2971,    3277,    3278,    3422,    3472,    3477,
         3487,    3512,    3548,    3794,    3807,    3911,    3925,    4287,    4575,    4872,
         4897,    5252,    5391,    5549,    5616,    6001,    6512,    6939,    7027,    7113,
         7211,    7423,    7447,    7492,    7672,    7700,    7737,    7860,    8063,    8080,
         8207,    8335,    8498,    8716,    8739,    8794,    9149,    9158,    9295,    9366,
         9463,    9539,    9598,    9648,    9662,    10153,   10190,   10202,   10312,   10609,
         10628,   10664,   10947,   11189,   11428,   11568,   11783,   12000,   20156,   21543,
         21766,   23064,   23116,   23217,   23238,   30494,   31342,   32443,   34324,   40458,
         41605,   42177,   42558,   42820,   43354,   43857,   43881,   44649,   60765,   61083,
         61322,   72607,   101462,  103218,  103394,  103602,  105950,  106074,  106372,  108527,
         108908,  109459,  110401,  110593,  112895,  113109,  114898,  115207,  115557,  116207,
         116523,  119604,  200668,  202667,  204926,  300206,  304372,  304829,  305647,  403335,
         404779,  501145,  501287,  503131,  602013,  603840,  604750,  605896,  611195,  611470,
         618557,  700275,  701149,  703308,  703914,  704659,  706297,  709270,  710226,  710935,
         711305,  731613,  734750,  735193,  741159,  742653,  746355,  749341,  757380,  758214,
         764534,  765878,  773106,  791960,  822686,  838699,  885002,  2008512, 2010693, 2016617,
         2022300, 2023330, 2028013, 2309658, 2321118, 2323231, 2400865, 2412831, 2426354, 2428180,
         3006407, 3033889, 3389887, 3390611, 3413203, 3728304}),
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

INSTANTIATE_TEST_SUITE_P(
    Regressions, CrowdFaultsTest,
    testing::ValuesIn({3115041, 3115167, 3115200, 3115214, 3115288, 3115363, 3115409, 3133003,
                       3133072, 3133178, 3133236, 3133331, 3133399, 3133422, 3216066, 3216096,
                       3220085, 3220092, 3221258, 3506057, 3506082, 3506125, 3506259, 3506365,
                       3506518, 3506519, 3506640, 3506849, 3507689, 3507873, 3508114, 3508176,
                       3508443, 3508630, 4101118, 4101735, 4101846, 4300442}),
    testing::PrintToStringParamName());

TEST(LongFaultScheduleTest, KeepsEveryPromise) {
  LoadTestOptions options = MakeSmallWorldOptions(3127671);
  options.scenario.duration = 60s;
  ExpectNoViolation(options);
}

// This schedule is empty, and a frame's pose becomes stale in a shrinking jitter buffer.
TEST(EmptyFaultScheduleTest, KeepsEveryPromise) {
  LoadTestOptions options = MakeSmallWorldOptions(3020670);
  options.has_random_faults = true;
  const RunReport report = RunLoadTest(options).value();
  EXPECT_TRUE(HasPassed(report)) << FormatSummary(report);
}

// A seed that shows one of the known defects in docs/guarantees.md.
struct KnownDefect {
  LoadTestOptions options;
  std::map<std::string, int> max_counts;  // By clause. Any other clause must not occur.
};

std::vector<KnownDefect> ListKnownDefects() {
  LoadTestOptions central = MakeSmallWorldOptions(802574);
  central.policy = Policy::kCentral;
  return {{central, {{"no_required_frame", 1}}},
          {MakeSmallWorldOptions(1338632), {{"no_required_frame", 1}}},
          {MakeSmallWorldOptions(3724889), {{"no_required_frame", 1}, {"incomplete_over_2s", 2}}},
          {MakeSmallWorldOptions(3739748), {{"incomplete_without_cause", 1}}},
          {MakeSmallWorldOptions(4004399), {{"late_but_played", 12}}},
          {MakeSmallWorldOptions(4007499), {{"no_required_frame", 1}}},
          {MakeSmallWorldOptions(4018780), {{"during_fault", 4}}},
          {MakeSmallWorldOptions(4204281), {{"wrong_estimate", 6}}},
          {MakeSmallPlazaOptions(4300139), {{"during_fault", 24}}},
          {MakeSmallPlazaOptions(4300175), {{"late_but_played", 1}}},
          {MakeSmallPlazaOptions(4300386), {{"wrong_estimate", 4}, {"no_notice", 1}}},
          {MakeSmallPlazaOptions(3217062), {{"incomplete_over_2s", 3}}},
          {MakeSmallPlazaOptions(3506766), {{"incomplete_over_2s", 1}}},
          {MakeSmallPlazaOptions(3506647), {{"late_but_arrived", 1}}},
          {MakeSmallPlazaOptions(3507132), {{"physics", 3}}},
          {MakeSmallPlazaOptions(3506493), {{"incomplete_over_2s", 4}}},
          {MakeSmallPlazaOptions(3507536), {{"incomplete_over_2s", 1}}}};
}

class KnownDefectTest : public testing::TestWithParam<size_t> {};

TEST_P(KnownDefectTest, HasNoFurtherViolation) {
  auto [options, max_counts] = ListKnownDefects()[GetParam()];
  options.has_random_faults = true;
  const RunReport report = RunLoadTest(options).value();
  EXPECT_GT(report.at("required_frame_count"), 0);
  for (const auto& detail : report.at("violation_details")) {
    EXPECT_LE(detail.at("count"), max_counts[detail.at("clause")]) << FormatSummary(report);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, KnownDefectTest,
                         testing::Range(size_t{0}, ListKnownDefects().size()));

}  // namespace
}  // namespace localemix
