#include <gmock/gmock.h>

#include "peer/peer_packet.h"
#include "tests/routing/routing_cluster.h"
#include "tests/support/chacha_only_cipher.h"

namespace localemix {
namespace {

const ChaChaOnlyCipher kChaChaOnlyCipher;

class PeerCipherNegotiationTest : public testing::Test, public RoutingCluster {
 protected:
  PeerCipherNegotiationTest() : RoutingCluster(3, 1) { StartAllNodes(); }

  // Expects a message from node 0 to reach node 1, and returns the header of its packet.
  PeerHeader DeliverMessage() {
    const Bytes message(kMaxPeerMessageSize);
    PeerHeader header;
    int delivery_count = 0;
    wire.SetObserver([&](const Address&, const Address&, ByteView datagram) {
      if (datagram.size() > message.size()) header = PeekPeerHeader(datagram).value();
    });
    GetNetwork(1).SetHandler(PeerChannel::kMap,
                             [&](TimePoint, NodeId, ByteView) { ++delivery_count; });
    GetNetwork(0).SendMessage(ToNodeId(1), PeerChannel::kMap, message);
    wire.RunFor(3 * kSiteDelay);
    EXPECT_EQ(delivery_count, 1);
    return header;
  }
};

TEST_F(PeerCipherNegotiationTest, UsesTheSuiteThatBothEndsPrefer) {
  EXPECT_EQ(DeliverMessage().suite, GetDefaultCipher().GetPreferredSuite());
}

TEST_F(PeerCipherNegotiationTest, FallsBackForAPeerThatRestartsWithoutAes) {
  StartNode(1, kChaChaOnlyCipher);
  wire.RunFor(4 * kSiteDelay);
  EXPECT_EQ(DeliverMessage().suite, CipherSuite::kChaCha20Poly1305);
}

TEST_F(PeerCipherNegotiationTest, FallsBackIfThatPeerKnowsNoMembers) {
  wire.SetLinkFunction([](const Address&, const Address&) { return LinkConditions{kSiteDelay}; });
  members.clear();
  StartNode(1, kChaChaOnlyCipher);
  wire.RunFor(1s);
  EXPECT_EQ(DeliverMessage().suite, CipherSuite::kChaCha20Poly1305);
}

TEST_F(PeerCipherNegotiationTest, FallsBackForARelayWithoutAes) {
  StartNode(2, kChaChaOnlyCipher);
  SetSiteLinks(0, 1, {.loss_probability = 1});
  wire.RunFor(2s);
  const PeerHeader header = DeliverMessage();
  EXPECT_EQ(header.relay, ToNodeId(2));
  EXPECT_EQ(header.suite, CipherSuite::kChaCha20Poly1305);
}

TEST(PeerKeyTest, ChangesWithTheSuiteAndAtTheUsageLimit) {
  const auto derive_secret = [](uint64_t packet_number, CipherSuite suite = {}) {
    return DerivePacketKey({}, {.packet_number = packet_number, .suite = suite}).secret;
  };
  EXPECT_EQ(derive_secret(0), derive_secret(PeerKeyContext::kPacketsPerKey - 1));
  EXPECT_NE(derive_secret(0), derive_secret(PeerKeyContext::kPacketsPerKey));
  EXPECT_NE(derive_secret(0), derive_secret(0, CipherSuite::kAes256Gcm));
}

}  // namespace
}  // namespace localemix
