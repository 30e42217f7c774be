#include "loadtest/loopback_injector.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

#include "net/udp_socket.h"
#include "testbed/link_datagram.h"

namespace localemix {
namespace {

void ExpectDeliveries() {
  ASSERT_EQ(std::system("ip link set lo up"), 0);
  UdpSocket receiver = UdpSocket::Bind(MakeIpv4Address(kLoopbackIp, 0)).value();
  const auto buffer = std::make_unique<ReceiveBuffer>();
  std::vector<LoopbackInjector> injectors = LoopbackInjector::Open(2).value();
  EXPECT_FALSE(LoopbackInjector::Open(1));

  // More datagrams than any ring holds, in groups that exceed a batch.
  constexpr size_t kGroupSize = 50;
  for (uint32_t round = 0; round < 20; ++round) {
    const Address source = ToVirtualAddress(EndpointId{round + 1}, 9000);
    const auto make_payload = [&](size_t index) { return Bytes(kMaxDatagramSize - index, round); };
    LoopbackInjector& injector = injectors[round % injectors.size()];
    for (size_t index = 0; index < kGroupSize; ++index)
      injector.SendDatagram(source, receiver.GetLocalAddress(), make_payload(index));
    injector.Flush();
    const std::span<const ReceivedDatagram> received = receiver.ReceiveBatch(*buffer);
    ASSERT_EQ(received.size(), kGroupSize);
    for (size_t index = 0; index < kGroupSize; ++index) {
      EXPECT_EQ(received[index].source, source);
      EXPECT_TRUE(std::ranges::equal(received[index].data, make_payload(index)));
    }
  }
}

TEST(LoopbackInjectorTest, EachInjectorDeliversFromAnyVirtualAddress) {
  std::jthread([] {
    if (!FileDescriptor(socket(AF_XDP, SOCK_RAW, 0)).IsValid() || unshare(CLONE_NEWNET) != 0)
      GTEST_SKIP() << "needs AF_XDP and the right to create network namespaces";
    ExpectDeliveries();
  }).join();
}

}  // namespace
}  // namespace localemix
