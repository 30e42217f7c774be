#include "testbed/fault_injector.h"

#include <gmock/gmock.h>

#include "testbed/random_faults.h"
#include "tests/testbed/small_plan.h"

namespace localemix {
namespace {

using enum FaultAction;
using enum FaultTargetKind;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class FaultInjectorTest : public testing::Test, private Testbed {
 protected:
  std::vector<uint32_t> FireFault(FaultAction action, FaultTarget target) {
    const auto rows = injector_.FireFault({0s, action, std::move(target)});
    std::vector<uint32_t> node_ids;
    for (const FiredFault& row : rows.value()) node_ids.push_back(ToInteger(row.node_id));
    return node_ids;
  }

  Duration GetTime() const override { return 0s; }
  Result<> RunUntil(Duration /*time*/) override { return {}; }
  Result<ClusterObservation> ObserveCluster() override {
    return ClusterObservation{{99, 50, 0, 30, 40, 10, 10}, NodeId{9}, NodeId{10}};
  }
  void SetNetworkConditions(const NetworkConditions& /*conditions*/) override {}
  Result<> ControlProcesses(FaultAction /*action*/, std::span<const NodeId> node_ids) override {
    controlled_count_ += node_ids.size();
    return {};
  }
  void SetThrottle(NodeId /*node_id*/, CpuThrottle throttle) override {
    is_throttled_ = throttle.IsActive();
  }
  Result<> RotateKeys(Duration /*overlap*/) override { return {}; }
  Result<> StopLoad() override { return {}; }
  Result<RunOutcome> CollectOutcome() override { return {}; }

  std::unique_ptr<const RunPlan> plan_ = MakeSmallPlan();
  FaultInjector injector_{*plan_, *this};
  size_t controlled_count_ = 0;
  bool is_throttled_ = false;
};

TEST_F(FaultInjectorTest, ResolvesEachTarget) {
  EXPECT_THAT(FireFault(kIsolate, {kBusiestMixer}), ElementsAre(1));
  EXPECT_THAT(FireFault(kIsolate, {kBusiestCity}), ElementsAre(3, 4, 8, 11));
  EXPECT_THAT(FireFault(kIsolate, {kLeaderCity}), ElementsAre(5, 6, 9, 12));
  EXPECT_THAT(FireFault(kIsolate, {kCity, "a"}), ElementsAre(1, 2, 7, 10));
  EXPECT_THAT(FireFault(kIsolate, {kControlLeader}), ElementsAre(9, 10));
  EXPECT_THAT(FireFault(kIsolate, {kControlMinority}), ElementsAre(9, 12));
  EXPECT_THAT(FireFault(kIsolate, {kControlMajority}), ElementsAre(9, 12, 7, 10));
  EXPECT_EQ(controlled_count_, 0U);
}

TEST_F(FaultInjectorTest, NeverPicksAStoppedMixer) {
  std::set<uint32_t> killed;
  for (int index = 0; index < 6; ++index) killed.insert(FireFault(kKill, {kRandomMixer}).at(0));
  EXPECT_THAT(killed, ElementsAre(1, 2, 3, 4, 5, 6));
  EXPECT_THAT(FireFault(kKill, {kBusiestMixer}), IsEmpty());
  EXPECT_EQ(controlled_count_, 6U);
}

TEST_F(FaultInjectorTest, RecoveriesUndoOnlyWhatIsInForce) {
  FireFault(kKill, {kBusiestMixer});
  FireFault(kPause, {kBusiestMixer});
  FireFault(kDelay, {kLink, "A", "B"});
  EXPECT_THAT(FireFault(kRestart, {kBusiestMixer}), ElementsAre(1));
  EXPECT_THAT(FireFault(kRestart, {kAll}), IsEmpty());
  EXPECT_THAT(FireFault(kResume, {kAll}), ElementsAre(4));
  EXPECT_THAT(FireFault(kHeal, {kAll}), ElementsAre(ToInteger(kNoNode)));
}

TEST_F(FaultInjectorTest, RandomSchedulesLeaveNoFaultInForce) {
  std::set<FaultAction> actions;
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    Trace trace{.duration = 30s};
    AddRandomFaults(seed, plan_->GetConfig().cluster, trace);
    for (const Fault& fault : trace.faults) {
      actions.insert(fault.action);
      ASSERT_TRUE(injector_.FireFault(fault));
    }
    for (const FaultAction recovery : {kRestart, kResume, kHeal}) {
      ASSERT_THAT(FireFault(recovery, {kAll}), IsEmpty()) << "seed " << seed;
    }
  }
  EXPECT_EQ(actions.size(), ToInteger(kDrain));
}

TEST_F(FaultInjectorTest, ThrottleEndsWithRecoveryPauseOrExit) {
  for (const FaultAction action : {kResume, kHeal, kPause, kKill}) {
    FireFault(kThrottle, {kBusiestMixer});
    FireFault(kDelay, {kBusiestMixer});
    EXPECT_TRUE(is_throttled_);
    FireFault(action, {kBusiestMixer});
    EXPECT_FALSE(is_throttled_) << GetFaultActionName(action);
  }
  EXPECT_THAT(FireFault(kThrottle, {.kind = kNode, .node_id = NodeId{1}}), IsEmpty()) << "paused";
}

TEST(CpuThrottleTest, SpreadsWorkOverTheRunTimeOfEachPeriod) {
  const CpuThrottle throttle(20);
  EXPECT_EQ(throttle.GetEndTime(1ms, 0s), 1ms);
  EXPECT_EQ(throttle.GetEndTime(-3ms, 0s), 0ms);
  EXPECT_EQ(throttle.GetEndTime(1ms, 4ms), 21ms);
  EXPECT_EQ(throttle.GetEndTime(5ms, 1ms), 11ms);
  EXPECT_EQ(CpuThrottle().GetEndTime(5ms, 17ms), 22ms);
}

TEST(ExpandFaultsTest, RollingRestartStopsOneProcessAtATime) {
  const std::vector<Fault> faults =
      ExpandFaults(*MakeSmallPlan({{1s, kRollingRestart, {kAll}, 3s}}));
  ASSERT_EQ(faults.size(), 24U);
  for (size_t index = 0; index < faults.size(); ++index) {
    EXPECT_EQ(faults[index].action, index % 2 == 0 ? kDrain : kRestart);
    EXPECT_EQ(ToInteger(faults[index].target.node_id), 1 + index / 2);
  }
  EXPECT_EQ(faults.back().time, 36s);
}

TEST(RunPlanTest, NamesAnUnknownTarget) {
  const auto get_error = [](FaultTarget target) {
    return RunPlan::Create(MakeSmallConfig({{2s, kIsolate, std::move(target)}})).error();
  };
  EXPECT_THAT(get_error({kCity, "D"}), HasSubstr("time_ms 2000: target \"city:D\" is not one of"));
  EXPECT_THAT(get_error({kLink, "A", "E"}), HasSubstr("link:A/E"));
  EXPECT_THAT(get_error({.kind = kNode, .node_id = NodeId{13}}), HasSubstr("node:13"));
}

TEST_F(FaultInjectorTest, PausesAndResumesAllMixersAndNoOtherProcess) {
  EXPECT_THAT(FireFault(kPause, {kAllMixers}), ElementsAre(1, 2, 3, 4, 5, 6));
  EXPECT_THAT(FireFault(kResume, {kAllMixers}), ElementsAre(1, 2, 3, 4, 5, 6));
}

}  // namespace
}  // namespace localemix
