#include <gmock/gmock.h>

#include <map>
#include <set>

#include "tests/routing/routing_cluster.h"

namespace localemix {
namespace {

using testing::ElementsAre;

constexpr size_t kSiteCount = 6;
constexpr size_t kSiteSize = 6;
constexpr Duration kLocalDelay = LinkConditions{}.delay;

// Node 0 reaches node kDestination through node kGateway.
class BundlingTest : public testing::Test, public RoutingCluster {
 protected:
  static constexpr size_t kGateway = kSiteSize;
  static constexpr size_t kDestination = kSiteSize + 2;

  BundlingTest() : RoutingCluster(kSiteCount, kSiteSize) {
    StartAllNodes();
    for (size_t index = 0; index < members.size(); ++index) CollectMessages(index);
  }

  void CollectMessages(size_t index) {
    GetNetwork(index).SetHandler(PeerChannel::kLogin,
                                 [this, index](TimePoint, NodeId sender, ByteView message) {
                                   if (sender == ToNodeId(0))
                                     messages[index].emplace_back(message.begin(), message.end());
                                 });
  }
  void SendMessage(size_t source, size_t destination, const Bytes& message) {
    GetNetwork(source).SendReliableMessage(ToNodeId(destination), PeerChannel::kLogin, message);
  }
  void BroadcastMessage(size_t source, const Bytes& message) {
    for (size_t index = 0; index < members.size(); ++index) SendMessage(source, index, message);
  }
  bool IsAcknowledged(size_t destination) {
    return GetNetwork(0).IsAcknowledged(ToNodeId(destination), PeerChannel::kLogin, UINT64_MAX);
  }

  std::map<size_t, std::vector<Bytes>> messages;  // From node 0, by the receiver's index.
};

TEST_F(BundlingTest, BroadcastsWithoutDelayInOnePacketPerRemoteSite) {
  const uint64_t initial_count = GetNetwork(0).GetCounters().sent_packets;
  BroadcastMessage(0, {1});
  wire.RunFor(0ms);
  EXPECT_EQ(GetNetwork(0).GetCounters().sent_packets - initial_count,
            (kSiteCount - 1) + (kSiteSize - 1));
  wire.RunFor(2 * (kSiteDelay + kLocalDelay));
  for (size_t index = 1; index < members.size(); ++index) {
    EXPECT_THAT(messages[index], ElementsAre(Bytes{1}));
    EXPECT_TRUE(IsAcknowledged(index));
  }
}

TEST_F(BundlingTest, BoundsPacketRateAndDelayWhileEveryMixerBroadcasts) {
  const uint64_t initial_count = CountSentPackets();
  std::vector<Bytes> expected;
  for (uint8_t count = 0; count < 200; ++count) {
    expected.push_back({count});
    for (size_t source = 0; source < members.size(); ++source) BroadcastMessage(source, {count});
    wire.RunFor(2500us);
  }
  // 1,000 paced packets and 100 slow heartbeats a second, for 0.5 s.
  EXPECT_LE(CountSentPackets() - initial_count, members.size() * 550);
  constexpr Duration kPacingInterval = (kSiteCount + kSiteSize) * 1ms;
  wire.RunFor(2 * (kSiteDelay + kLocalDelay) + 4 * kPacingInterval);
  for (size_t index = 1; index < members.size(); ++index) {
    EXPECT_TRUE(messages[index] == expected) << "node " << index;
    EXPECT_TRUE(IsAcknowledged(index));
  }
}

TEST_F(BundlingTest, DoesNotPaceOtherChannels) {
  size_t received_count = 0;
  GetNetwork(kDestination).SetHandler(PeerChannel::kLease, [&](auto...) { ++received_count; });
  for (int count = 0; count < 20; ++count) {
    wire.RunFor(100us);
    GetNetwork(0).SendReliableMessage(ToNodeId(kDestination), PeerChannel::kLease, Bytes{1});
  }
  wire.RunFor(kSiteDelay);
  EXPECT_EQ(received_count, 20);
}

TEST_F(BundlingTest, RetransmitsAroundGatewaysThatCannotForward) {
  // Node 2 is the gateway of the acknowledgements. No monitor notices either fault.
  wire.SetLinkFunction([this](const Address& source, const Address& destination) {
    const std::pair link(ToIndex(source), ToIndex(destination));
    const bool is_cut = link == std::pair(kGateway, kDestination) || link == std::pair(2UL, 0UL);
    return is_cut ? LinkConditions{.loss_probability = 1} : GetLink(source, destination);
  });
  const Bytes message(5000, 7);
  SendMessage(0, kDestination, message);
  wire.RunFor(2 * kSiteDelay);
  ASSERT_TRUE(messages[kDestination].empty());
  wire.RunFor(2 * kSiteDelay + 80ms);
  EXPECT_THAT(messages[kDestination], ElementsAre(message));
  EXPECT_TRUE(IsAcknowledged(kDestination));
}

TEST_F(BundlingTest, RetransmissionsUseOnlyTheGatewaysAndTheLocalSite) {
  for (size_t site = 1; site < kSiteCount; ++site) GetSiteLink(0, site).loss_probability = 0.1;
  std::set<size_t> next_hops;
  wire.SetObserver([&](const Address& source, const Address& destination, ByteView datagram) {
    if (source == ToAddress(0) && datagram.size() > 500) next_hops.insert(ToIndex(destination));
  });
  for (int count = 0; count < 3; ++count) BroadcastMessage(0, Bytes(600));
  wire.RunFor(2s);
  for (size_t index = 1; index < members.size(); ++index) EXPECT_EQ(messages[index].size(), 3);
  EXPECT_GT(GetNetwork(0).GetCounters().retransmitted_segments, 0);
  EXPECT_EQ(next_hops.size(), (kSiteCount - 1) + (kSiteSize - 1));
}

TEST_F(BundlingTest, FrequentMessagesShareSegments) {
  for (int count = 0; count < 1000; ++count) {
    SendMessage(0, kDestination, {1});
    wire.RunFor(1ms);
  }
  wire.RunFor(200ms);
  EXPECT_EQ(messages[kDestination].size(), 1000);
  EXPECT_LE(GetNetwork(kDestination).GetCounters().received_stream_records, 90);
}

TEST_F(BundlingTest, UnreliableBroadcastsRideOnHeartbeatsToOtherSites) {
  const auto count_inter_site_datagrams = [&](bool broadcasts) {
    size_t datagram_count = 0;
    wire.SetObserver([&](const Address& source, const Address& destination, ByteView) {
      datagram_count += source == ToAddress(0) && GetSite(ToIndex(destination)) != 0 ? 1 : 0;
    });
    for (uint8_t count = 0; count < 10; ++count) {
      if (broadcasts) GetNetwork(0).BroadcastMessage(PeerChannel::kLogin, Bytes{count});
      wire.RunFor(300ms);
    }
    wire.SetObserver({});
    return datagram_count;
  };
  const size_t heartbeat_count = count_inter_site_datagrams(false);
  EXPECT_LE(count_inter_site_datagrams(true), heartbeat_count + 25);
  for (size_t index = 1; index < members.size(); ++index) EXPECT_EQ(messages[index].size(), 10);
}

TEST_F(BundlingTest, DropsARecordThatAGatewayHeldDuringARestart) {
  wire.PauseNode(ToAddress(kGateway));
  SendMessage(0, kDestination, {1});
  wire.RunFor(1ms);
  StartNode(kDestination);
  CollectMessages(kDestination);
  wire.RunFor(500ms);
  wire.ResumeNode(ToAddress(kGateway));
  wire.RunFor(500ms);
  SendMessage(0, kDestination, {2});
  wire.RunFor(500ms);
  EXPECT_THAT(messages[kDestination], ElementsAre(Bytes{2}));
}

}  // namespace
}  // namespace localemix
