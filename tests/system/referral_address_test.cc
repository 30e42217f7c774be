#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

struct ReferralRecorder : Node {
  void ReceiveDatagram(TimePoint /*arrival*/, const Address& /*source*/,
                       ByteView datagram) override {
    reply = OpenHelloReply(session_key, datagram).value();
  }
  TimePoint Poll(TimePoint /*now*/) override { return kDistantFuture; }

  Key session_key{};
  HelloReply reply;
};

TEST_F(ClusterTest, MixerWithoutMapRefersToAddressWithSameIndex) {
  constexpr uint16_t kSecondPort = 9999;
  const auto get_second_address = [](NodeId id) {
    Address address = GetAddress(id);
    address.port = kSecondPort;
    return address;
  };
  for (const auto& [id, mixer] : mixers_) {
    Member member{id,
                  MemberRole::kMixer,
                  MemberState::kActive,
                  static_cast<SiteId>(GetSite(id)),
                  GetAddress(id),
                  GetAddress(id),
                  100};
    member.extra_client_addresses.push_back(get_second_address(id));
    SubmitCommand(PutMember{member});
  }
  RunFor(2s);
  database_.has_quorum = false;
  StartMixer(NodeId{1});
  RunFor(3s);

  const ConnectToken token = MakeClientConfig({}).token;
  const Address address = AddAddress(0);
  ReferralRecorder recorder;
  recorder.session_key = token.session_key;
  network_.AddNode(address, recorder);
  DatagramBuffer buffer;
  network_.GetSink(address).Send(
      GetAddress(NodeId{1}),
      SealHello(token.ticket, token.session_key, ConnectionId{kProbeConnectionBit}, 1,
                {.destination = get_second_address(NodeId{1})}, buffer));
  RunFor(100ms);
  ASSERT_TRUE(recorder.reply.referral);
  ASSERT_EQ(recorder.reply.mixer_id, kNoNode);
  EXPECT_EQ(recorder.reply.referral->port, kSecondPort);
}

}  // namespace
}  // namespace localemix
