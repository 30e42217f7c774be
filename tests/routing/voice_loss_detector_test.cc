#include "routing/voice_loss_detector.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

void ReceivePacket(VoiceLossDetector& detector, Duration send_time, const VoiceTotal& total,
                   uint32_t message_count) {
  detector.ReceivePacket(TimePoint(send_time + 50ms), TimePoint(send_time), total, message_count);
}

TEST(VoiceLossDetectorTest, IgnoresReorderingAcrossTheCounterWrap) {
  VoiceLossDetector detector;
  ReceivePacket(detector, 0ms, {INT32_MAX}, INT32_MAX);
  ReceivePacket(detector, 20ms, {UINT32_MAX - 1}, INT32_MAX);
  ReceivePacket(detector, 80ms, {4}, 1);
  ReceivePacket(detector, 60ms, {3}, 2);
  ReceivePacket(detector, 40ms, {1}, 3);
  EXPECT_FALSE(detector.TakeLoss(TimePoint(10s)));
}

TEST(VoiceLossDetectorTest, WaitsForTheSlowerPath) {
  VoiceLossDetector detector;
  detector.ReceivePacket(TimePoint(400ms), TimePoint(0ms), {1}, 1);
  ReceivePacket(detector, 500ms, {2}, 0);
  EXPECT_FALSE(detector.TakeLoss(TimePoint(900ms)));
  EXPECT_TRUE(detector.TakeLoss(TimePoint(1200ms)));
}

TEST(VoiceLossDetectorTest, ExcludesASenderStallFromALoss) {
  VoiceLossDetector detector;
  ReceivePacket(detector, 20ms, {1}, 1);
  ReceivePacket(detector, 3s, {100}, 1);
  detector.SetSenderStall(TimePoint(300ms), TimePoint(2900ms));
  const auto before_stall = detector.TakeLoss(TimePoint(10s)).value();
  EXPECT_EQ(before_stall.start, TimePoint(20ms));
  EXPECT_EQ(before_stall.end, TimePoint(300ms));
  const auto after_stall = detector.TakeLoss(TimePoint(10s)).value();
  EXPECT_EQ(after_stall.start, TimePoint(2900ms));
  EXPECT_EQ(after_stall.end, TimePoint(3s));
  EXPECT_FALSE(detector.TakeLoss(TimePoint(10s)));
}

TEST(VoiceLossDetectorTest, HasAPendingLossAfterJitterAndUntilItIsTaken) {
  VoiceLossDetector detector;
  ReceivePacket(detector, 0ms, {1}, 1);
  ReceivePacket(detector, 50ms, {3}, 1);
  EXPECT_FALSE(detector.HasPendingLoss(TimePoint(105ms)));
  EXPECT_TRUE(detector.HasPendingLoss(TimePoint(150ms)));
  EXPECT_TRUE(detector.TakeLoss(TimePoint(1s)));
  EXPECT_FALSE(detector.HasPendingLoss(TimePoint(1s)));
}

TEST(VoiceLossDetectorTest, BoundsALossByTheLastVoiceMessage) {
  VoiceLossDetector detector;
  ReceivePacket(detector, 20ms, {1}, 1);
  ReceivePacket(detector, 3s, {.message_count = 9, .idle_ms = 2800}, 0);
  const auto loss = detector.TakeLoss(TimePoint(10s)).value();
  EXPECT_EQ(loss.start, TimePoint(20ms));
  EXPECT_EQ(loss.end, TimePoint(200ms));
  EXPECT_FALSE(detector.TakeLoss(TimePoint(10s)));
}

}  // namespace
}  // namespace localemix
