#include <gmock/gmock.h>

#include "peer/peer_datagram.h"
#include "tests/routing/routing_cluster.h"

namespace localemix {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(PeerDatagramTest, KeepsEveryPacketAndTheirOrder) {
  Random random(1);
  for (const size_t max_size : {size_t{8}, size_t{400}, kMaxDatagramSize}) {
    std::vector<Bytes> expected{Bytes(kMaxDatagramSize, 1)};
    for (uint8_t index = 1; index < 200; ++index)
      expected.emplace_back(1 + random() % max_size, index);
    const std::vector<ByteView> packets(expected.begin(), expected.end());
    std::vector<Bytes> actual;
    size_t datagram_count = 0;
    DatagramBuffer buffer;
    for (std::span<const ByteView> remainder = packets; !remainder.empty(); ++datagram_count) {
      for (const ByteView packet : SplitPeerDatagram(TakePeerDatagram(remainder, buffer)))
        actual.emplace_back(packet.begin(), packet.end());
    }
    EXPECT_EQ(actual, expected);
    EXPECT_LT(datagram_count, expected.size());
  }
}

TEST(PeerDatagramTest, RejectsTruncationAndTooManyPackets) {
  EXPECT_THAT(SplitPeerDatagram(Bytes{kPeerFirstByte, 0, 1, 7, 2, 7}), IsEmpty());
  Bytes empty_packets(kMaxDatagramSize);
  empty_packets[0] = kPeerFirstByte;
  EXPECT_THAT(SplitPeerDatagram(empty_packets), IsEmpty());
}

// Node 0 reaches node 2 through node 1, and has just sent a message to each.
class CoalescingTest : public testing::Test, public RoutingCluster {
 protected:
  CoalescingTest() : RoutingCluster(3, 1) {
    SetSiteLinks(0, 2, {.loss_probability = 1});
    StartAllNodes();
    wire.RunFor(2s);
    for (const size_t index : {2, 1}) {
      GetNetwork(index).SetHandler(PeerChannel::kMap, [this, index](TimePoint, NodeId, ByteView) {
        receivers.push_back(index);
      });
      GetNetwork(0).SendMessage(ToNodeId(index), PeerChannel::kMap, Bytes{1});
    }
    wire.SetObserver([this](const Address& source, const Address& destination, ByteView datagram) {
      if (source == ToAddress(0) && destination == ToAddress(1))
        datagrams.emplace_back(datagram.begin(), datagram.end());
    });
    wire.RunFor(0ms);
  }

  std::vector<Bytes> datagrams;
  std::vector<size_t> receivers;
};

TEST_F(CoalescingTest, PacketsForOneNextHopShareADatagramWithoutDelay) {
  EXPECT_EQ(datagrams.size(), 1);
  wire.RunFor(2 * kSiteDelay);
  EXPECT_THAT(receivers, ElementsAre(1, 2));
}

TEST_F(CoalescingTest, CorruptedPacketDoesNotAffectTheOthers) {
  Bytes datagram = datagrams.at(0);
  const ByteView relayed_packet = SplitPeerDatagram(datagram)[0];
  datagram[&relayed_packet.back() - datagram.data()] ^= 1;
  const PeerCounters initial_counters = GetNetwork(1).GetCounters();
  GetNetwork(1).ReceiveDatagram(GetTime(1), ToAddress(0), datagram);
  EXPECT_THAT(receivers, ElementsAre(1));
  EXPECT_EQ(GetNetwork(1).GetCounters().dropped_packets.forged, 1);
  EXPECT_EQ(GetNetwork(1).GetCounters().relayed_packets, initial_counters.relayed_packets);
}

}  // namespace
}  // namespace localemix
