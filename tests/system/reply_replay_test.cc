#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

TEST_F(ClusterTest, ClientCountsReplayedHelloReplyFromAnyAddress) {
  Bytes reply;
  datagram_observer_ = [&](const Address&, const Address& destination, ByteView datagram) {
    if (IsPlayerAddress(destination) && reply.empty())
      reply.assign(datagram.begin(), datagram.end());
  };
  TestPlayer& player = AddPlayer({});
  RunFor(1s);
  ASSERT_EQ(PeekPacketType(reply), PacketType::kHelloReply);
  for (uint64_t count = 1; count <= 15; ++count) {
    player.GetClient().ReceiveDatagram(player.GetTime(), MakeIpv4Address(1, 1), reply);
    ASSERT_EQ(player.GetClient().GetStatus().dropped_packets.replayed, count);
    RunFor(1s);
  }
}

}  // namespace
}  // namespace localemix
