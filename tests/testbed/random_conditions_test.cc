#include "testbed/random_conditions.h"

#include <gtest/gtest.h>

#include "tests/support/temporary_directory.h"
#include "workload/latency_model.h"
#include "workload/scenario.h"
#include "workload/trace_lookup.h"

namespace localemix {
namespace {

RunConfig MakeRandomConfig(uint64_t seed) {
  static const LatencyMatrix matrix = BuildModelMatrix();
  RunConfig config{.trace = GenerateScenario({.player_count = 60, .duration = 12s, .seed = seed},
                                             GetModelCities(), matrix)
                                .value(),
                   .matrix = matrix,
                   .cluster = {.first_port = 9000},
                   .seed = seed,
                   .has_mutes_and_instances = true};
  AddRandomConditions(config);
  return config;
}

TEST(RandomConditionsTest, DrawsValidTracesThatApproachEachLimit) {
  TracePlayer worst;
  float top_speed = 0;
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    const Trace trace = MakeRandomConfig(seed).trace;
    const TemporaryDirectory directory;
    ASSERT_TRUE(WriteTrace(trace, directory.GetPath()));
    EXPECT_TRUE(ReadTrace(directory.GetPath()) == trace) << "seed " << seed;
    EXPECT_GT(std::ranges::count(trace.faults, FaultAction::kThrottle, &Fault::action), 0);
    for (const TracePlayer& player : trace.players) {
      worst.access_delay = std::max(worst.access_delay, player.access_delay);
      worst.jitter = std::max(worst.jitter, player.jitter);
      top_speed = std::max(top_speed, GetSpeedLimit(player));
    }
  }
  EXPECT_NEAR(ToMilliseconds(worst.access_delay), 310, 10);
  EXPECT_NEAR(ToMilliseconds(worst.jitter), 67, 3);
  EXPECT_NEAR(top_speed, 76, 4);
}

TEST(MuteScheduleTest, MutesAndBlocksSpeakersWhoAreTalkingInRange) {
  std::array<int, 2> counts_by_kind{};
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    const auto plan = RunPlan::Create(MakeRandomConfig(seed)).value();
    const RunSetup& setup = plan->GetSetup();
    const auto get_player = [&](PlayerId id) {
      return setup.trace->players[FindPlayerIndex(*setup.trace, id).value()];
    };
    EXPECT_EQ(setup.instances.size(), 7U);
    for (const auto& [id, mute] : plan->GetMutes()) {
      ++counts_by_kind[mute.is_block ? 1 : 0];
      EXPECT_TRUE(IsTalking(get_player(mute.target_id), mute.start));
      EXPECT_LT(GetLength(FindPosition(get_player(id), mute.start).value() -
                          FindPosition(get_player(mute.target_id), mute.start).value()),
                40);
      EXPECT_EQ(setup.audibility_changes.at({id, mute.target_id}).size(), 2U);
      EXPECT_EQ(setup.audibility_changes.contains({mute.target_id, id}), mute.is_block);
    }
  }
  EXPECT_GT(std::ranges::min(counts_by_kind), 5);
}

}  // namespace
}  // namespace localemix
