#include <gtest/gtest.h>

#include "tests/routing/routing_cluster.h"

namespace localemix {
namespace {

// From the time at which a peer's last packet could have arrived.
constexpr Duration kDetectionTime = RoutingCluster::kSiteDelay + 130ms;
// Half of 2 s of drift at 200 ppm, and the unit of a CompactDelay.
constexpr double kDelayToleranceMs = 0.31;

class PeerHealthTest : public testing::Test, public RoutingCluster {
 protected:
  PeerHealthTest() : RoutingCluster(4, 4) { StartAllNodes(); }

  bool StaysFullyConnected(Duration duration) {
    return !wire.RunUntil([&] { return !IsFullyConnected(); }, duration);
  }
  double GetDelayMs(size_t index, uint8_t source, uint8_t destination) {
    const SiteDelays& row = GetNetwork(index).GetSiteMatrix()[source];
    return ToMilliseconds(FromCompactDelay(row.GetDelay(SiteId{destination})));
  }
};

TEST_F(PeerHealthTest, EveryNodeDetectsSuccessiveFailuresQuickly) {
  // Each of these is a monitor of the next, so the duty has to move.
  for (const size_t peer : {1, 5, 6, 2}) {
    ASSERT_GE(CountReachingNodes(peer), 12);
    StopNode(peer);
    wire.RunFor(kDetectionTime);
    EXPECT_EQ(CountReachingNodes(peer), 0) << "peer " << peer;
    wire.RunFor(150ms);
  }
}

TEST_F(PeerHealthTest, DetectsTheLossOfASite) {
  for (const size_t peer : {0, 1, 2, 3}) StopNode(peer);
  wire.RunFor(kDetectionTime);
  for (const size_t peer : {0, 1, 2, 3}) EXPECT_EQ(CountReachingNodes(peer), 0);
  wire.RunFor(1s);
  EXPECT_EQ(GetNetwork(4).GetSiteMatrix()[0].GetDelay(SiteId{2}), kUnreachable);
  EXPECT_EQ(GetNetwork(4).GetSiteMatrix()[2].GetDelay(SiteId{0}), kUnreachable);
  EXPECT_FALSE(GetNetwork(4).IsIsolated());
}

TEST_F(PeerHealthTest, ToleratesSchedulingStalls) {
  for (size_t index = 0; index < members.size(); ++index) {
    wire.PauseNode(ToAddress(index));
    ASSERT_TRUE(StaysFullyConnected(80ms));
    wire.ResumeNode(ToAddress(index));
    ASSERT_TRUE(StaysFullyConnected(7ms));
  }
}

TEST_F(PeerHealthTest, DoesNotBlamePeersForALocalPause) {
  SetSiteLinks(0, 1, {});
  wire.RunFor(1s);
  for (const Member& member : members) wire.PauseNode(member.peer_address);
  wire.RunFor(2s);
  for (const Member& member : members) wire.ResumeNode(member.peer_address);
  EXPECT_TRUE(StaysFullyConnected(500ms));
}

TEST_F(PeerHealthTest, IsNotIsolatedWhileDistantPeersRecoverFromItsPause) {
  for (const size_t site : {1, 2, 3}) SetSiteLinks(0, site, {150ms});
  wire.RunFor(3s);
  wire.PauseNode(ToAddress(0));
  wire.RunFor(1s);
  wire.ResumeNode(ToAddress(0));
  EXPECT_FALSE(wire.RunUntil([&] { return GetNetwork(0).IsIsolated(); }, 2s));
}

TEST_F(PeerHealthTest, DetectsOneWayLossAtBothEnds) {
  for (const size_t site : {1, 2, 3}) GetSiteLink(0, site).loss_probability = 1;
  wire.RunFor(kDetectionTime + kSiteDelay);
  EXPECT_EQ(CountReachingNodes(0), 3);
  EXPECT_EQ(CountReachingNodes(4), 11);
}

TEST_F(PeerHealthTest, DetectsIsolationAndRecoversFromIt) {
  for (const Duration duration : {500ms, 3000ms, 5200ms, 12000ms}) {
    SetSiteLoss(0, 1);
    wire.RunFor(350ms);
    for (size_t index = 0; index < members.size(); ++index) {
      EXPECT_EQ(GetNetwork(index).IsIsolated(), GetSite(index) == 0);
    }
    wire.RunFor(duration - 350ms);
    SetSiteLoss(0, 0);
    wire.RunFor(700ms);
    EXPECT_TRUE(StaysFullyConnected(500ms));
    EXPECT_FALSE(GetNetwork(0).IsIsolated());
  }
}

TEST_F(PeerHealthTest, RoutesAroundADeadLink) {
  SetSiteLinks(0, 1, {.loss_probability = 1});
  wire.RunFor(500ms);
  EXPECT_TRUE(StaysFullyConnected(6s));
  EXPECT_EQ(GetNetwork(8).GetSiteMatrix()[0].GetDelay(SiteId{1}), kUnreachable);
  StopNode(0);
  wire.RunFor(kDetectionTime + kSiteDelay);
  EXPECT_EQ(CountReachingNodes(0), 0);
}

TEST_F(PeerHealthTest, MatrixFollowsAChangedDelay) {
  EXPECT_NEAR(GetDelayMs(0, 0, 0), 0.5, kDelayToleranceMs);
  for (const Duration delay : {80ms, 20ms}) {
    SetSiteLinks(0, 1, {delay});
    wire.RunFor(2500ms);
    for (size_t index = 0; index < members.size(); ++index) {
      EXPECT_NEAR(GetDelayMs(index, 0, 1), ToMilliseconds(delay), kDelayToleranceMs);
      EXPECT_NEAR(GetDelayMs(index, 2, 1), 50, kDelayToleranceMs);
    }
  }
}

TEST_F(PeerHealthTest, ControllerLearnsTheMatrixAndFailures) {
  members[3].role = MemberRole::kController;
  StartAllNodes();
  EXPECT_NEAR(GetDelayMs(3, 0, 1), 50, kDelayToleranceMs);
  EXPECT_NEAR(GetDelayMs(3, 2, 3), 50, kDelayToleranceMs);
  StopNode(9);
  wire.RunFor(kDetectionTime);
  EXPECT_FALSE(CanReach(3, 9));
}

TEST_F(PeerHealthTest, ConvertsTimesBetweenDriftingClocks) {
  wire.RunFor(10s);
  size_t message_count = 0;
  GetNetwork(0).SetHandler(PeerChannel::kLease, [&](TimePoint, NodeId peer, ByteView) {
    const TimePoint converted =
        GetTime(ToInteger(peer) - 1) - GetNetwork(0).GetCurrentPacket().clock_offset;
    EXPECT_NEAR(ToMilliseconds(converted - GetTime(0)), 0, 0.6);
    ++message_count;
  });
  for (size_t peer = 1; peer < members.size(); ++peer)
    GetNetwork(peer).SendMessage(ToNodeId(0), PeerChannel::kLease, {});
  wire.RunFor(1s);
  EXPECT_EQ(message_count, members.size() - 1);
}

class IdlePeerTest : public PeerHealthTest {
 protected:
  IdlePeerTest() {
    for (const size_t site : {1, 2, 3}) SetSiteLinks(0, site, {150ms});
    for (size_t index = 0; index < members.size(); ++index) GetNetwork(index).SetIdle(true);
    wire.RunFor(3s);
  }
};

TEST_F(IdlePeerTest, SendsFewHeartbeatsAndStaysConnected) {
  const uint64_t initial_count = GetNetwork(0).GetCounters().sent_packets;
  EXPECT_FALSE(
      wire.RunUntil([&] { return !IsFullyConnected() || GetNetwork(0).IsIsolated(); }, 5s));
  EXPECT_LE(GetNetwork(0).GetCounters().sent_packets - initial_count, 5 * 2 * members.size());
}

TEST_F(IdlePeerTest, FirstPlayerCausesNoSuspicionAndRestoresFastDetection) {
  GetNetwork(0).SetIdle(false);
  EXPECT_FALSE(wire.RunUntil(
      [&] { return !IsFullyConnected() || GetNetwork(0).IsIsolationSuspected(); }, 2s));
  StopNode(0);
  wire.RunFor(150ms + 130ms);
  EXPECT_EQ(CountReachingNodes(0), 0);
}

TEST_F(IdlePeerTest, DetectsIsolation) {
  SetSiteLoss(0, 1);
  wire.RunFor(1500ms);
  EXPECT_TRUE(GetNetwork(0).IsIsolated());
}

TEST(PeerHeartbeatTest, RateIsBoundedAsSitesGrow) {
  for (const size_t mixers_per_site : {3, 30}) {
    RoutingCluster cluster(3, mixers_per_site);
    cluster.StartAllNodes();
    const uint64_t initial_count = cluster.GetNetwork(0).GetCounters().sent_packets;
    cluster.wire.RunFor(2s);
    // Four fast links at 25 packets a second, and about 100 for all slow links together.
    EXPECT_LE(cluster.GetNetwork(0).GetCounters().sent_packets - initial_count, 2 * 240);
  }
}

}  // namespace
}  // namespace localemix
