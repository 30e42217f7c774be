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
