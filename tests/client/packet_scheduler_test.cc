#include "client/budget/packet_scheduler.h"

#include <gtest/gtest.h>

#include <functional>

#include "base/random.h"

namespace localemix {
namespace {

class PacketSchedulerTest : public testing::Test, private DatagramSink {
 protected:
  // Returns how many packets of `size` bytes are admitted at once.
  int SendAll(PacketClass packet_class, size_t size = 100) {
    const int initial_count = sent_count_;
    for (int index = 0; index < 1000; ++index)
      scheduler_.SendPacket(now_, packet_class, {}, Bytes(size));
    return sent_count_ - initial_count;
  }

  // One answer in each 40 ms. `get_round_trip` takes the time since the call.
  void ReceiveAnswers(Duration duration, const std::function<Duration(Duration)>& get_round_trip,
                      double loss_probability = 0) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 40ms) {
      now_ += 40ms;
      const Duration round_trip = get_round_trip(elapsed);
      scheduler_.ObserveAnswer({now_, SiteId{}, now_ - round_trip, round_trip,
                                random_.DrawFraction() < loss_probability});
    }
  }
  void ReceiveAnswers(Duration duration, Duration round_trip, double loss_probability = 0) {
    ReceiveAnswers(
        duration, [&](Duration) { return round_trip; }, loss_probability);
  }

  void SendBefore(const Address& /*destination*/, ByteView /*datagram*/,
                  TimePoint /*deadline*/) override {
    ++sent_count_;
  }

  TimePoint now_{100s};
  Random random_{1};
  int sent_count_ = 0;
  PacketScheduler scheduler_{*this, kClientLimits, 0.5};
};

TEST_F(PacketSchedulerTest, EachClassLeavesPacketsToThoseAboveIt) {
  for (const PacketClass packet_class : {PacketClass::kOptional, PacketClass::kSearch,
                                         PacketClass::kRecovery, PacketClass::kEssential})
    EXPECT_GE(SendAll(packet_class), 10) << static_cast<int>(packet_class);
  EXPECT_LE(sent_count_, kClientLimits.packets.burst);
}

TEST_F(PacketSchedulerTest, CopiesWaitForAnswers) {
  const int initial_count = SendAll(PacketClass::kCopy, 200);
  EXPECT_LT(initial_count * 200, kMinAccessByteRate / 4);
  now_ += 1s;
  EXPECT_EQ(SendAll(PacketClass::kCopy, 200), 0);
  ReceiveAnswers(40ms, 30ms);
  EXPECT_GT(SendAll(PacketClass::kCopy, 200), initial_count);
}

TEST_F(PacketSchedulerTest, RepeatsLeaveTheWindowToTheCopiesOfAFirstSpurt) {
  constexpr size_t kVoiceSize = 160;
  ReceiveAnswers(1s, 30ms);
  // The first answer follows after a round trip and a keepalive interval.
  for (Duration elapsed{}; elapsed < 200ms; elapsed += 20ms, now_ += 20ms) {
    scheduler_.SendPacket(now_, PacketClass::kEssential, {}, Bytes(kVoiceSize + 80));
    for (int copy = 0; copy < 2; ++copy) {
      ASSERT_TRUE(scheduler_.AdmitsPacket(now_, PacketClass::kCopy)) << elapsed / 1ms;
      scheduler_.SendPacket(now_, PacketClass::kCopy, {}, Bytes(kVoiceSize));
    }
    for (int repeat = 0; repeat < 3; ++repeat)
      scheduler_.SendPacket(now_, PacketClass::kRepeat, {}, Bytes(kVoiceSize));
  }
}

TEST_F(PacketSchedulerTest, GrowingQueueLowersTheBudgetWithoutAnyLoss) {
  ReceiveAnswers(1s, 30ms);
  ReceiveAnswers(2s, [](Duration elapsed) { return 30ms + elapsed / 10; });
  EXPECT_TRUE(scheduler_.HasStandingQueue(now_));
  EXPECT_LE(SendAll(PacketClass::kOptional), 1);
  ReceiveAnswers(2s, 30ms);
  EXPECT_FALSE(scheduler_.HasStandingQueue(now_));
  EXPECT_FALSE(scheduler_.HasFullBudget(now_));
  ReceiveAnswers(20s, 30ms);
  EXPECT_TRUE(scheduler_.HasFullBudget(now_));
}

TEST_F(PacketSchedulerTest, ShortFullQueueLowersTheBudgetForAsLongAsItLosesPackets) {
  ReceiveAnswers(1s, 30ms);
  ReceiveAnswers(30s, 50ms, 0.3);
  EXPECT_TRUE(scheduler_.HasStandingQueue(now_));
}

TEST_F(PacketSchedulerTest, LongerRouteLowersTheBudgetOnlyBriefly) {
  ReceiveAnswers(1s, 30ms);
  ReceiveAnswers(1500ms, 300ms);
  EXPECT_TRUE(scheduler_.HasFullBudget(now_));
}

TEST_F(PacketSchedulerTest, JitterAndRandomLossLeaveTheFullBudget) {
  const auto draw_round_trip = [&](Duration) {
    return 30ms + Duration{random_() % 30'000} + Duration{random_() % 30'000};
  };
  ReceiveAnswers(5s, draw_round_trip);
  for (int second = 0; second < 300; ++second) {
    ReceiveAnswers(1s, draw_round_trip, 0.05);
    ASSERT_TRUE(scheduler_.HasFullBudget(now_)) << second;
  }
}

}  // namespace
}  // namespace localemix
