#include "jitter/delay_estimator.h"

#include <gtest/gtest.h>

#include <functional>

#include "base/random.h"

namespace localemix {
namespace {

class DelayEstimatorTest : public testing::Test {
 protected:
  // Maps a packet's send time to its delay beyond kBaseDelay.
  using Link = std::function<Duration(Duration)>;
  static constexpr Duration kBaseDelay = 30ms;

  static Link MakeStallingLink(Duration stall, Duration period) {
    return [=](Duration time) { return std::max(stall - time % period, 0us); };
  }
  static Link MakeSteadyLink(Duration delay = {}) {
    return [=](Duration) { return delay; };
  }
  Link MakeJitteryLink(Duration bound) {
    return [this, bound](Duration) { return Duration{random_() % bound.count()}; };
  }

  // Sends a packet every 20 ms. Returns the number that exceeded the preferred delay.
  int SendPackets(Duration duration, const Link& link) {
    int late_count = 0;
    for (const Duration end = time_ + duration; time_ < end; time_ += 20ms) {
      const Duration delay = kBaseDelay + link(time_);
      late_count += delay > estimator_.GetPreferredDelay() ? 1 : 0;
      estimator_.AddSample(TimePoint{time_ + delay}, delay);
      EXPECT_GE(estimator_.GetPreferredDelay(), estimator_.GetRequiredDelay());
    }
    return late_count;
  }

  void ExpectSteadyEstimate(Duration delay) const {
    EXPECT_GT(estimator_.GetRequiredDelay(), delay);
    EXPECT_LE(estimator_.GetRequiredDelay(), delay + 1ms);
    EXPECT_GT(estimator_.GetPreferredDelay(), delay + 10ms);
    EXPECT_LE(estimator_.GetPreferredDelay(), delay + 12ms);
  }

  Random random_{1};
  Duration time_{};
  DelayEstimator estimator_;
};

TEST_F(DelayEstimatorTest, StartsFromTheFirstPacket) {
  SendPackets(20ms, MakeSteadyLink());
  ExpectSteadyEstimate(kBaseDelay);
}

TEST_F(DelayEstimatorTest, RequiresTheBoundOfUniformJitter) {
  SendPackets(5s, MakeJitteryLink(10ms));
  EXPECT_GE(estimator_.GetRequiredDelay(), kBaseDelay + 10ms);
  EXPECT_LE(estimator_.GetRequiredDelay(), kBaseDelay + 11500us);
}

TEST_F(DelayEstimatorTest, IgnoresAnIsolatedStall) {
  SendPackets(5s, MakeSteadyLink());
  SendPackets(1s, MakeStallingLink(300ms, 5s));
  ExpectSteadyEstimate(kBaseDelay);
}

TEST_F(DelayEstimatorTest, DoesNotRequireShortStallsInFewIntervals) {
  SendPackets(8s, MakeStallingLink(8ms, 1500ms));
  EXPECT_LE(estimator_.GetRequiredDelay(), kBaseDelay + 1ms);
  EXPECT_GT(estimator_.GetRepeatedDelay(), kBaseDelay + 8ms);
}

TEST_F(DelayEstimatorTest, RequiresLongStallsInFewIntervals) {
  SendPackets(8s, MakeStallingLink(80ms, 1500ms));
  EXPECT_GT(estimator_.GetRequiredDelay(), kBaseDelay + 80ms);
}

TEST_F(DelayEstimatorTest, DoesNotRequireTheDeepestStallsOfABusyHost) {
  for (int round = 0; round < 4; ++round) {
    for (const Duration stall : {50ms, 12ms, 40ms, 8ms, 16ms})
      SendPackets(600ms, MakeStallingLink(stall, 600ms));
  }
  EXPECT_LE(estimator_.GetRequiredDelay(), kBaseDelay + 3ms);
  EXPECT_GT(estimator_.GetRepeatedDelay(), kBaseDelay + 40ms);
}

TEST_F(DelayEstimatorTest, DiscardsAnInitialStallAfterOneInterval) {
  SendPackets(400ms, MakeStallingLink(80ms, 5s));
  ExpectSteadyEstimate(kBaseDelay);
}

TEST_F(DelayEstimatorTest, ReturnsWithinFiveSecondsOfHeavyJitter) {
  for (const Duration bound : {20ms, 120ms, 400ms}) {
    estimator_ = {};
    SendPackets(2s, MakeSteadyLink());
    SendPackets(3s, MakeJitteryLink(bound));
    EXPECT_GT(estimator_.GetRequiredDelay(), kBaseDelay + bound * 9 / 10);
    SendPackets(4600ms, MakeSteadyLink());
    ExpectSteadyEstimate(kBaseDelay);
  }
}

TEST_F(DelayEstimatorTest, KeepsRecurringStalls) {
  for (const Duration period : {500ms, 2000ms, 10'000ms}) {
    estimator_ = {};
    SendPackets(3 * period, MakeStallingLink(80ms, period));
    EXPECT_EQ(SendPackets(60s, MakeStallingLink(80ms, period)), 0) << period.count();
  }
}

TEST_F(DelayEstimatorTest, ForgetsStallsThatHaveStopped) {
  SendPackets(10s, MakeStallingLink(80ms, 1s));
  SendPackets(5s, MakeSteadyLink());
  EXPECT_LE(estimator_.GetRequiredDelay(), kBaseDelay + 1ms);
  SendPackets(90s, MakeSteadyLink());
  ExpectSteadyEstimate(kBaseDelay);
}

TEST_F(DelayEstimatorTest, KeepsTheSawtoothOfACaptureBlock) {
  for (const Duration block : {21'333us, 85'333us, 200'000us, 1'000'000us}) {
    estimator_ = {};
    SendPackets(3s, MakeStallingLink(block, block));
    EXPECT_EQ(SendPackets(30s, MakeStallingLink(block, block)), 0) << block.count();
    EXPECT_GE(estimator_.GetRequiredDelay(), kBaseDelay + block * 49 / 50);
  }
}

TEST_F(DelayEstimatorTest, FollowsRouteChanges) {
  SendPackets(5s, MakeSteadyLink(40ms));
  SendPackets(20ms, MakeSteadyLink());
  ExpectSteadyEstimate(kBaseDelay);
  SendPackets(600ms, MakeSteadyLink(25ms));
  EXPECT_GT(estimator_.GetRequiredDelay(), kBaseDelay + 25ms);
  SendPackets(5s, MakeSteadyLink(25ms));
  ExpectSteadyEstimate(kBaseDelay + 25ms);
}

TEST_F(DelayEstimatorTest, ReturnsAtOnceAfterADetour) {
  SendPackets(5s, MakeSteadyLink());
  SendPackets(1s, MakeSteadyLink(150ms));
  SendPackets(20ms, MakeSteadyLink());
  ExpectSteadyEstimate(kBaseDelay);
}

TEST_F(DelayEstimatorTest, ReturnsAtOnceAfterADetourThatFollowsTheFirstInterval) {
  SendPackets(240ms, MakeSteadyLink());
  SendPackets(1500ms, MakeSteadyLink(200ms));
  SendPackets(20ms, MakeSteadyLink());
  ExpectSteadyEstimate(kBaseDelay);
}

TEST_F(DelayEstimatorTest, ReturnsSoonAfterADetourWithAVaryingDelay) {
  SendPackets(5s, MakeSteadyLink());
  const Link jittery_link = MakeJitteryLink(100ms);
  SendPackets(1500ms, [&](Duration time) { return 50ms + jittery_link(time); });
  SendPackets(800ms, MakeSteadyLink());
  ExpectSteadyEstimate(kBaseDelay);
}

TEST_F(DelayEstimatorTest, KeepsItsEstimateThroughAPause) {
  SendPackets(3s, MakeJitteryLink(20ms));
  time_ += 50s;
  SendPackets(20ms, MakeSteadyLink());
  EXPECT_GE(estimator_.GetRequiredDelay(), kBaseDelay + 20ms);
}

}  // namespace
}  // namespace localemix
