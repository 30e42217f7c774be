#include "speakers/route_delay.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

class RouteDelayTest : public testing::Test {
 protected:
  static constexpr Duration kTransit = 30ms;

  void SendFrame(int frame_index, Duration wait) {
    const TimePoint capture_time{frame_index * kFrameDuration};
    const TimePoint send_time = capture_time + kFrameDuration + wait;
    route.AddFrame(send_time + kTransit,
                   {.capture_time = capture_time, .pose = {.time = send_time}});
  }

  RouteDelay route;
};

TEST_F(RouteDelayTest, IncludesTheMicrophoneBlock) {
  for (int index = 0; index < 30; ++index) {
    SendFrame(index, (9 - index % 10) * kFrameDuration);
    EXPECT_EQ(route.GetDelay(), kTransit + 9 * kFrameDuration);
  }
}

TEST_F(RouteDelayTest, ExcludesTheAgeOfInterleavedRetransmissions) {
  SendFrame(7, 0ms);
  for (int index = 8; index < 15; ++index) {
    SendFrame(index, 0ms);
    SendFrame(index - 7, 7 * kFrameDuration);
    EXPECT_LE(route.GetDelay(), kTransit + kFrameDuration);
  }
}

TEST_F(RouteDelayTest, ForgetsAnInitialRetransmissionAfterTwoBlocks) {
  SendFrame(0, 10 * kFrameDuration);
  SendFrame(11, 0ms);
  SendFrame(12, 0ms);
  EXPECT_EQ(route.GetDelay(), kTransit);
}

TEST_F(RouteDelayTest, IncludesTheWaitOfPacedFrames) {
  for (int index = 0; index < 30; ++index) SendFrame(index, 600ms);
  EXPECT_EQ(route.GetDelay(), kTransit + 600ms);
}

TEST_F(RouteDelayTest, ExcludesTheAgeOfFramesThatAFasterUplinkHasOvertaken) {
  for (const int index : {0, 1, 2, 10}) SendFrame(index, 0ms);
  SendFrame(3, 7 * kFrameDuration);
  EXPECT_EQ(route.GetDelay(), kTransit);
}

}  // namespace
}  // namespace localemix
