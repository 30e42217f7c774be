#include "protocol/handshake.h"

#include <gtest/gtest.h>

#include "base/serialization.h"
#include "tests/protocol/test_credentials.h"

namespace localemix {
namespace {

constexpr ConnectionId kConnectionId{0x1122334455667788};

struct HandshakeTest : ::testing::Test, TestCredentials {
  Bytes MakeHello(const Hello& hello) {
    return CopyBytes(SealHello(token.ticket, token.session_key, kConnectionId, 1, hello, buffer));
  }
  Bytes MakeReply(const HelloReply& reply) {
    return CopyBytes(SealHelloReply(token.session_key, kConnectionId, 1, reply, buffer));
  }

  DatagramBuffer buffer;
};

TEST_F(HandshakeTest, MixerOpensAttachRequestWithoutState) {
  const Hello hello{TimePoint{5s}, kTestTime, AttachRequest{token.signed_state}};
  const OpenedHello opened = OpenHello(ring, kTestTime, MakeHello(hello), buffer).value();
  EXPECT_EQ(opened.connection_id, kConnectionId);
  EXPECT_EQ(opened.key_id, key.id);
  EXPECT_EQ(Serialize(opened.identity), Serialize(identity));
  EXPECT_EQ(Serialize(opened.hello), Serialize(hello));
}

TEST_F(HandshakeTest, KindIsReadableWithoutKeys) {
  const Bytes datagram = MakeHello({.kind = HelloKind::kSearchProbe});
  EXPECT_EQ(PeekHelloKind(datagram), HelloKind::kSearchProbe);
  EXPECT_EQ(OpenHello(ring, kTestTime, datagram, buffer)->hello.kind, HelloKind::kSearchProbe);
  EXPECT_FALSE(PeekHelloKind(MakeReply({})));
}

TEST_F(HandshakeTest, ClientOpensReply) {
  const HelloReply reply{
      .stamp = TimePoint{9s}, .mixer_id = NodeId{4}, .attachment_id = AttachmentId{8}};
  const Bytes datagram = MakeReply(reply);
  EXPECT_EQ(PeekPacketHeader(datagram)->connection_id, kConnectionId);
  EXPECT_EQ(Serialize(OpenHelloReply(token.session_key, datagram).value()), Serialize(reply));
}

TEST_F(HandshakeTest, RejectsEveryCorruption) {
  for (const Bytes& datagram : MakeCorruptions(MakeHello({}))) {
    EXPECT_FALSE(OpenHello(ring, kTestTime, datagram, buffer));
  }
  for (const Bytes& datagram : MakeCorruptions(MakeReply({}))) {
    EXPECT_FALSE(OpenHelloReply(token.session_key, datagram));
  }
}

TEST_F(HandshakeTest, RejectsTicketWithoutItsSessionKey) {
  token.session_key = MakeTestKey(9);
  EXPECT_EQ(OpenHello(ring, kTestTime, MakeHello({}), buffer),
            tl::unexpected(PacketError::kForged));
}

TEST_F(HandshakeTest, LargestReplyIsSmallerThanSmallestHello) {
  token.ticket = SealTicket({}, {});
  const Duration longest = kDistantFuture.time_since_epoch();
  HelloReply reply{kDistantFuture, longest,
                   kDistantFuture, NodeId{UINT32_MAX},
                   SiteId{31},     DisconnectReason::kBanned,
                   longest,        AttachmentId{UINT64_MAX}};
  EXPECT_LT(MakeReply(reply).size(), MakeHello({}).size());
  reply.referral = MakeIpv4Address(UINT32_MAX, UINT16_MAX);
  EXPECT_LT(MakeReply(reply).size(),
            MakeHello({.attach = AttachRequest{token.signed_state}}).size());
}

TEST_F(HandshakeTest, FullestReplyToAProbeIsSmallerThanTheProbe) {
  token.ticket = SealTicket({}, {});
  HelloReply reply{.hold_time = 1h,
                   .stamp = kDistantFuture,
                   .mixer_id = NodeId{UINT32_MAX},
                   .retry_after = 1min,
                   .partition_sites = kAllSites,
                   .referral = MakeIpv4Address(UINT32_MAX, UINT16_MAX)};
  reply.winning_start = {UnixTime{kDistantFuture.time_since_epoch()}, 24h};
  EXPECT_LT(MakeReply(reply).size(), MakeHello({}).size());
}

}  // namespace
}  // namespace localemix
