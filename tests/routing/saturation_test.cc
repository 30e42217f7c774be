#include <gtest/gtest.h>

#include "tests/routing/routing_cluster.h"
#include "tests/support/bottleneck.h"

namespace localemix {
namespace {

constexpr size_t kSiteCount = 6;
constexpr size_t kSiteSize = 8;

// The parameter is the longest delay in the bottleneck's queue.
class SaturationTest : public testing::TestWithParam<int>, public RoutingCluster {
 protected:
  SaturationTest() : RoutingCluster(kSiteCount, kSiteSize) { StartAllNodes(); }

  // Every mixer broadcasts twice a second. Returns the packets per second of all mixers.
  double RunLoad(std::chrono::seconds duration) {
    const uint64_t initial_count = CountSentPackets();
    for (size_t step = 0; step < 2 * members.size() * duration.count(); ++step) {
      for (const Member& peer : members)
        GetNetwork(step % members.size()).SendReliableMessage(peer.id, PeerChannel::kLogin, {});
      wire.RunFor(Duration(500ms) / members.size());
    }
    return static_cast<double>(CountSentPackets() - initial_count) / ToSeconds(duration);
  }
};

TEST_P(SaturationTest, RecoversOnceCapacityExceedsTheNormalLoad) {
  Bottleneck bottleneck(1e6, GetParam() * 1ms);
  wire.SetLinkFunction([&](const Address& source, const Address& destination) {
    return bottleneck.EnqueueDatagram(wire.GetElapsedTime(), GetLink(source, destination));
  });
  const double normal_rate = RunLoad(1s);
  bottleneck.SetCapacity(normal_rate / 4);
  RunLoad(3s);
  ASSERT_FALSE(IsFullyConnected());

  bottleneck.SetCapacity(1.5 * normal_rate);
  const uint64_t message_count = GetNetwork(0).GetReliableMessageCount();
  RunLoad(6s);
  EXPECT_LT(RunLoad(1s), 1.1 * normal_rate);
  EXPECT_TRUE(IsFullyConnected());
  for (const Member& peer : members)
    EXPECT_TRUE(GetNetwork(0).IsAcknowledged(peer.id, PeerChannel::kLogin, message_count));
}

TEST_P(SaturationTest, RecoversWithAFifthToSpare) {
  Bottleneck bottleneck(1e6, GetParam() * 1ms);
  wire.SetLinkFunction([&](const Address& source, const Address& destination) {
    return bottleneck.EnqueueDatagram(wire.GetElapsedTime(), GetLink(source, destination));
  });
  const double normal_rate = RunLoad(1s);
  bottleneck.SetCapacity(0.3 * normal_rate);
  RunLoad(2s);
  bottleneck.SetCapacity(1.2 * normal_rate);
  RunLoad(4s);
  EXPECT_LT(RunLoad(1s), 1.2 * normal_rate);
  EXPECT_TRUE(IsFullyConnected());
}

INSTANTIATE_TEST_SUITE_P(MaxQueueingDelayMs, SaturationTest, testing::Values(100, 400),
                         testing::PrintToStringParamName());

// Sends voice between two nodes every 10 ms, and expects that node 0 bundles none of it.
void ExpectUnbundledVoice(RoutingCluster& cluster) {
  const uint64_t initial_count = cluster.GetNetwork(0).GetCounters().sent_packets;
  constexpr uint64_t kMessageCount = 200;
  for (uint64_t count = 0; count < kMessageCount; ++count) {
    for (const size_t index : {0, 1}) {
      cluster.GetNetwork(index).SendMessage(RoutingCluster::ToNodeId(1 - index),
                                            PeerChannel::kVoice, RoutingCluster::kPayload);
    }
    cluster.wire.RunFor(10ms);
  }
  EXPECT_GE(cluster.GetNetwork(0).GetCounters().sent_packets - initial_count, kMessageCount);
}

TEST(CongestionTest, ReorderingAfterADelayIncreaseHoldsNoVoice) {
  RoutingCluster cluster(2, 1);
  cluster.StartAllNodes();
  cluster.SetSiteLinks(0, 1, {.delay = 190ms, .jitter = 30ms});
  cluster.wire.RunFor(2s);
  ExpectUnbundledVoice(cluster);
}

TEST(CongestionTest, OneOutageAfterADelayIncreaseHoldsNoVoice) {
  RoutingCluster cluster(2, 1);
  cluster.StartAllNodes();
  cluster.SetSiteLinks(0, 1, {.delay = 190ms});
  cluster.wire.RunFor(2s);
  cluster.SetSiteLoss(0, 1);
  cluster.wire.RunFor(300ms);
  cluster.SetSiteLoss(0, 0);
  cluster.wire.RunFor(1s);
  ExpectUnbundledVoice(cluster);
}

TEST(CongestionTest, SlowRelayedProbesAfterADelayIncreaseHoldNoVoice) {
  RoutingCluster cluster(3, 1);
  for (const size_t site : {0, 1}) cluster.SetSiteLinks(site, 2, {.delay = 150ms});
  cluster.SetSiteLinks(0, 1, {.delay = 1ms});
  cluster.StartAllNodes();
  cluster.SetSiteLinks(0, 1, {.delay = 60ms});
  cluster.wire.RunFor(2s);
  // No packet is lost. Each pause makes node 1 probe node 0 through node 2.
  for (int pause_count = 0; pause_count < 5; ++pause_count) {
    cluster.wire.PauseNode(RoutingCluster::ToAddress(0));
    cluster.wire.RunFor(400ms);
    cluster.wire.ResumeNode(RoutingCluster::ToAddress(0));
    cluster.wire.RunFor(1s);
  }
  ExpectUnbundledVoice(cluster);
}

TEST(CongestionTest, RelayFailureAfterADelayIncreaseHoldsNoVoice) {
  RoutingCluster cluster(3, 1);
  cluster.StartAllNodes();
  cluster.GetNetwork(1).SetRelayEnabled(true);
  cluster.SetSiteLinks(0, 1, {.delay = 110ms});
  cluster.wire.RunFor(3s);
  cluster.GetSiteLink(2, 0).loss_probability = 1;
  // Until the relay times out, each lost copy leaves a gap in the direct path's packet numbers.
  for (int count = 0; count < 100; ++count) {
    cluster.GetNetwork(1).SendVoice(RoutingCluster::ToNodeId(0), RoutingCluster::kPayload,
                                    {.copy_time = kDistantPast});
    cluster.wire.RunFor(10ms);
  }
  ExpectUnbundledVoice(cluster);
}

// Node kSlowNode is the gateway from node 0 to its site, and reads its packets 400 ms late.
class BackloggedPeerTest : public testing::Test, public RoutingCluster {
 protected:
  static constexpr size_t kSlowNode = 3;

  BackloggedPeerTest() : RoutingCluster(3, 3) {
    StartAllNodes();
    for (Duration delay = 0ms; delay <= 400ms; delay += 10ms) {
      wire.SetReadDelay(ToAddress(kSlowNode), delay);
      wire.RunFor(40ms);
    }
  }

  void SendMessage(size_t destination) {
    GetNetwork(0).SendReliableMessage(ToNodeId(destination), PeerChannel::kLogin, {});
  }
  bool IsAcknowledged(size_t destination) {
    return GetNetwork(0).IsAcknowledged(ToNodeId(destination), PeerChannel::kLogin, UINT64_MAX);
  }
};

TEST_F(BackloggedPeerTest, DoesNotMistakeItsBacklogForSilence) {
  EXPECT_FALSE(
      wire.RunUntil([&] { return !IsFullyConnected() || GetNetwork(kSlowNode).IsIsolated(); }, 2s));
}

TEST_F(BackloggedPeerTest, AttractsFewRetransmissions) {
  for (int count = 0; count < 500; ++count) {
    SendMessage(kSlowNode);
    wire.RunFor(4ms);
  }
  wire.RunFor(600ms);
  EXPECT_TRUE(IsAcknowledged(kSlowNode));
  EXPECT_LE(GetNetwork(0).GetCounters().retransmitted_segments, 50);
}

TEST_F(BackloggedPeerTest, IsNoGateway) {
  GetNetwork(kSlowNode).SetBacklogged(true);
  wire.RunFor(500ms);
  SendMessage(kSlowNode + 2);
  wire.RunFor(2 * kSiteDelay + 10ms);
  EXPECT_TRUE(IsAcknowledged(kSlowNode + 2));
}

// Three sites of four mixers. The first of each site is the gateway from node 0.
class StallingPeerTest : public testing::Test, public RoutingCluster {
 protected:
  StallingPeerTest() : RoutingCluster(3, 4) { StartAllNodes(); }

  void StallNodes(std::initializer_list<size_t> nodes, int stall_count) {
    for (int count = 0; count < stall_count; ++count) {
      for (const size_t node : nodes) wire.PauseNode(ToAddress(node));
      wire.RunFor(70ms);
      for (const size_t node : nodes) wire.ResumeNode(ToAddress(node));
      wire.RunFor(55ms);
    }
  }
  NodeId GetGateway(int site) { return GetNetwork(0).GetGateway(static_cast<SiteId>(site)); }
};

TEST_F(StallingPeerTest, IsNoGatewayWithinASecondAndUntilItHasRecovered) {
  StallNodes({4, 8}, 8);
  EXPECT_EQ(GetGateway(1), ToNodeId(5));
  EXPECT_EQ(GetGateway(2), ToNodeId(9));
  wire.RunFor(7s);
  EXPECT_EQ(GetGateway(1), ToNodeId(4));
}

TEST_F(StallingPeerTest, StaysAGatewayAfterAFewStalls) {
  StallNodes({4}, 3);
  wire.RunFor(600ms);
  EXPECT_EQ(GetGateway(1), ToNodeId(4));
}

TEST_F(StallingPeerTest, StaysAGatewayIfMuchOfItsSiteStalls) {
  StallNodes({4, 5}, 24);
  EXPECT_EQ(GetGateway(1), ToNodeId(4));
}

TEST(RetransmissionTest, RepairsALongBurstOnceItsLossIsConfirmed) {
  RoutingCluster cluster(2, 1);
  cluster.StartAllNodes();
  const NodeId peer = RoutingCluster::ToNodeId(1);
  cluster.GetSiteLink(0, 1).loss_probability = 1;
  cluster.GetNetwork(0).SendReliableMessage(peer, PeerChannel::kMap, Bytes(100'000));
  cluster.wire.RunFor(20ms);
  cluster.GetSiteLink(0, 1).loss_probability = 0;
  cluster.wire.RunFor(8 * RoutingCluster::kSiteDelay);
  EXPECT_TRUE(cluster.GetNetwork(0).IsAcknowledged(peer, PeerChannel::kMap, UINT64_MAX));
}

TEST(ProbeBudgetTest, LongOutageDoesNotDelayTheRecovery) {
  RoutingCluster cluster(kSiteCount, kSiteSize);
  cluster.StartAllNodes();
  for (size_t site = 1; site < kSiteCount; ++site)
    cluster.GetSiteLink(0, site).loss_probability = 1;
  cluster.wire.RunFor(4600ms);  // No session expires.
  cluster.SetSiteLoss(0, 0);
  cluster.wire.RunFor(400ms);
  EXPECT_TRUE(cluster.IsFullyConnected());
}

}  // namespace
}  // namespace localemix
