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

TEST_F(ClusterTest, ConnectedClientFailsOverToAChangedExtraAddress) {
  // No datagram reaches a mixer's first address.
  std::map<NodeId, Address> first_addresses;
  for (const auto& [id, mixer] : mixers_) first_addresses[id] = AddAddress(GetSite(id));
  const auto set_extra_addresses = [&](int site, bool is_reachable) {
    for (const NodeId id : GetSiteMixers(site)) {
      Member member{id,
                    MemberRole::kMixer,
                    MemberState::kActive,
                    static_cast<SiteId>(site),
                    GetAddress(id),
                    GetAddress(id),
                    100};
      member.client_address = first_addresses.at(id);
      member.extra_client_addresses.push_back(is_reachable ? GetAddress(id) : AddAddress(site));
      SubmitCommand(PutMember{member});
    }
  };
  for (const int site : {0, 1, 2}) set_extra_addresses(site, site == 0);
  RunFor(1s);
  ClientConfig config = MakeClientConfig({});
  config.token.bootstrap_addresses = {GetAddress(GetSiteMixers(0).front())};
  TestPlayer& player = StartPlayer(config);
  WaitUntilSettled();
  ASSERT_EQ(player.GetClient().GetStatus().state, ConnectionState::kConnected);
  for (const int site : {1, 2}) set_extra_addresses(site, true);
  WaitUntilSettled();
  KillSite(0);
  RunFor(2s);
  EXPECT_EQ(player.GetClient().GetStatus().state, ConnectionState::kConnected);
}

}  // namespace
}  // namespace localemix
