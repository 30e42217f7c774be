#include "overload/capacity_estimator.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

constexpr uint32_t kModeledCapacity = 750;

CapacityEstimator MakeEstimator(size_t core_count = 1) {
  return {core_count, static_cast<uint32_t>(core_count * kModeledCapacity)};
}

void AddSamples(CapacityEstimator& estimator, int count, const LoadSample& sample,
                Shortage shortage = Shortage::kNone) {
  for (int index = 0; index < count; ++index) estimator.AddSample(sample, shortage);
}

TEST(CapacityEstimatorTest, ApproachesTheCapacityFromBelowAtAnyCost) {
  for (const uint32_t true_capacity : {400, 1000, 10000}) {
    CapacityEstimator estimator = MakeEstimator();
    uint32_t listener_count = 0;
    for (int step = 0; step < 60; ++step) {
      AddSamples(
          estimator, 1,
          {0.1 + (kTargetUtilization - 0.1) * listener_count / true_capacity, listener_count});
      if (step < 10) continue;
      listener_count = estimator.GetCapacity();
      ASSERT_LE(listener_count, true_capacity);
    }
    EXPECT_GE(listener_count, true_capacity * 0.97);
  }
}

TEST(CapacityEstimatorTest, EmptyMixerWithManyCoresHasRoomDespiteItsStandbys) {
  CapacityEstimator estimator = MakeEstimator(16);
  AddSamples(estimator, 15, {0.5 / 16, 0});
  EXPECT_GT(estimator.GetCapacity(), 1500);
}

TEST(CapacityEstimatorTest, StandbysDoNotCountAsTheCostOfFewListeners) {
  CapacityEstimator estimator = MakeEstimator(5);
  AddSamples(estimator, 15, {0.45, 2});
  EXPECT_GT(estimator.GetCapacity(), 500);
}

TEST(CapacityEstimatorTest, JoinsExceedTheModeledCapacityOnlyAsListenersAreMeasured) {
  constexpr double kCostScale = 5;
  const uint32_t host_capacity = kModeledCapacity / kCostScale;
  CapacityEstimator estimator = MakeEstimator();
  AddSamples(estimator, 15, {0.001, 0, 1, kCostScale});
  EXPECT_EQ(estimator.GetJoinCapacity(0), host_capacity);
  AddSamples(estimator, 15, {0.1, host_capacity, 1, kCostScale});
  EXPECT_EQ(estimator.GetJoinCapacity(0), 2 * host_capacity);
}

TEST(CapacityEstimatorTest, HandshakesDoNotStopJoinsOnAHostWithSpareTime) {
  CapacityEstimator estimator = MakeEstimator();
  AddSamples(estimator, 15, {0.04, 0, 1, 1.5});
  AddSamples(estimator, 30, {0.6, 100, 1, 6});
  EXPECT_EQ(estimator.GetJoinCapacity(0), kModeledCapacity);
}

TEST(CapacityEstimatorTest, IgnoresAStallButNotASlowerHost) {
  CapacityEstimator estimator = MakeEstimator();
  AddSamples(estimator, 20, {0.3, 1000});
  AddSamples(estimator, 5, {1, 1000}, Shortage::kLocal);
  EXPECT_GE(estimator.GetCapacity(), 3000);
  AddSamples(estimator, 10, {1, 1000}, Shortage::kLocal);
  EXPECT_LT(estimator.GetCapacity(), 1000);
  // The listeners that it has shed must not return.
  AddSamples(estimator, 5, {0.89, 880});
  EXPECT_LT(estimator.GetCapacity(), 1000);
}

TEST(CapacityEstimatorTest, ClusterWideShortageStopsJoinsAndKeepsTheCapacity) {
  CapacityEstimator estimator = MakeEstimator();
  AddSamples(estimator, 20, {0.45, 200});
  const uint32_t capacity = estimator.GetCapacity();
  AddSamples(estimator, 8, {1, 200, 1, 9});
  AddSamples(estimator, 5, {1, 200, 1, 9}, Shortage::kLocal);
  for (int step = 0; step < 600; ++step) {
    AddSamples(estimator, 1, {1, 200, 1, 9}, Shortage::kClusterWide);
    ASSERT_EQ(estimator.GetCapacity(), capacity);
    ASSERT_LT(estimator.GetJoinCapacity(0), 200);
  }
  for (int step = 0; step < 200; ++step) {
    AddSamples(estimator, 1, {0.45, 200});
    ASSERT_EQ(estimator.GetCapacity(), capacity);
  }
}

TEST(CapacityEstimatorTest, FollowsALastingRiseOfTheCost) {
  CapacityEstimator estimator = MakeEstimator();
  AddSamples(estimator, 20, {0.3, 1000});
  AddSamples(estimator, 110, {0.6, 1000});
  EXPECT_NEAR(estimator.GetCapacity(), 1500, 10);
}

TEST(CapacityEstimatorTest, FewListenersKeepALargerReserveForBursts) {
  CapacityEstimator small_mixer = MakeEstimator();
  CapacityEstimator large_mixer = MakeEstimator();
  AddSamples(small_mixer, 15, {0.85, 20});
  AddSamples(large_mixer, 15, {0.85, 1000});
  EXPECT_LT(small_mixer.GetCapacity(), 15);
  EXPECT_GT(large_mixer.GetCapacity(), 1000);
}

}  // namespace
}  // namespace localemix
