#include <gtest/gtest.h>

#include "loadtest/run_config.h"
#include "tests/simulator/small_world.h"

namespace localemix {
namespace {

// The joins saturate most state machines, but the steady load afterwards only makes some refuse
// voices.
TEST(OverloadTest, ClusterRecoversFromAMassJoin) {
  LoadTestOptions options = MakeSmallWorldOptions(21);
  options.scenario.player_count = 800;
  options.scenario.duration = 4s;
  options.sites = {};
  options.mixers_per_site = 3;
  options.threads_per_mixer = 6;
  options.capacity = 60;
  options.cost_scale = 40;
  options.has_cpu_delay = true;
  const RunReport report = SimulateRun(MakeRunConfig(options).value());
  EXPECT_EQ(report.at("violations").at("gap_over_2s"), 0);
  EXPECT_EQ(report.at("violations").at("unexplained_omission"), 0);
  EXPECT_GT(report.at("delivered_percent"), 90);
}

}  // namespace
}  // namespace localemix
