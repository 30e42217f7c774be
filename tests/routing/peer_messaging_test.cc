#include <gmock/gmock.h>

#include <set>

#include "peer/peer_datagram.h"
#include "peer/peer_records.h"
#include "tests/routing/routing_cluster.h"

namespace localemix {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Node 0 sends to node 1, which is in another site.
class PeerMessagingTest : public testing::Test, public RoutingCluster {
 protected:
  PeerMessagingTest() : RoutingCluster(2, 1) {
    wire.SetObserver([this](const Address& source, const Address&, ByteView datagram) {
      if (source == ToAddress(0)) datagrams.emplace_back(datagram.begin(), datagram.end());
    });
    StartAllNodes();
    CollectMessages();
  }

  void CollectMessages() {
    for (const PeerChannel channel : {PeerChannel::kMap, PeerChannel::kLease}) {
      GetNetwork(1).SetHandler(channel, [this](TimePoint, NodeId sender, ByteView message) {
        EXPECT_EQ(sender, ToNodeId(0));
        messages.emplace_back(message.begin(), message.end());
      });
    }
  }
  void SendMessage(const Bytes& message) {
    GetNetwork(0).SendMessage(ToNodeId(1), PeerChannel::kMap, message);
  }
  void SendReliableMessage(const Bytes& message, PeerChannel channel = PeerChannel::kMap) {
    GetNetwork(0).SendReliableMessage(ToNodeId(1), channel, message);
  }
  void InjectDatagram(ByteView datagram) {
    GetNetwork(1).ReceiveDatagram(GetTime(1), ToAddress(0), datagram);
  }
  Bytes MakeRandomMessage(size_t size) {
    Bytes message(size);
    std::generate(message.begin(), message.end(), std::ref(random));
    return message;
  }
  const PacketErrorCounts& GetDroppedPackets() {
    return GetNetwork(1).GetCounters().dropped_packets;
  }

  Random random{7};
  std::vector<Bytes> datagrams;  // All that node 0 has sent.
  std::vector<Bytes> messages;   // All that node 1 has received.
};

TEST_F(PeerMessagingTest, BatchesSmallMessages) {
  datagrams.clear();
  for (uint8_t index = 0; index < 100; ++index) SendMessage(Bytes(100, index));
  wire.RunFor(0ms);
  EXPECT_EQ(datagrams.size(), 10);
  wire.RunFor(kSiteDelay);
  EXPECT_EQ(messages.size(), 100);
}

TEST_F(PeerMessagingTest, EncryptsTheLargestMessageAndCitesTheEpoch) {
  const Bytes message = MakeRandomMessage(kMaxPeerMessageSize);
  GetNetwork(0).SetEpoch(Epoch{UINT64_MAX});
  datagrams.clear();
  SendMessage(message);
  wire.RunFor(kSiteDelay);
  EXPECT_THAT(messages, ElementsAre(message));
  EXPECT_EQ(GetNetwork(1).GetHighestCitedEpoch(), Epoch{UINT64_MAX});
  const Bytes& datagram = datagrams.at(0);
  EXPECT_EQ(PeekPeerHeader(datagram).value().epoch, Epoch{UINT64_MAX});
  EXPECT_EQ(std::search(datagram.begin(), datagram.end(), message.begin(), message.begin() + 8),
            datagram.end());
}

TEST_F(PeerMessagingTest, DropsMessagesToItselfAndToUnknownNodes) {
  for (const NodeId destination : {ToNodeId(1), NodeId{99}, kNoNode}) {
    GetNetwork(1).SendMessage(destination, PeerChannel::kMap, Bytes{1});
    GetNetwork(1).SendReliableMessage(destination, PeerChannel::kMap, Bytes{1});
  }
  wire.RunFor(1s);
  EXPECT_THAT(messages, IsEmpty());
}

TEST_F(PeerMessagingTest, DeliversReliableMessagesInOrderOverABadLink) {
  SetSiteLinks(0, 1, {50ms, 30ms, 0.2, 0.1});
  std::vector<Bytes> expected = {{}};
  for (int count = 0; count < 300; ++count) expected.push_back(MakeRandomMessage(random() % 5000));
  for (const Bytes& message : expected) {
    SendReliableMessage(message);
    wire.RunFor(5ms);
  }
  wire.RunFor(10s);
  EXPECT_TRUE(messages == expected);
  EXPECT_TRUE(GetNetwork(0).IsAcknowledged(ToNodeId(1), PeerChannel::kMap, UINT64_MAX));
}

TEST_F(PeerMessagingTest, TransfersASnapshotWithoutBlockingOtherChannels) {
  SetSiteLinks(0, 1, {.delay = 150ms, .loss_probability = 0.01});
  wire.RunFor(3s);
  const Bytes snapshot = MakeRandomMessage(4'000'000);
  const uint64_t initial_bytes = GetNetwork(0).GetCounters().sent_bytes;
  SendReliableMessage(snapshot);
  SendReliableMessage({1}, PeerChannel::kLease);
  wire.RunFor(3s);
  EXPECT_TRUE(messages == std::vector<Bytes>({{1}, snapshot}));
  EXPECT_LT(GetNetwork(0).GetCounters().sent_bytes - initial_bytes, snapshot.size() * 1.1);
}

TEST_F(PeerMessagingTest, QueuesReliableMessagesUntilTheFirstHandshake) {
  StartNode(0);
  SendReliableMessage({1});
  wire.RunFor(3 * kSiteDelay);
  EXPECT_THAT(messages, ElementsAre(Bytes{1}));
}

TEST_F(PeerMessagingTest, AnswersANonMemberAtItsSourceAddress) {
  StopNode(0);
  SetMembers(1, std::span(members).last(1));
  wire.RunFor(10s);
  StartNode(0);
  SendReliableMessage({1});
  wire.RunFor(10s);
  EXPECT_THAT(messages, ElementsAre(Bytes{1}));
  EXPECT_TRUE(CanReach(0, 1) && CanReach(1, 0));
}

TEST_F(PeerMessagingTest, AcknowledgesAndSkipsAnUnknownChannel) {
  constexpr PeerChannel kLaterChannel{200};
  GetNetwork(0).SendMessage(ToNodeId(1), kLaterChannel, Bytes{1});
  SendReliableMessage({2}, kLaterChannel);
  SendReliableMessage({3});
  wire.RunFor(2 * kSiteDelay);
  EXPECT_THAT(messages, ElementsAre(Bytes{3}));
  EXPECT_TRUE(GetNetwork(0).IsAcknowledged(ToNodeId(1), kLaterChannel, UINT64_MAX));
  EXPECT_EQ(GetDroppedPackets().malformed, 0);
}

TEST_F(PeerMessagingTest, SkipsAnUnknownRecordAndAnUnknownField) {
  PeerHeader header = PeekPeerHeader(datagrams.back()).value();
  header.packet_number += 10;
  const Bytes message{7};
  Bytes known_record = Serialize(PeerRecord(MessageRecord{PeerChannel::kMap, message}));
  known_record.push_back(0);
  ++known_record[1];
  Bytes body = Serialize(PathState{});
  body.insert(body.end(), {100, 2, 0xFF, 0xFF});
  body.insert(body.end(), known_record.begin(), known_record.end());
  Bytes datagram = Serialize(header);
  datagram.insert(datagram.begin(), kPeerFirstByte);
  const size_t header_size = datagram.size();
  datagram.resize(header_size + body.size() + kAuthenticationTagSize);
  GetDefaultCipher().Encrypt(DerivePacketKey(keys.keys[0], header), header.packet_number,
                             ByteView(datagram).first(header_size), body,
                             MutableByteView(datagram).subspan(header_size));
  InjectDatagram(datagram);
  EXPECT_THAT(messages, ElementsAre(message));
  EXPECT_EQ(GetDroppedPackets().malformed, 0);
}

TEST_F(PeerMessagingTest, RejectsEveryAlteredOrTruncatedPacket) {
  SendMessage({1});
  wire.RunFor(0ms);
  const Bytes original = datagrams.back();
  for (size_t index = 0; index < original.size(); ++index) {
    Bytes altered = original;
    altered[index] ^= 1 << (index % 8);
    InjectDatagram(altered);
    InjectDatagram(ByteView(original).first(index));
  }
  EXPECT_EQ(GetDroppedPackets().forged + GetDroppedPackets().malformed, 2 * original.size());
  EXPECT_THAT(messages, IsEmpty());
  InjectDatagram(original);
  EXPECT_THAT(messages, ElementsAre(Bytes{1}));
}

TEST_F(PeerMessagingTest, RejectsReplaysAcrossRestartsOfEitherEnd) {
  for (const size_t restarted_node : {0, 1, 0, 0, 1}) {
    messages.clear();
    SendMessage({1});
    wire.RunFor(kSiteDelay);
    StartNode(restarted_node);
    CollectMessages();
    for (int round = 0; round < 5; ++round) {
      for (const Bytes& datagram : datagrams) InjectDatagram(datagram);
      wire.RunFor(100ms);
    }
    EXPECT_THAT(messages, ElementsAre(Bytes{1}));
    EXPECT_GT(GetDroppedPackets().replayed, 0);
  }
}

TEST_F(PeerMessagingTest, NeverRepeatsANonce) {
  StartNode(0);
  wire.RunFor(1s);
  StopNode(1);
  wire.RunFor(12s);
  StartNode(1);
  wire.RunFor(1s);
  std::set<std::pair<SessionId, uint64_t>> nonces;
  for (const Bytes& datagram : datagrams) {
    for (const ByteView packet : SplitPeerDatagram(datagram)) {
      const PeerHeader header = PeekPeerHeader(packet).value();
      EXPECT_TRUE(nonces.emplace(header.sender_session, header.packet_number).second);
    }
  }
  EXPECT_GE(nonces.size(), datagrams.size());
}

TEST_F(PeerMessagingTest, RotatesKeysWithoutLoss) {
  const UnixTime rotation_time((GetTime(0) + 500ms).time_since_epoch());
  keys.keys.push_back({.id = 2, .secret = {2}, .signs_from = rotation_time});
  for (const size_t index : {0, 1}) GetNetwork(index).SetKeys(keys);
  for (int count = 0; count < 20; ++count) {
    SendMessage({1});
    wire.RunFor(kSiteDelay);
  }
  EXPECT_EQ(messages.size(), 20);
  EXPECT_EQ(PeekPeerHeader(datagrams.back()).value().key_id, 2);
}

TEST_F(PeerMessagingTest, RefusesAPeerWithAnotherSecret) {
  keys.keys[0].secret = {9};
  StartNode(0);
  SendReliableMessage({1});
  wire.RunFor(2s);
  EXPECT_THAT(messages, IsEmpty());
  EXPECT_FALSE(CanReach(1, 0));
  EXPECT_GT(GetDroppedPackets().forged, 0);
}

}  // namespace
}  // namespace localemix
