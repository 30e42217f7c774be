#include "loadtest/host_tunnel.h"

#include <gmock/gmock.h>

#include "tests/support/free_address.h"
#include "tests/testbed/small_plan.h"

namespace localemix {
namespace {

using testing::ElementsAre;

// Of four hosts, host 1 has the mixers 1 and 2, host 2 has 3 and 4, and host 3 has 5 and 6.
// Each has two relay threads.
class HostTunnelTest : public testing::Test, protected LinkSink {
 protected:
  struct Host {
    Host(const RunPlan& plan, HostConfig config) : context{plan, {plan, std::move(config)}} {
      std::vector<UdpSocket> sockets = HostTunnel::BindSockets(context.hosts).value();
      for (UdpSocket& socket : sockets) {
        descriptors.push_back(socket.GetDescriptor());
        tunnels.emplace_back(context, tunnels.size(), std::move(socket), quality);
      }
    }

    HostContext context;
    EmulationQuality quality;
    std::vector<int> descriptors;
    std::deque<HostTunnel> tunnels;
  };

  HostTunnelTest() {
    HostConfig config{.addresses = {}, .relay_count = 2};
    for (int count = 0; count < 4; ++count) config.addresses.push_back(ReserveFreeAddress());
    for (; config.index < 4; ++config.index) hosts_.emplace_back(*plan_, config);
  }

  void SendToFirstMixer(size_t host_index, uint8_t payload, Duration now, Duration arrival_time) {
    hosts_[host_index].tunnels[1].SendDatagram(
        now, {arrival_time, static_cast<EndpointId>(2 * host_index), EndpointId{1}, {&payload, 1}});
  }
  // Advances the packet rate's budget to `now` first.
  void SendBundles(size_t host_index, Duration now) {
    for (const Duration time : {now - 1ms, now}) hosts_[host_index].tunnels[1].SendDueBundles(time);
  }
  Bytes ReceivePayloads(size_t relay_index) {
    hosts_[1].tunnels[relay_index].ReceiveBundles(*this);
    return std::exchange(payloads_, {});
  }
  void ForwardDatagram(const LinkDatagram& datagram) override {
    payloads_.push_back(datagram.data.front());
  }

  std::unique_ptr<const RunPlan> plan_ = MakeSmallPlan();
  std::deque<Host> hosts_;
  Bytes payloads_;
};

TEST_F(HostTunnelTest, EachRelayThreadReceivesTheBundlesOfItsHosts) {
  for (const size_t host_index : {2, 3}) {
    SendToFirstMixer(host_index, host_index, 1s, 1s);
    SendBundles(host_index, 1s);
  }
  EXPECT_THAT(ReceivePayloads(0), ElementsAre(2));
  EXPECT_THAT(ReceivePayloads(1), ElementsAre(3));
}

TEST_F(HostTunnelTest, DatagramsShareABundleUntilTheMostUrgentIsDue) {
  SendToFirstMixer(2, 7, 1s, 1s + 100ms);
  SendBundles(2, 1s + 5ms);
  EXPECT_THAT(ReceivePayloads(0), testing::IsEmpty());
  SendToFirstMixer(2, 8, 1s + 6ms, 1s + 7ms);
  SendBundles(2, 1s + 6ms);
  EXPECT_THAT(ReceivePayloads(0), ElementsAre(7, 8));
  EXPECT_EQ(hosts_[2].quality.sent_bundles, 1);
}

TEST_F(HostTunnelTest, LossOfTheLastBundleIsNoticed) {
  SendToFirstMixer(2, 1, 1s, 1s);
  SendBundles(2, 1s);
  ASSERT_EQ(recv(hosts_[1].descriptors[0], nullptr, 0, 0), 0);
  SendBundles(2, 1s + 100ms);
  EXPECT_THAT(ReceivePayloads(0), testing::IsEmpty());
  hosts_[1].tunnels[0].SendDueBundles(3s);
  hosts_[2].tunnels[1].ReceiveBundles(*this);
  EXPECT_THAT(ReceivePayloads(0), ElementsAre(1));

  for (Duration time = 2s; time < 10s; time += 1s) SendBundles(2, time);
  EXPECT_EQ(hosts_[2].quality.sent_bundles, 4);  // With the repeat and two empty ones.
}

TEST_F(HostTunnelTest, LostBundleIsRepeated) {
  for (const uint8_t payload : {1, 2}) {
    SendToFirstMixer(2, payload, 1s * payload, 1s);
    SendBundles(2, 1s * payload);
  }
  ASSERT_EQ(recv(hosts_[1].descriptors[0], nullptr, 0, 0), 0);
  EXPECT_THAT(ReceivePayloads(0), ElementsAre(2));
  hosts_[1].tunnels[0].SendDueBundles(3s);
  hosts_[2].tunnels[1].ReceiveBundles(*this);
  EXPECT_THAT(ReceivePayloads(0), ElementsAre(1));
}

}  // namespace
}  // namespace localemix
