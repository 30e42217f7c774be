// A client leaves an isolated holder for any mixer of the majority that it can reach.

#include "client/link/transport_selector.h"
#include "tests/support/known_issue.h"
#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

class IsolatedHolderTest : public ClusterTest {
 protected:
  bool IsInFirstSite(const Address& address) const {
    return std::ranges::count(GetSiteMixers(0), address, &GetAddress) > 0;
  }

  // Separates the mixers of site 0 from all addresses but `client_address`.
  void IsolateFirstSite(const Address& client_address) {
    link_override_ = [this, client_address](const Address& from, const Address& to,
                                            LinkConditions& link) {
      if (from != client_address && to != client_address &&
          IsInFirstSite(from) != IsInFirstSite(to))
        link.loss_probability = 1;
    };
  }
};

TEST_F(IsolatedHolderTest, JoinLeavesAnIsolatedSiteThatIsTheOnlyOneOfItsToken) {
  const Address address = AddAddress(0);
  WaitUntilSettled();
  IsolateFirstSite(address);
  RunFor(8s);
  ClientConfig config = MakeClientConfig({});
  config.token.bootstrap_addresses = {GetAddress(GetSiteMixers(0).front())};
  TestPlayer player(network_, address, {}, config);
  RunFor(2s);
  ASSERT_EQ(player.GetClient().GetStatus().state, ConnectionState::kConnected);
  EXPECT_NE(GetSite(player.GetMixerId()), 0);
}

// Reaches the mixers for which `allows_udp` is false only while its TransportSelector uses TLS.
class FirewalledPlayer : public TestPlayer {
 public:
  FirewalledPlayer(VirtualNetwork& network, const Address& address, const ClientConfig& config,
                   std::function<bool(const Address&)> allows_udp)
      : TestPlayer(network, address, {}, config),
        sink_(network.GetSink(address)),
        allows_udp_(std::move(allows_udp)) {}

  void ReceiveDatagram(TimePoint arrival, const Address& source, ByteView datagram) override {
    is_udp_ = allows_udp_(source) && selector_.GetTransport(arrival) != Transport::kTls;
    TestPlayer::ReceiveDatagram(arrival, source, datagram);
  }

 private:
  void SendBefore(const Address& destination, ByteView datagram, TimePoint deadline) override {
    selector_.RecordSend(GetTime());
    if (allows_udp_(destination) || selector_.GetTransport(GetTime()) != Transport::kUdp)
      sink_.SendBefore(destination, datagram, deadline);
  }
  void ConfirmDelivery() override {
    if (is_udp_) return selector_.RecordUdpAnswer(GetTime());
    selector_.RecordTlsAnswer(GetTime());
  }

  localemix::DatagramSink& sink_;
  std::function<bool(const Address&)> allows_udp_;
  TransportSelector selector_;
  bool is_udp_ = false;  // The datagram that is being received.
};

using IsolatedHolderKnownIssueTest = IsolatedHolderTest;

TEST_F(IsolatedHolderKnownIssueTest, LeavesAnIsolatedHolderForMixersThatNeedTls) {
  FirewalledPlayer player(network_, AddAddress(0), MakeClientConfig({}),
                          [this](const Address& address) { return IsInFirstSite(address); });
  WaitUntilSettled();
  IsolateFirstSite(player.GetAddress());
  RunFor(10s);
  ASSERT_NE(player.GetMixerId(), kNoNode);
  ExpectKnownFailure([&] { EXPECT_NE(GetSite(player.GetMixerId()), 0); });
  KillSite(0);
  RunFor(3s);
  EXPECT_EQ(player.GetClient().GetStatus().state, ConnectionState::kConnected);
}

}  // namespace
}  // namespace localemix
