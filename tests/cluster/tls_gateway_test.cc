// Connects the client library's tunnel to a gateway whose mixer is a plain socket.

#include "server/gateway/tls_gateway.h"

#include <gmock/gmock.h>
#include <netinet/tcp.h>
#include <sys/resource.h>

#include <list>

#include "net/clock.h"
#include "net/udp_sink.h"
#include "protocol/packet.h"
#include "sdk/tls_tunnel.h"
#include "server/process/child_process.h"

namespace localemix {
namespace {

class TlsGatewayTest : public testing::Test {
 protected:
  void StartGateway(const TlsGatewayLimits& limits) {
    // The TCP port with the number of a free UDP port may be in use.
    for (int count = 0; count < 20 && !gateway_; ++count) {
      mixer_ = UdpSocket::Bind(MakeIpv4Address(kLoopbackIp, 0)).value();
      gateway_ = std::make_unique<TlsGateway>();
      if (!gateway_->Start(mixer_->GetLocalAddress(), limits)) gateway_.reset();
    }
    ASSERT_NE(gateway_, nullptr);
  }

  TlsTunnel& OpenTunnel() { return tunnels_.emplace_back(ReadClock(), mixer_->GetLocalAddress()); }

  void SendToClient(const Address& address, const Bytes& datagram) {
    UdpSink sink(*mixer_);
    sink.Send(address, datagram);
    sink.Flush();
  }

  // The constant time keeps the tunnel from dropping late datagrams itself.
  static size_t CountDatagrams(TlsTunnel& tunnel) {
    size_t count = 0;
    while (tunnel.ReceiveRecord({}, [&](ByteView) { ++count; })) continue;
    return count;
  }

  // Repeats a server's packet and a Hello until the reply arrives. Sets `client_address_`.
  bool ExchangeHello(TlsTunnel& tunnel) {
    const auto exchange = [&] {
      tunnel.AdvanceHandshake(ReadClock());
      for (const PacketType type : {PacketType::kPeer, PacketType::kHello})
        tunnel.SendDatagram(ReadClock(), Bytes(100, MakeFirstByte(type)));
      for (const ReceivedDatagram& datagram : mixer_->ReceiveBatch(buffer_)) {
        EXPECT_EQ(PeekPacketType(datagram.data), PacketType::kHello);
        client_address_ = datagram.source;
        SendToClient(client_address_, Bytes(50, MakeFirstByte(PacketType::kHelloReply)));
      }
      return CountDatagrams(tunnel) > 0 || !tunnel.GetHandle();
    };
    return WaitUntil(exchange, 10s) && tunnel.GetHandle();
  }

  std::optional<UdpSocket> mixer_;
  ReceiveBuffer buffer_;
  std::unique_ptr<TlsGateway> gateway_;
  std::list<TlsTunnel> tunnels_;
  Address client_address_;
};

TEST_F(TlsGatewayTest, RefusesConnectionsBeyondEitherLimitAndKeepsTheOthers) {
  for (const TlsGatewayLimits limits :
       {TlsGatewayLimits{.max_connections = 2}, TlsGatewayLimits{.max_connections_per_host = 2}}) {
    gateway_.reset();
    StartGateway(limits);
    TlsTunnel& first = OpenTunnel();
    EXPECT_TRUE(ExchangeHello(first));
    EXPECT_TRUE(ExchangeHello(OpenTunnel()));
    EXPECT_FALSE(ExchangeHello(OpenTunnel()));
    EXPECT_TRUE(ExchangeHello(first));
    EXPECT_EQ(gateway_->GetStatus().refused_connections, 1U);
  }
}

TEST_F(TlsGatewayTest, IdleConnectionsMakeWayForAClientAndExpire) {
  StartGateway({.max_connections = 4});
  for (int count = 0; count < 10; ++count) OpenTunnel();
  EXPECT_TRUE(ExchangeHello(OpenTunnel()));
  EXPECT_EQ(gateway_->GetStatus().connection_count, 4U);
  EXPECT_TRUE(WaitUntil([&] { return gateway_->GetStatus().connection_count == 0; }, 30s));
}

TEST_F(TlsGatewayTest, DropsDatagramsInsteadOfQueueingThemForAStalledClient) {
  StartGateway({});
  TlsTunnel& stalled = OpenTunnel();
  ASSERT_TRUE(ExchangeHello(stalled));
  for (int count = 0; count < 1000; ++count) {
    SendToClient(client_address_, Bytes(kMaxDatagramSize, MakeFirstByte(PacketType::kDownlink)));
    std::this_thread::sleep_for(200us);
  }
  EXPECT_TRUE(ExchangeHello(OpenTunnel()));
  size_t count = 0;
  WaitUntil([&] { return (count += CountDatagrams(stalled)) >= 1000; }, 1s);
  EXPECT_THAT(count, testing::AllOf(testing::Gt(0U), testing::Lt(300U)));
  EXPECT_TRUE(ExchangeHello(stalled));
}

TEST_F(TlsGatewayTest, WaitsWithoutSpinningWhileNoDescriptorIsFree) {
  StartGateway({});
  rlimit original{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &original), 0);
  const int free_descriptor = dup(STDERR_FILENO);
  close(free_descriptor);
  const rlimit lowered{static_cast<rlim_t>(free_descriptor) + 1, original.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &lowered), 0);
  const std::clock_t start = std::clock();
  {
    const StreamSocket socket(mixer_->GetLocalAddress(), kTunnelConfig.send_buffer_size);
    std::this_thread::sleep_for(500ms);
  }
  const std::clock_t cpu_time = std::clock() - start;
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &original), 0);
  EXPECT_LT(cpu_time, CLOCKS_PER_SEC / 10);
  EXPECT_TRUE(ExchangeHello(OpenTunnel()));
}

// It can fail only on a host with another default.
TEST_F(TlsGatewayTest, BothEndsUseRenoCongestionControl) {
  StartGateway({});
  TlsTunnel& tunnel = OpenTunnel();
  ASSERT_TRUE(ExchangeHello(tunnel));
  int socket_count = 0;
  for (int descriptor = STDERR_FILENO + 1; descriptor < *tunnel.GetHandle() + 16; ++descriptor) {
    std::array<char, 16> name{};
    socklen_t size = name.size();
    if (getsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, name.data(), &size) != 0) continue;
    EXPECT_STREQ(name.data(), "reno");
    ++socket_count;
  }
  EXPECT_EQ(socket_count, 3);  // With the listener.
}

TEST_F(TlsGatewayTest, DeliversTheDatagramThatOpensATunnel) {
  StartGateway({});
  TlsTunnel& tunnel = OpenTunnel();
  tunnel.SendDatagram(ReadClock(), Bytes(100, MakeFirstByte(PacketType::kHello)));
  const auto has_arrived = [&] {
    tunnel.AdvanceHandshake(ReadClock());
    return !mixer_->ReceiveBatch(buffer_).empty();
  };
  EXPECT_TRUE(WaitUntil(has_arrived, 10s));
}

TEST_F(TlsGatewayTest, NamesAPortThatIsInUse) {
  StartGateway({});
  const Address address = mixer_->GetLocalAddress();
  EXPECT_THAT(TlsGateway().Start(address).error(), testing::HasSubstr(FormatAddress(address)));
}

}  // namespace
}  // namespace localemix
