#include "client/link/site_prober.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

struct ConfirmationCounter : DatagramSink {
  void SendBefore(const Address& /*destination*/, ByteView /*datagram*/,
                  TimePoint /*deadline*/) override {}
  void ConfirmDelivery() override { ++count; }

  int count = 0;
};

struct SiteProberTest : testing::Test {
  // Returns whether the reply shows that its transport works.
  bool ReceiveReply(Duration round_trip = 10ms) {
    prober.ReceiveReply(reply.client_time + round_trip, address, reply);
    return std::exchange(sink.count, 0) > 0;
  }
  uint64_t GetReplayCount() const { return session.dropped_packets.replayed; }

  const Address address = MakeIpv4Address(1, 1);
  ConfirmationCounter sink;
  ClientSession session{.sink = sink,
                        .cipher = GetDefaultCipher(),
                        .token = {.bootstrap_addresses = {address}},
                        .random = Random(1)};
  SiteProber prober{TimePoint{}, session};
  HelloReply reply{.client_time = TimePoint{1s}, .mixer_id = NodeId{1}};
};

TEST_F(SiteProberTest, ReplayedReplyConfirmsNoDelivery) {
  EXPECT_TRUE(ReceiveReply());
  EXPECT_FALSE(ReceiveReply());
  EXPECT_EQ(GetReplayCount(), 1U);
}

TEST_F(SiteProberTest, ReplyToCopyOnOtherTransportConfirmsDeliveryOnce) {
  EXPECT_TRUE(ReceiveReply());
  reply.stamp += 1ms;
  EXPECT_TRUE(ReceiveReply());
  EXPECT_EQ(GetReplayCount(), 0U);
  EXPECT_FALSE(ReceiveReply());
}

TEST_F(SiteProberTest, WithheldReplyConfirmsNoDelivery) { EXPECT_FALSE(ReceiveReply(10s)); }

TEST_F(SiteProberTest, UnavailableMixerConfirmsNoDelivery) {
  reply.refusal = DisconnectReason::kUnavailable;
  for (const NodeId mixer_id : {kNoNode, NodeId{1}}) {
    reply.mixer_id = mixer_id;
    EXPECT_FALSE(ReceiveReply());
  }
}

TEST_F(SiteProberTest, FinalRefusalConfirmsNoDelivery) {
  reply.refusal = DisconnectReason::kTokenExpired;
  EXPECT_FALSE(ReceiveReply());
}

// TLS handshakes would add to the overload.
TEST_F(SiteProberTest, BackloggedMixerConfirmsDelivery) {
  reply.refusal = DisconnectReason::kOverloaded;
  EXPECT_TRUE(ReceiveReply());
}

TEST_F(SiteProberTest, KeepsTheSynthesizedAddressOfAMixerWhoseIpv4AddressIsSilent) {
  const Address synthesized = ParseAddress("[64:ff9b::c000:201]:1").value();
  const MixerEndpoint advertised{.id = reply.mixer_id, .address = address};
  prober.SetResolvedAddresses(TimePoint{}, std::array{synthesized});
  prober.ReceiveReply(reply.client_time + 10ms, synthesized, reply);
  EXPECT_EQ(prober.SelectAddress(advertised).address, synthesized);

  ReceiveReply();
  EXPECT_EQ(prober.SelectAddress(advertised).address, address);
}

}  // namespace
}  // namespace localemix
