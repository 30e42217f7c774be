#include "loadtest/link_port.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sched.h>

#include "net/clock.h"
#include "net/udp_sink.h"
#include "tests/testbed/small_plan.h"

namespace localemix {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The parameter is HostConfig::uses_xdp, which gets a network namespace of its own.
class LinkPortTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    if (GetParam()) {
      if (!FileDescriptor(socket(AF_XDP, SOCK_RAW, 0)).IsValid() || unshare(CLONE_NEWNET) != 0)
        GTEST_SKIP() << "needs AF_XDP and the right to create network namespaces";
      ASSERT_EQ(std::system("ip link set lo up"), 0);
    }
    server_.emplace(UdpSocket::Bind(MakeIpv4Address(kLoopbackIp, 0)).value());
    sink_ = std::make_unique<UdpSink>(*server_);
  }
  void TearDown() override {
    if (GetParam()) setns(original_namespace_.GetValue(), CLONE_NEWNET);
  }

  void OpenPorts(size_t host_count, size_t host_index) {
    const HostLayout hosts(*plan_, {.addresses = std::vector<Address>(host_count),
                                    .index = host_index,
                                    .uses_xdp = GetParam(),
                                    .relay_count = 2});
    ports_ = OpenLinkPorts(*plan_, hosts).value();
  }
  Address GetAddress(EndpointId endpoint) const {
    return ToVirtualAddress(endpoint, ports_.udp_port);
  }
  void SendToEndpoints(uint32_t first_number, uint32_t last_number) {
    for (uint32_t number = first_number; number <= last_number; ++number)
      sink_->Send(GetAddress(EndpointId{number}), Bytes{1});
    sink_->Flush();
  }
  std::vector<uint32_t> ReceiveDestinations(size_t port_index) {
    std::vector<uint32_t> numbers;
    for (const CapturedDatagram& datagram : ports_.ports[port_index]->ReceiveBatch())
      numbers.push_back(ToInteger(datagram.destination));
    return numbers;
  }

  FileDescriptor original_namespace_{open("/proc/thread-self/ns/net", O_RDONLY)};
  std::unique_ptr<const RunPlan> plan_ = MakeSmallPlan();
  std::optional<UdpSocket> server_;
  std::unique_ptr<UdpSink> sink_;
  LinkPorts ports_;
};

// Host 2 has the mixers 3 and 4, host 3 has 5 and 6, and host 0 has the controller 7.
TEST_P(LinkPortTest, DatagramReachesTheRelayThreadOfItsDestinationHost) {
  OpenPorts(4, 1);
  SendToEndpoints(3, 7);
  EXPECT_THAT(ReceiveDestinations(0), ElementsAre(3, 4, 7));
  EXPECT_THAT(ReceiveDestinations(1), ElementsAre(5, 6));
}

TEST_P(LinkPortTest, SingleHostSpreadsOneServersLinksAndPassesDownlinksToTheirGroup) {
  OpenPorts(1, 0);
  SendToEndpoints(1, ToInteger(plan_->GetGroupEndpoint(0)));
  const size_t first_count = ReceiveDestinations(0).size();
  EXPECT_THAT(first_count, testing::AllOf(testing::Gt(0), testing::Lt(12)));
  EXPECT_EQ(first_count + ReceiveDestinations(1).size(), 12);
  EXPECT_EQ(ports_.ports[2]->ReceiveBatch().size(), 1);
}

TEST_P(LinkPortTest, SplitsSegmentedMessagesAndKeepsTheirSendTime) {
  OpenPorts(4, 1);
  // The kernel starts to stamp datagrams some time after the first socket has asked for it.
  ASSERT_TRUE(WaitUntil(
      [&] {
        SendToEndpoints(3, 3);
        const TimePoint send_time = ReadClock();
        SleepUntil(send_time + 5ms);
        const auto batch = ports_.ports[0]->ReceiveBatch();
        return !batch.empty() && batch.back().send_time < send_time + 1ms;
      },
      10s));
  for (const size_t size : {size_t{100}, kMaxDatagramSize}) {
    const std::vector<Bytes> payloads = {Bytes(size, 1), Bytes(size, 2), Bytes(7, 3)};
    const TimePoint start = ReadClock();
    for (const Bytes& payload : payloads) sink_->SendSegment(GetAddress(EndpointId{3}), payload);
    sink_->Flush();
    SleepUntil(ReadClock() + 20ms);
    const TimePoint read_time = ReadClock();
    std::vector<Bytes> received;
    for (const CapturedDatagram& datagram : ports_.ports[0]->ReceiveBatch()) {
      received.emplace_back(datagram.data.begin(), datagram.data.end());
      EXPECT_EQ(datagram.source, server_->GetLocalAddress());
      EXPECT_THAT(datagram.send_time,
                  testing::AllOf(testing::Ge(start - 1ms), testing::Le(read_time)));
    }
    EXPECT_EQ(received, payloads);
  }
}

TEST_P(LinkPortTest, CountsEveryDatagramThatItCannotHold) {
  OpenPorts(4, 1);
  constexpr size_t kSentCount = 60000;
  for (size_t count = 0; count < kSentCount; ++count) SendToEndpoints(3, 3);
  size_t received_count = 0;
  while (const size_t count = ports_.ports[0]->ReceiveBatch().size()) received_count += count;
  EXPECT_LT(received_count, kSentCount);
  EXPECT_EQ(received_count + ports_.ports[0]->CountDrops(), kSentCount);
  SendToEndpoints(4, 4);
  EXPECT_THAT(ReceiveDestinations(0), ElementsAre(4));
}

// More datagrams than any ring holds, in groups that exceed a batch of LoopbackInjector.
TEST_P(LinkPortTest, EachPortSendsFromAnyVirtualAddress) {
  OpenPorts(4, 1);
  const auto buffer = std::make_unique<ReceiveBuffer>();
  constexpr size_t kGroupSize = 50;
  for (uint32_t round = 0; round < 20; ++round) {
    const auto make_payload = [&](size_t index) { return Bytes(kMaxDatagramSize - index, round); };
    LinkPort& port = *ports_.ports[round % 2];
    for (size_t index = 0; index < kGroupSize; ++index)
      port.SendDatagram(EndpointId{round + 1}, server_->GetLocalAddress(), make_payload(index));
    port.Flush();
    const std::span<const ReceivedDatagram> received = server_->ReceiveBatch(*buffer);
    ASSERT_EQ(received.size(), kGroupSize);
    for (size_t index = 0; index < kGroupSize; ++index) {
      EXPECT_EQ(received[index].source, GetAddress(EndpointId{round + 1}));
      EXPECT_TRUE(std::ranges::equal(received[index].data, make_payload(index)));
    }
  }
  EXPECT_THAT(ReceiveDestinations(0), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(SocketsAndRings, LinkPortTest, testing::Bool());

}  // namespace
}  // namespace localemix
