#include <gtest/gtest.h>

#include "loadtest/run_config.h"
#include "tests/simulator/small_world.h"

namespace localemix {
namespace {

RunReport SimulatePacketLimit(double percent, Duration max_queue_delay, size_t thread_count = 1,
                              FaultTargetKind target = FaultTargetKind::kAllMixers) {
  LoadTestOptions options = MakeSmallWorldOptions(3);
  options.scenario.duration = 6s;
  options.max_queue_delay = max_queue_delay;
  RunConfig config = MakeRunConfig(options).value();
  config.trace.faults = {
      {.time = 3s, .action = FaultAction::kLimitPackets, .target = {target}, .percent = percent}};
  return SimulateRun(std::move(config), thread_count);
}

TEST(PacketLimitTest, OnlyALimitBelowTheOfferedRateCausesFailovers) {
  EXPECT_EQ(SimulatePacketLimit(2000, 50ms).at("failover_count"), 0);
  EXPECT_GT(SimulatePacketLimit(10, 50ms).at("failover_count"), 0);
}

TEST(PacketLimitTest, EmissionsAreDatedBeforeALongQueue) {
  const RunReport report = SimulatePacketLimit(30, 1500ms, 1, FaultTargetKind::kBusiestMixer);
  EXPECT_GT(report.at("failover_count"), 0);
  EXPECT_EQ(report.at("violations").at("duplicate_emitter"), 0);
}

// The parameter is the queue's longest delay in ms.
class PacketShortageTest : public testing::TestWithParam<int> {};

TEST_P(PacketShortageTest, NoMixIsWrong) {
  LoadTestOptions options = MakeSmallWorldOptions(3);
  options.scenario.duration = 14s;
  options.max_queue_delay = GetParam() * 1ms;
  RunConfig config = MakeRunConfig(options).value();
  for (const auto& [time, percent] : {std::pair(3s, 120.0), {5s, 30.0}, {7s, 120.0}}) {
    config.trace.faults.push_back({.time = time,
                                   .action = FaultAction::kLimitPackets,
                                   .target = {FaultTargetKind::kAllMixers},
                                   .percent = percent});
  }
  const RunReport report = SimulateRun(std::move(config));
  for (const char* violation :
       {"duplicate_emitter", "out_of_range", "wrong_samples", "out_of_order"})
    EXPECT_EQ(report.at("violations").at(violation), 0) << violation;
}

INSTANTIATE_TEST_SUITE_P(Queues, PacketShortageTest, testing::Values(20, 400, 1500));

TEST(PacketLimitTest, ResultDoesNotDependOnTheThreadCount) {
  EXPECT_EQ(SimulatePacketLimit(80, 50ms, 3).at("mouth_to_ear_p99_ms"),
            SimulatePacketLimit(80, 50ms).at("mouth_to_ear_p99_ms"));
}

}  // namespace
}  // namespace localemix
