// The packets that a client and its mixers omit while nothing happens.

#include <gmock/gmock.h>

#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

class QuietLinkTest : public ConversationTest {
 protected:
  struct PacketCounts {
    int uplinks = 0;
    int downlinks = 0;
    int probes = 0;  // To the holder's site.
  };

  // Counts the packets between `listener_` and its holder.
  PacketCounts CountPackets(Duration duration) {
    const NodeId holder_id = listener_.GetMixerId();
    PacketCounts counts;
    datagram_observer_ = [&](const Address& source, const Address& destination, ByteView datagram) {
      const auto type = PeekPacketType(datagram);
      if (destination == listener_.GetAddress() && source == GetAddress(holder_id) &&
          type == PacketType::kDownlink)
        ++counts.downlinks;
      if (source != listener_.GetAddress()) return;
      if (destination == GetAddress(holder_id) && type == PacketType::kUplink) ++counts.uplinks;
      for (const NodeId id : GetSiteMixers(GetSite(holder_id))) {
        if (destination == GetAddress(id) && type == PacketType::kHello) ++counts.probes;
      }
    };
    RunFor(duration);
    datagram_observer_ = {};
    return counts;
  }

  void SetAccessLink(Duration extra_delay, double loss_probability) {
    link_override_ = [=, this](const Address& source, const Address& destination,
                               LinkConditions& link) {
      if (source != listener_.GetAddress() && destination != listener_.GetAddress()) return;
      link.delay += extra_delay;
      link.loss_probability = loss_probability;
    };
  }
};

TEST_F(QuietLinkTest, SilentLinkSendsAThirdOfThePackets) {
  const PacketCounts silent = CountPackets(4s);
  EXPECT_LE(silent.uplinks, 35);
  EXPECT_LE(silent.downlinks, 20);
}

TEST_F(QuietLinkTest, GrowingQueueDoesNotRestoreTheFullRate) {
  int packet_count = 0;  // In the last 2 s, when the queue stands. The full rate gives 100.
  for (int step = 1; step <= 30; ++step) {
    SetAccessLink(step * 3ms, 0);
    const PacketCounts counts = CountPackets(100ms);
    if (step > 10) packet_count += counts.uplinks + counts.downlinks;
  }
  EXPECT_LE(packet_count, 50);
  EXPECT_EQ(listener_.GetClient().GetStatus().failovers, 0U);
}

TEST_F(QuietLinkTest, ListenerSendsItsPoseAtTheFullRateOnlyWhileItTurns) {
  speaker_.is_talking = true;
  RunFor(200ms);
  EXPECT_LE(CountPackets(2s).uplinks, 14);
  int uplink_count = 0;
  for (int step = 0; step < 100; ++step) {
    listener_.pose.yaw += 0.02F;
    uplink_count += CountPackets(kFrameDuration).uplinks;
  }
  EXPECT_GE(uplink_count, 49);
}

// The parameters are the one-way delay in ms that the access link adds, and whether mixes arrive.
class LostPoseTest : public ConversationTest,
                     public testing::WithParamInterface<std::tuple<int, bool>> {};

TEST_P(LostPoseTest, PoseStaysFreshDespiteOneLoss) {
  const Address holder = GetAddress(listener_.GetMixerId());
  int uplink_count = 0;
  std::optional<Duration> pose_time;  // When the holder's newest pose was sent.
  Duration max_age{};
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if (source != listener_.GetAddress() && destination != listener_.GetAddress()) return;
    link.delay += std::get<0>(GetParam()) * 1ms;
    if (destination != holder || !pose_time) return;
    const Duration now = network_.GetElapsedTime();
    if (++uplink_count % 13 == 0) {
      link.loss_probability = 1;
    } else {
      max_age = std::max(max_age, now + link.delay - *std::exchange(pose_time, now));
    }
  };
  speaker_.is_talking = std::get<1>(GetParam());
  RunFor(10s);
  pose_time = network_.GetElapsedTime();
  RunFor(8s);
  EXPECT_LT(max_age, kMaxPositionAge);
  EXPECT_THAT(uplink_count, testing::AllOf(testing::Gt(39), testing::Lt(160)));
}

INSTANTIATE_TEST_SUITE_P(Links, LostPoseTest,
                         testing::Combine(testing::Values(0, 15, 40), testing::Bool()));

TEST_F(QuietLinkTest, LinkWithASlowFailoverKeepsTheFullRate) {
  SetAccessLink(75ms, 0);
  RunFor(10s);
  EXPECT_GE(CountPackets(2s).downlinks, 49);
}

TEST_F(QuietLinkTest, LossRestoresTheFullRateWithoutAFailover) {
  SetAccessLink(0ms, 0.06);
  RunFor(60s);
  EXPECT_GE(CountPackets(2s).downlinks, 49);
  EXPECT_EQ(listener_.GetClient().GetStatus().failovers, 0U);
}

TEST_F(QuietLinkTest, SpeechThatStartsAtTheHoldersFailureIsHeardWithin600Ms) {
  KillSite(GetSite(listener_.GetMixerId()));
  speaker_.is_talking = true;
  EXPECT_TRUE(network_.RunUntil([&] { return listener_.CountHeardFrames(speaker_) > 0; }, 600ms));
}

TEST_F(QuietLinkTest, AttachedSiteIsProbedRarelyUnlessItHasSlowed) {
  EXPECT_LE(CountPackets(30s).probes, 4);
  SetAccessLink(20ms, 0);
  RunFor(5s);
  EXPECT_GE(CountPackets(30s).probes, 10);
}

}  // namespace
}  // namespace localemix
