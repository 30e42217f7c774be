// The packets that a client and its mixers omit while nothing happens.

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

TEST_F(QuietLinkTest, SilenceHalvesThePacketsUntilSpeechResumes) {
  const PacketCounts silent = CountPackets(2s);
  EXPECT_NEAR(silent.uplinks, 25, 1);
  EXPECT_NEAR(silent.downlinks, 25, 1);
  speaker_.is_talking = true;
  RunFor(200ms);
  EXPECT_GE(CountPackets(2s).uplinks, 49);
}

TEST_F(QuietLinkTest, PoseStaysFreshDespiteOneLossOnALongLink) {
  SetAccessLink(40ms, 0);
  RunFor(10s);
  const PacketCounts counts = CountPackets(2s);
  EXPECT_NEAR(counts.downlinks, 25, 2);
  EXPECT_LT(45ms + 2 * Duration(2s) / counts.uplinks, kMaxPositionAge);
}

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
