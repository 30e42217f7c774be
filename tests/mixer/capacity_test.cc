#include <gtest/gtest.h>

#include "mixer/control/capacity_estimator.h"
#include "mixer/control/capacity_manager.h"
#include "mixer/control/saturation_monitor.h"
#include "mixer/core/read_progress.h"
#include "mixer/reservation_ledger.h"
#include "placement/load_model.h"

namespace localemix {
namespace {

TEST(CapacityEstimatorTest, ApproachesTheCapacityFromBelowAtAnyCost) {
  for (const uint32_t true_capacity : {400, 1000, 10000}) {
    CapacityEstimator estimator;
    uint32_t listener_count = 0;
    for (int step = 0; step < 60; ++step) {
      estimator.AddSample(0.1 + (kTargetUtilization - 0.1) * listener_count / true_capacity,
                          listener_count);
      if (step < 10) continue;
      listener_count = estimator.GetCapacity();
      ASSERT_LE(listener_count, true_capacity);
    }
    EXPECT_GE(listener_count, true_capacity * 0.97);
    EXPECT_FALSE(estimator.IsSaturated());
  }
}

TEST(CapacityEstimatorTest, EmptyMixerWithManyCoresHasRoomDespiteItsStandbys) {
  CapacityEstimator estimator(16);
  for (int step = 0; step < 15; ++step) estimator.AddSample(0.5 / 16, 0);
  EXPECT_GT(estimator.GetCapacity(), 1500);
}

TEST(CapacityEstimatorTest, StandbysDoNotCountAsTheCostOfFewListeners) {
  CapacityEstimator estimator(5);
  for (int step = 0; step < 15; ++step) estimator.AddSample(0.45, 2);
  EXPECT_GT(estimator.GetCapacity(), 500);
}

TEST(CapacityEstimatorTest, JoinsExceedTheModeledCapacityOnlyAsListenersAreMeasured) {
  constexpr double kCostScale = 5;
  const uint32_t modeled_capacity = GetModeledCapacity(1) / kCostScale;
  CapacityEstimator estimator;
  for (int step = 0; step < 15; ++step) estimator.AddSample(0.001, 0, 1, kCostScale);
  EXPECT_EQ(estimator.GetJoinCapacity(0), modeled_capacity);
  for (int step = 0; step < 15; ++step) estimator.AddSample(0.1, modeled_capacity, 1, kCostScale);
  EXPECT_EQ(estimator.GetJoinCapacity(0), 2 * modeled_capacity);
}

TEST(CapacityEstimatorTest, IgnoresAStallButNotASlowerHost) {
  CapacityEstimator estimator;
  for (int step = 0; step < 25; ++step) estimator.AddSample(step < 20 ? 0.3 : 1, 1000);
  EXPECT_GE(estimator.GetCapacity(), 3000);
  for (int step = 0; step < 10; ++step) estimator.AddSample(1, 1000);
  EXPECT_LT(estimator.GetCapacity(), 1000);
  EXPECT_TRUE(estimator.IsSaturated());
}

TEST(CapacityEstimatorTest, FewListenersKeepALargerReserveForBursts) {
  CapacityEstimator small_mixer;
  CapacityEstimator large_mixer;
  for (int step = 0; step < 15; ++step) {
    small_mixer.AddSample(0.85, 20);
    large_mixer.AddSample(0.85, 1000);
  }
  EXPECT_LT(small_mixer.GetCapacity(), 15);
  EXPECT_GT(large_mixer.GetCapacity(), 1000);
}

TEST(CapacityEstimatorTest, FallsAtOnceWhileTheMixerFallsBehindAndThenRecovers) {
  CapacityEstimator estimator;
  for (int step = 0; step < 20; ++step) estimator.AddSample(0.3, 100);
  for (int step = 0; step < 5; ++step) {
    estimator.AddSample(1, 100, 0.5);
    EXPECT_EQ(estimator.GetCapacity(), 45);
  }
  EXPECT_TRUE(estimator.IsSaturated());
  for (int step = 0; step < 20; ++step) estimator.AddSample(0.3, 100);
  EXPECT_GT(estimator.GetCapacity(), 250);
  EXPECT_FALSE(estimator.IsSaturated());
}

TEST(CapacityEstimatorTest, SmallShortageDoesNotProlongTheLimitOfALargeOne) {
  CapacityEstimator estimator;
  estimator.AddSample(1, 1000, 0.01);
  for (int step = 0; step < 20; ++step) estimator.AddSample(1, 1000, 0.5);
  EXPECT_EQ(estimator.GetCapacity(), 450);
}

TEST(SaturationMonitorTest, NeedsLastingLossOfBothClientsAndPeers) {
  SaturationMonitor monitor;
  SaturationMonitor::Counts clients;
  SaturationMonitor::Counts peers;
  TimePoint now{};
  const auto add_window = [&](int client_gap_count, int peer_gap_count) {
    clients = {clients.packet_count + 100, clients.gap_count + client_gap_count};
    peers = {peers.packet_count + 100, peers.gap_count + peer_gap_count};
    monitor.AddSample(now += 1s, clients, peers);
    return monitor.IsSaturated(now);
  };
  for (const auto& [client_gap_count, peer_gap_count] :
       {std::pair(50, 0), {0, 50}, {10, 10}, {-90, -90}}) {
    for (int count = 0; count < 3; ++count)
      EXPECT_FALSE(add_window(client_gap_count, peer_gap_count));
  }
  EXPECT_FALSE(add_window(30, 30));
  EXPECT_TRUE(add_window(30, 30));
  EXPECT_TRUE(add_window(0, 0));
  EXPECT_FALSE(add_window(0, 0));
}

TEST(MixerSpeedTest, StalledCoreCostsOnlyItsShare) {
  const CoreLoad stalled{.utilization = 1, .speed = 0};
  const CoreLoad slow{.utilization = 1, .speed = 0.25};
  const CoreLoad full{.utilization = 1};
  const CoreLoad half{.utilization = 0.5};
  EXPECT_EQ(ComputeMixerSpeed(std::array{stalled, half, half}), 1);
  EXPECT_EQ(ComputeMixerSpeed(std::array{stalled, full, full, full}), 0.75);
  EXPECT_EQ(ComputeMixerSpeed(std::array{slow, slow}), 0.25);
}

TEST(ReservationLedgerTest, StopsJoinsBeforeHandovers) {
  ReservationLedger ledger;
  ledger.SetLimits({.capacity = 100, .join_capacity = 100, .failover_share = 0.25});
  for (int count = 0; count < 70; ++count) EXPECT_TRUE(ledger.ReserveForJoin());
  EXPECT_EQ(ledger.CountFreeForJoins(), 5);
  EXPECT_EQ(ledger.CountFree(), 30);
  for (int count = 0; count < 6; ++count) EXPECT_EQ(ledger.ReserveForJoin(), count < 5);
  for (int count = 0; count < 26; ++count) EXPECT_EQ(ledger.ReserveForHandover(), count < 25);
  for (int count = 0; count < 3; ++count) ledger.ReserveForFailover();
  EXPECT_EQ(ledger.CountFree(), 0);
  EXPECT_EQ(ledger.CountExcess(), 3);
}

TEST(ComputeWithheldCountTest, SpreadsTheExcessOverTheMixersWithRoom) {
  const auto list_counts = [](const std::vector<int64_t>& values) {
    std::vector<JoinBalance> balances;
    balances.reserve(values.size());
    for (const int64_t value : values)
      balances.push_back({static_cast<NodeId>(balances.size() + 1), value});
    std::vector<uint32_t> counts;
    counts.reserve(values.size());
    for (const JoinBalance& entry : balances)
      counts.push_back(ComputeWithheldCount(entry.mixer_id, balances));
    return counts;
  };
  using Counts = std::vector<uint32_t>;
  EXPECT_EQ(list_counts({5, 0, 9}), Counts({0, 0, 0}));
  EXPECT_EQ(list_counts({-7, 1, 20, 30, -1}), Counts({0, 1, 4, 3, 0}));
  // Joins have taken the rest of the third mixer's balance.
  EXPECT_EQ(list_counts({-7, 1, 4, 30, -1}), Counts({0, 1, 4, 3, 0}));
  EXPECT_EQ(list_counts({-50, 8, 3}), Counts({0, 8, 3}));
}

class ReadProgressTest : public testing::Test {
 protected:
  void ReadFor(Duration duration, Duration wait) {
    for (const TimePoint end = now + duration; now < end;) {
      progress.RecordArrival((now += 5ms) - wait);
      progress.FinishReading(now);
    }
  }

  ReadProgress progress;
  TimePoint now{1000s};
};

TEST_F(ReadProgressTest, MixOfADistantSpeakerSurvivesOnlyAShortStall) {
  ReadFor(1s, 1ms);
  EXPECT_GT(progress.GetMixDeadline(now - 300ms), now + 55ms);
  EXPECT_LT(progress.GetMixDeadline(now - 300ms), now + 100ms);
  now += 500ms;
  progress.FinishReading(now);
  EXPECT_LT(progress.GetMixDeadline(now - 500ms), now);
  EXPECT_EQ(progress.GetQueueDelay(), 0us);
}

TEST_F(ReadProgressTest, StandingQueueLimitsTheAgeOfEveryPosition) {
  ReadFor(1s, 40ms);
  EXPECT_EQ(progress.GetQueueDelay(), 40ms);
  EXPECT_EQ(progress.GetMixDeadline(now - 190ms), now + 10ms);
  ReadFor(100ms, 1ms);
  EXPECT_EQ(progress.GetQueueDelay(), 0us);
}

}  // namespace
}  // namespace localemix
