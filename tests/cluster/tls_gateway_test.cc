// Connects the client library's tunnel to a gateway whose mixer is a plain socket.

#include "server/gateway/tls_gateway.h"

#include <gmock/gmock.h>
#include <netinet/tcp.h>
#include <sys/resource.h>

#include <list>

#include "net/clock.h"
#include "net/socket_address.h"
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

  // Opens a TCP connection from the loopback address with `host_index`. Tunnels have index 0.
  FileDescriptor ConnectFromHost(uint32_t host_index) {
    FileDescriptor stream(socket(AF_INET, SOCK_STREAM, 0));
    const SocketAddress local = ToSocketAddress(MakeIpv4Address(kLoopbackIp + host_index, 0));
    const SocketAddress remote = ToSocketAddress(mixer_->GetLocalAddress());
    EXPECT_EQ(bind(stream.GetValue(), &local.generic, sizeof(local)), 0);
    EXPECT_EQ(connect(stream.GetValue(), &remote.generic, sizeof(remote)), 0);
    return stream;
  }

  static bool IsClosed(const FileDescriptor& stream) {
    char byte = 0;
    return recv(stream.GetValue(), &byte, 1, MSG_DONTWAIT) == 0;
  }

  bool WaitForAcceptCount(uint64_t count) const {
    const auto is_reached = [&] {
      const TlsGatewayStatus status = gateway_->GetStatus();
      return status.connection_count + status.refused_connections >= count;
    };
    return WaitUntil(is_reached, 10s);
  }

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

TEST_F(TlsGatewayTest, HandshakeSurvivesManyOthersBelowTheConnectionLimit) {
  StartGateway({});
  TlsTunnel& tunnel = OpenTunnel();
  std::vector<FileDescriptor> streams;
  for (uint32_t index = 1; index <= 600; ++index) streams.push_back(ConnectFromHost(index));
  ASSERT_TRUE(WaitForAcceptCount(601));
  EXPECT_TRUE(ExchangeHello(tunnel));
}

TEST_F(TlsGatewayTest, OneHostDoesNotCloseAnothersHandshake) {
  StartGateway({.max_connections = 4});
  TlsTunnel& tunnel = OpenTunnel();
  std::array<FileDescriptor, 10> streams;
  for (FileDescriptor& stream : streams) stream = ConnectFromHost(1);
  ASSERT_TRUE(WaitForAcceptCount(11));
  EXPECT_TRUE(ExchangeHello(tunnel));
}

TEST_F(TlsGatewayTest, OldProbeConnectionMakesWayForAClientOfTheSameHost) {
  StartGateway({.max_connections = 1});
  TlsTunnel& probe_tunnel = OpenTunnel();
  ASSERT_TRUE(ExchangeHello(probe_tunnel));
  for (const TimePoint end = ReadClock() + kTunnelConfig.idle_timeout; ReadClock() < end;) {
    SleepUntil(ReadClock() + 500ms);
    ASSERT_TRUE(ExchangeHello(probe_tunnel));
  }
  EXPECT_TRUE(ExchangeHello(OpenTunnel()));
}

// A mixer answers the Hello of an expired or banned token, but sends it no downlink.
TEST_F(TlsGatewayTest, OnlyAttachedConnectionsKeepAnotherHostOut) {
  for (const bool is_attached : {false, true}) {
    gateway_.reset();
    StartGateway({.max_connections = 2});
    for (int count = 0; count < 2; ++count) {
      TlsTunnel& tunnel = OpenTunnel();
      ASSERT_TRUE(ExchangeHello(tunnel));
      if (!is_attached) continue;
      SendToClient(client_address_, Bytes(50, MakeFirstByte(PacketType::kDownlink)));
      std::optional<PacketType> type;
      const auto has_downlink = [&] {
        tunnel.ReceiveRecord({}, [&](ByteView datagram) { type = PeekPacketType(datagram); });
        return type == PacketType::kDownlink;
      };
      ASSERT_TRUE(WaitUntil(has_downlink, 10s));
    }
    const FileDescriptor stream = ConnectFromHost(1);
    ASSERT_TRUE(WaitForAcceptCount(3));
    EXPECT_EQ(WaitUntil([&] { return IsClosed(stream); }, is_attached ? 3s : 200ms), is_attached);
  }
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

TEST_F(TlsGatewayTest, BothEndsUseBbrAndRestartItBeforeItsProbe) {
  const FileDescriptor probe(socket(AF_INET, SOCK_STREAM, 0));
  if (setsockopt(probe.GetValue(), IPPROTO_TCP, TCP_CONGESTION, "bbr", 3) != 0)
    GTEST_SKIP() << "net.ipv4.tcp_allowed_congestion_control lacks bbr";
  StartGateway({});
  TlsTunnel& tunnel = OpenTunnel();
  // Only a restart selects BBR again.
  int replaced_count = 0;
  const auto replace_bbr = [&] {
    EXPECT_TRUE(ExchangeHello(tunnel));
    for (int descriptor = 0; descriptor < *tunnel.GetHandle() + 16; ++descriptor) {
      SocketAddress peer{};
      socklen_t peer_size = sizeof(peer);
      std::array<char, 16> name{};
      socklen_t size = name.size();
      if (getpeername(descriptor, &peer.generic, &peer_size) == 0 &&
          getsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, name.data(), &size) == 0 &&
          std::string_view(name.data()) == "bbr" &&
          setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, "reno", 4) == 0)
        ++replaced_count;
    }
    return replaced_count;
  };
  ASSERT_EQ(replace_bbr(), 2);
  EXPECT_TRUE(WaitUntil([&] { return replace_bbr() >= 4; }, 9s));
}

TEST_F(TlsGatewayTest, SendBufferHoldsTheUnacknowledgedUplinksOfALongLink) {
  constexpr int kSegmentCost = 1050;  // The bytes that Linux charges for one with a voice frame.
  constexpr int kUplinksPerSecond = 100;
  StartGateway({});
  int buffer_size = 0;
  socklen_t size = sizeof(buffer_size);
  ASSERT_EQ(getsockopt(*OpenTunnel().GetHandle(), SOL_SOCKET, SO_SNDBUF, &buffer_size, &size), 0);
  EXPECT_GE(buffer_size / kSegmentCost, 1.5 * kUplinksPerSecond);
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
