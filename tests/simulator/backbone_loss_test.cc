#include <gtest/gtest.h>

#include "loadtest/run_config.h"
#include "tests/simulator/small_world.h"

namespace localemix {
namespace {

bool HasPairGap(uint64_t seed) {
  LoadTestOptions options = MakeSmallWorldOptions(seed);
  options.scenario.name = "rooms";
  options.scenario.player_count = 8;
  options.scenario.room_size = 8;
  options.scenario.talker_count = 2;
  options.scenario.duration = 11s;
  options.sites = {"London", "Washington"};
  options.mixers_per_site = 2;
  RunConfig config = MakeRunConfig(options).value();
  Fault fault{6s, FaultAction::kLose, {FaultTargetKind::kBusiestCity}};
  fault.percent = 85;
  config.trace.faults.push_back(fault);
  return SimulateRun(std::move(config)).at("violation_details").dump().find("pair_gap") !=
         std::string::npos;
}

TEST(BackboneLossTest, HeavyLossCausesNoUnexcusedPairGap) {
  for (const uint64_t seed : {25, 125, 285}) EXPECT_FALSE(HasPairGap(seed)) << seed;
}

}  // namespace
}  // namespace localemix
