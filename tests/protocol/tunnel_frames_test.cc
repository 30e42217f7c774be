#include "protocol/tunnel_frames.h"

#include <gmock/gmock.h>

namespace localemix {
namespace {

class TunnelReaderTest : public testing::Test {
 protected:
  bool ReadBytes(Duration arrival, ByteView bytes) {
    return reader_.ReadBytes(TimePoint{arrival}, bytes, [&](ByteView datagram) {
      datagrams_.emplace_back(datagram.begin(), datagram.end());
    });
  }

  // The sender's millisecond counter wraps around after 1 s.
  bool IsDelivered(Duration send_time, Duration delay) {
    datagrams_.clear();
    const TimePoint origin{(int64_t{1} << 32) * 1ms - 1s};
    EXPECT_TRUE(ReadBytes(send_time + delay, MakeTunnelFrame(origin + send_time, Bytes{1})));
    return !datagrams_.empty();
  }

  TunnelReader reader_;
  std::vector<Bytes> datagrams_;
};

TEST_F(TunnelReaderTest, ReassemblesFramesFromSingleBytes) {
  const std::vector<Bytes> expected = {{7}, Bytes(kMaxDatagramSize, 8)};
  for (const Bytes& datagram : expected) {
    for (const uint8_t byte : MakeTunnelFrame({}, datagram)) ASSERT_TRUE(ReadBytes(0s, {&byte, 1}));
  }
  EXPECT_EQ(datagrams_, expected);
}

TEST_F(TunnelReaderTest, RefusesAnOversizedFrameAtItsHeader) {
  EXPECT_FALSE(ReadBytes(0s, Bytes{0xFF, 0xFF, 0, 0, 0, 0}));
}

TEST_F(TunnelReaderTest, DropsOnlyTheLatePartOfWhatAStallHasQueued) {
  EXPECT_TRUE(IsDelivered(0s, 300ms));
  for (Duration time = 100ms; time <= 3s; time += 100ms)
    EXPECT_EQ(IsDelivered(time, 3300ms - time), time >= 2800ms) << time.count();
}

TEST_F(TunnelReaderTest, AcceptsARouteThatStaysSlower) {
  EXPECT_TRUE(IsDelivered(0s, 10ms));
  for (Duration time = 1s; time < 12s; time += 20ms) {
    ASSERT_EQ(IsDelivered(time, 400ms), time >= 1300ms) << time.count();
  }
  EXPECT_FALSE(IsDelivered(12s, 610ms));
}

TEST_F(TunnelReaderTest, DropsAQueueThatDrainsSlowly) {
  EXPECT_TRUE(IsDelivered(0s, 10ms));
  for (Duration time = 1s; time < 4s; time += 20ms)
    EXPECT_FALSE(IsDelivered(time, 2500ms - time / 2)) << time.count();
}

}  // namespace
}  // namespace localemix
