#include "protocol/version_mismatch.h"
#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

// Answers like a mixer of `version`.
class OtherVersionMixer : public Node {
 public:
  OtherVersionMixer(DatagramSink& sink, uint8_t version) : sink_(sink), version_(version) {}

  void ReceiveDatagram(TimePoint /*arrival*/, const Address& source, ByteView datagram) override {
    if (datagram[0] != MakeFirstByte(PacketType::kHello)) return;
    Bytes reply(datagram.begin(), datagram.begin() + sizeof(VersionRefusal));
    reply[0] = MakeFirstByte(PacketType::kHelloReply, version_);
    sink_.Send(source, reply);
  }
  TimePoint Poll(TimePoint /*now*/) override { return kDistantFuture; }

 private:
  DatagramSink& sink_;
  uint8_t version_;
};

class ProtocolVersionTest : public ClusterTest, public testing::WithParamInterface<int> {};

TEST_P(ProtocolVersionTest, MixerCountsOtherVersionsAndAnswersOnlyAHelloWithFewerBytes) {
  const Address sender = GetAddress(NodeId{2});
  network_.RemoveNode(sender);
  std::vector<Bytes> answers;
  datagram_observer_ = [&](const Address&, const Address& destination, ByteView datagram) {
    if (destination == sender && PeekPacketType(datagram) != PacketType::kPeer)
      answers.emplace_back(datagram.begin(), datagram.end());
  };
  for (const PacketType type : {PacketType::kHello, PacketType::kHelloReply, PacketType::kPeer}) {
    Bytes datagram(100, 7);
    datagram[0] = MakeFirstByte(type, GetParam());
    network_.GetSink(sender).Send(GetAddress(NodeId{1}), datagram);
  }
  RunFor(100ms);

  const MixerStatus status = GetMixer(NodeId{1}).GetStatus();
  EXPECT_EQ(status.dropped_client_packets.wrong_version, 2U);
  EXPECT_EQ(status.peers.dropped_packets.wrong_version, 1U);
  EXPECT_THAT(answers, testing::ElementsAre(Bytes{0x41, 7, 7, 7, 7, 7, 7, 7, 7}));
}

TEST_P(ProtocolVersionTest, ClientReportsTheMismatchAndJoinsOnceTheMixersAreReplaced) {
  std::deque<OtherVersionMixer> others;
  for (const auto& [id, mixer] : mixers_) {
    network_.AddNode(GetAddress(id),
                     others.emplace_back(network_.GetSink(GetAddress(id)), GetParam()));
  }
  TestPlayer& player = AddPlayer({});
  WaitUntilSettled();
  EXPECT_EQ(player.reason, DisconnectReason::kVersionMismatch);

  for (const auto& [id, mixer] : mixers_) StartMixer(id);
  WaitUntilSettled();
  EXPECT_EQ(player.GetClient().GetStatus().state, ConnectionState::kConnected);
}

INSTANTIATE_TEST_SUITE_P(Versions, ProtocolVersionTest, testing::Values(2, 3, 5));

}  // namespace
}  // namespace localemix
