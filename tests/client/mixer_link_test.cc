#include "client/link/mixer_link.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

struct NullSink : DatagramSink {
  void SendBefore(const Address& /*destination*/, ByteView /*datagram*/,
                  TimePoint /*deadline*/) override {}
};

struct AttachedLinkTest : testing::Test {
  AttachedLinkTest() { link.CompleteHandshake(start, {.attachment_id = AttachmentId{1}}); }

  // Leaves only the reserves of the two highest classes.
  void UseUpSearchBudget() {
    for (const PacketClass packet_class : {PacketClass::kOptional, PacketClass::kSearch}) {
      while (session.scheduler.AdmitsPacket(start, packet_class))
        session.scheduler.SendPacket(start, packet_class, {}, Bytes(100));
    }
  }

  const TimePoint start{100s};
  NullSink sink;
  ClientSession session{.sink = sink, .cipher = GetDefaultCipher(), .random = Random(1)};
  MixerLink link{start, session, {}, 10ms};
};

TEST_F(AttachedLinkTest, LinkWithoutBudgetSendsARoleChangeWithinTheKeepaliveInterval) {
  link.SetRole(start, AttachmentRole::kListener);
  link.SendPacket(start, PacketClass::kEssential, {});
  UseUpSearchBudget();
  link.SetRole(start + 1ms, AttachmentRole::kStandby);
  EXPECT_LE(link.GetNextPacket(start).time, start + kKeepaliveInterval);
}

TEST_F(AttachedLinkTest, LinkWithoutBudgetSendsATeleportAtOnce) {
  link.SendPacket(start, PacketClass::kEssential, {});
  UseUpSearchBudget();
  link.QueueMessage(SignedState{});
  EXPECT_LE(link.GetNextPacket(start).time, start);
  link.SendPacket(start, link.GetNextPacket(start).packet_class, {});
  EXPECT_GE(link.GetNextPacket(start).time, start + kKeepaliveInterval);
}

TEST_F(AttachedLinkTest, UnreadyTimeExcludesTheMixersIsolation) {
  link.SetRole(start, AttachmentRole::kListener);
  SecureChannel channel(session.cipher, Endpoint::kMixer, session.token.session_key,
                        link.GetConnectionId(), AttachmentId{1}, CipherSuite{});
  const auto receive_downlink = [&](TimePoint time, SiteMask partition_sites) {
    Downlink downlink{.timing = {.stamp = time},
                      .readiness = Readiness::Pack(false, partition_sites)};
    DatagramBuffer datagram;
    DatagramBuffer body;
    return link.ReceiveDownlink(
        time, channel.SealPacket(PacketType::kDownlink, Serialize(downlink), datagram), body,
        downlink);
  };
  ASSERT_TRUE(receive_downlink(start + 2s, ToSiteMask(SiteId{0})));
  ASSERT_TRUE(receive_downlink(start + 2s + 20ms, 0));
  EXPECT_EQ(link.GetUnreadyTime(start + 2s + 50ms), 50ms);
}

}  // namespace
}  // namespace localemix
