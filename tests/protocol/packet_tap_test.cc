#include "protocol/packet_tap.h"

#include <gtest/gtest.h>

#include "base/serialization.h"
#include "tests/protocol/test_credentials.h"

namespace localemix {
namespace {

constexpr ConnectionId kConnectionId{1};

struct PacketTapTest : ::testing::Test {
  // The mixer and its attachment both have the ID `id`.
  void ObserveReply(uint32_t id) {
    const HelloReply reply{.mixer_id = NodeId{id},
                           .site = SiteId{3},
                           .attachment_id = AttachmentId{id},
                           .suite = suite};
    ASSERT_TRUE(tap.DecodeDatagram(SealHelloReply(key, kConnectionId, id, reply, wire), buffer));
  }

  template <typename Body>
  std::optional<TappedPacket> ObservePacket(uint32_t id, PacketType type, const Body& body) {
    SecureChannel channel(GetDefaultCipher(), *GetAttachmentSender(type), key, kConnectionId,
                          AttachmentId{id}, suite);
    return tap.DecodeDatagram(channel.SealPacket(type, Serialize(body), wire), buffer);
  }

  CipherSuite suite = GetDefaultCipher().GetPreferredSuite();
  Key key = MakeTestKey(0);
  PacketTap tap{GetDefaultCipher(), key};
  DatagramBuffer wire;
  DatagramBuffer buffer;
};

TEST_F(PacketTapTest, DecodesEveryPacketTypeAfterReply) {
  EXPECT_FALSE(ObservePacket(5, PacketType::kUplink, Uplink{}));
  ObserveReply(5);
  const TappedPacket uplink =
      ObservePacket(5, PacketType::kUplink, Uplink{.teleport_count = 2}).value();
  EXPECT_EQ(uplink.mixer_id, NodeId{5});
  EXPECT_EQ(uplink.site, SiteId{3});
  EXPECT_EQ(std::get<Uplink>(uplink.body).teleport_count, 2U);
  const auto downlink = ObservePacket(5, PacketType::kDownlink, Downlink{.epoch = Epoch{6}});
  EXPECT_EQ(std::get<Downlink>(downlink.value().body).epoch, Epoch{6});
  const auto part = ObservePacket(5, PacketType::kManifest, ManifestPart{.mix_sequence = 7});
  EXPECT_EQ(std::get<ManifestPart>(part.value().body).mix_sequence, 7);
}

TEST_F(PacketTapTest, ForgetsOnlyIdleAttachments) {
  ObserveReply(1);
  for (uint32_t id = 2; id < 100; ++id) {
    ObserveReply(id);
    EXPECT_EQ(ObservePacket(1, PacketType::kDownlink, Downlink{}).value().mixer_id, NodeId{1});
  }
  EXPECT_FALSE(ObservePacket(2, PacketType::kDownlink, Downlink{}));
}

TEST(NamedPlayersTest, CoversSummariesAndEveryControlMessage) {
  Bytes messages = Serialize(MixerMessage(Dismissal{}));
  CrowdUpdate update;
  update.changes.push_back({.speaker_id = PlayerId{9}});
  std::ranges::copy(Serialize(MixerMessage(update)), std::back_inserter(messages));
  Downlink downlink{.control = {.messages = messages}};
  downlink.emission = Emission{.mix = Mix{}};
  downlink.emission->mix->speakers.push_back({.speaker_id = PlayerId{5}});
  EXPECT_EQ(ListNamedPlayers({.body = downlink}), (std::vector{PlayerId{5}, PlayerId{9}}));
}

}  // namespace
}  // namespace localemix
