#include "protocol/packet.h"

#include <gtest/gtest.h>

#include "tests/protocol/test_credentials.h"

namespace localemix {
namespace {

SecureChannel MakeChannel(Endpoint endpoint, uint64_t connection_id = 1,
                          uint64_t attachment_id = 2) {
  return {GetDefaultCipher(),
          endpoint,
          MakeTestKey(0),
          ConnectionId{connection_id},
          AttachmentId{attachment_id},
          GetDefaultCipher().GetPreferredSuite()};
}

struct SecureChannelTest : ::testing::Test {
  Bytes SealBody(SecureChannel& channel, PacketType type) {
    return CopyBytes(channel.SealPacket(type, body, buffer));
  }

  SecureChannel client = MakeChannel(Endpoint::kClient);
  SecureChannel mixer = MakeChannel(Endpoint::kMixer);
  Bytes body = Bytes(8, 0x55);
  DatagramBuffer buffer;
};

TEST_F(SecureChannelTest, RoundTripsEmptyAndLargestBodyInBothDirections) {
  for (const size_t size : {size_t{0}, kMaxPacketBodySize}) {
    body.assign(size, 9);
    EXPECT_EQ(CopyBytes(mixer.OpenPacket(SealBody(client, PacketType::kUplink), buffer).value()),
              body);
    EXPECT_EQ(CopyBytes(client.OpenPacket(SealBody(mixer, PacketType::kDownlink), buffer).value()),
              body);
  }
}

TEST_F(SecureChannelTest, AcceptsReorderingAndRejectsReplay) {
  const Bytes first = SealBody(client, PacketType::kUplink);
  EXPECT_TRUE(mixer.OpenPacket(SealBody(client, PacketType::kUplink), buffer));
  EXPECT_TRUE(mixer.OpenPacket(first, buffer));
  EXPECT_EQ(mixer.OpenPacket(first, buffer), tl::unexpected(PacketError::kReplayed));
}

TEST_F(SecureChannelTest, CorruptionIsRejectedAndLeavesReplayWindowUnchanged) {
  const Bytes packet = SealBody(client, PacketType::kUplink);
  for (const Bytes& corrupted : MakeCorruptions(packet))
    EXPECT_FALSE(mixer.OpenPacket(corrupted, buffer));
  EXPECT_TRUE(mixer.OpenPacket(packet, buffer));
}

TEST_F(SecureChannelTest, ClientEchoesCoreIndexOfNewestDownlink) {
  const auto get_uplink_index = [&] {
    return PeekPacketHeader(SealBody(client, PacketType::kUplink))->core_index;
  };
  EXPECT_EQ(get_uplink_index(), 0);
  mixer.SetCoreIndex(3);
  const Bytes overtaken = SealBody(mixer, PacketType::kDownlink);
  mixer.SetCoreIndex(5);
  EXPECT_TRUE(client.OpenPacket(SealBody(mixer, PacketType::kDownlink), buffer));
  EXPECT_TRUE(client.OpenPacket(overtaken, buffer));
  EXPECT_EQ(get_uplink_index(), 5);
}

TEST_F(SecureChannelTest, RejectsOversizedDatagram) {
  Bytes packet = SealBody(client, PacketType::kUplink);
  packet.resize(kMaxDatagramSize + 1);
  EXPECT_EQ(mixer.OpenPacket(packet, buffer), tl::unexpected(PacketError::kMalformed));
}

TEST_F(SecureChannelTest, KeysDifferByDirectionConnectionAndAttachment) {
  const Bytes packet = SealBody(client, PacketType::kUplink);
  EXPECT_FALSE(client.OpenPacket(packet, buffer));
  EXPECT_FALSE(MakeChannel(Endpoint::kMixer, 9, 2).OpenPacket(packet, buffer));
  EXPECT_FALSE(MakeChannel(Endpoint::kMixer, 1, 9).OpenPacket(packet, buffer));
  EXPECT_NE(DeriveAttachmentKey({}, Endpoint::kClient, {}, {}, {}).secret,
            DeriveAttachmentKey({}, Endpoint::kMixer, {}, {}, {}).secret);
  EXPECT_NE(DeriveAttachmentKey({}, {}, {}, {}, CipherSuite::kChaCha20Poly1305).secret,
            DeriveAttachmentKey({}, {}, {}, {}, CipherSuite::kAes256Gcm).secret);
}

TEST_F(SecureChannelTest, ManifestSharesNeitherKeyStreamNorReplayWindowWithDownlink) {
  const Bytes manifest = SealBody(mixer, PacketType::kManifest);
  const Bytes downlink = SealBody(mixer, PacketType::kDownlink);
  ASSERT_EQ(PeekPacketHeader(manifest)->packet_number, PeekPacketHeader(downlink)->packet_number);
  EXPECT_NE(CopyBytes(ByteView(manifest).subspan(kPacketHeaderSize, body.size())),
            CopyBytes(ByteView(downlink).subspan(kPacketHeaderSize, body.size())));
  EXPECT_TRUE(client.OpenPacket(manifest, buffer));
  EXPECT_TRUE(client.OpenPacket(downlink, buffer));
}

TEST(ReplayWindowTest, AcceptsEachNumberInsideWindowOnce) {
  BasicReplayWindow<8> window;
  EXPECT_TRUE(window.AcceptNumber(100));
  EXPECT_FALSE(window.AcceptNumber(92));
  for (uint64_t number = 93; number < 100; ++number) EXPECT_TRUE(window.AcceptNumber(number));
  for (uint64_t number = 90; number <= 100; ++number) EXPECT_FALSE(window.AcceptNumber(number));
}

TEST(ReplayWindowTest, AdvanceClearsReusedBits) {
  for (const uint64_t highest : {uint64_t{10}, uint64_t{1} << 39}) {
    BasicReplayWindow<8> window;
    for (uint64_t number = 0; number < 8; ++number) EXPECT_TRUE(window.AcceptNumber(number));
    EXPECT_TRUE(window.AcceptNumber(highest));
    EXPECT_TRUE(window.AcceptNumber(highest - 1));
    EXPECT_FALSE(window.AcceptNumber(7));
  }
}

}  // namespace
}  // namespace localemix
