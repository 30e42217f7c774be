#include "client/link/transport_selector.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

class TransportSelectorTest : public testing::Test {
 protected:
  // Sends every 50 ms, and gets an answer on each `working` transport that is in use.
  Transport RunFor(Duration duration, Transport working) {
    for (const TimePoint end = now_ + duration; now_ < end; now_ += 50ms) {
      selector_.RecordSend(now_);
      const bool uses_tls = selector_.GetTransport(now_) != Transport::kUdp;
      if (working != Transport::kTls) selector_.RecordUdpAnswer(now_);
      if (working != Transport::kUdp && uses_tls) selector_.RecordTlsAnswer(now_);
    }
    return selector_.GetTransport(now_);
  }

  TransportSelector selector_;
  TimePoint now_{};
};

TEST_F(TransportSelectorTest, FallsBackOnlyWhileUdpIsBlocked) {
  EXPECT_EQ(RunFor(5s, Transport::kBoth), Transport::kUdp);
  EXPECT_EQ(RunFor(400ms, Transport::kTls), Transport::kUdp);
  EXPECT_EQ(RunFor(200ms, Transport::kTls), Transport::kTls);
  EXPECT_EQ(RunFor(50ms, Transport::kBoth), Transport::kUdp);
}

TEST_F(TransportSelectorTest, StaysOnTlsAfterUdpHasFailedRepeatedlyUnlessTlsFailsToo) {
  for (int count = 0; count < 4; ++count) {
    EXPECT_EQ(RunFor(1min, Transport::kBoth), Transport::kUdp);
    EXPECT_EQ(RunFor(1s, Transport::kTls), Transport::kTls);
  }
  EXPECT_EQ(RunFor(30s, Transport::kBoth), Transport::kTls);
  EXPECT_EQ(RunFor(600ms, Transport::kUdp), Transport::kUdp);
}

TEST_F(TransportSelectorTest, ForgetsFailuresOnceUdpHasWorkedForLong) {
  for (int count = 0; count < 4; ++count) {
    EXPECT_EQ(RunFor(11min, Transport::kBoth), Transport::kUdp);
    EXPECT_EQ(RunFor(1s, Transport::kTls), Transport::kTls);
    EXPECT_EQ(RunFor(100ms, Transport::kBoth), Transport::kUdp);
  }
}

}  // namespace
}  // namespace localemix
