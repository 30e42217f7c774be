// Connects the client library's transport to a gateway whose mixer is a plain socket.

#include "sdk/client_transport.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <set>

#include "net/clock.h"
#include "net/udp_sink.h"
#include "protocol/packet.h"
#include "sdk/network_client.h"
#include "server/gateway/tls_gateway.h"
#include "server/process/child_process.h"

namespace localemix {
namespace {

// All other bytes are 0, or 0xFF in a probe.
Bytes MakeDatagram(PacketType type, bool is_probe = false) {
  Bytes datagram(64, is_probe ? 0xFF : 0);
  datagram[0] = MakeFirstByte(type);
  return datagram;
}

class ClientTransportTest : public testing::Test {
 protected:
  void SetUp() override {
    // The TCP port with the number of a free UDP port may be in use.
    for (int count = 0; count < 20 && !gateway_; ++count) {
      mixer_ = UdpSocket::Bind(MakeIpv4Address(kLoopbackIp, 0)).value();
      gateway_ = std::make_unique<TlsGateway>();
      if (!gateway_->Start(mixer_->GetLocalAddress(), {})) gateway_.reset();
    }
    ASSERT_NE(gateway_, nullptr);
  }

  void SendToClient(const Address& address, const Bytes& datagram) {
    UdpSink sink(*mixer_);
    sink.Send(address, datagram);
    sink.Flush();
  }

  // Returns whether a reply has arrived. The first source, the client's UDP socket, gets none.
  bool ExchangeDatagrams() {
    transport_.Send(mixer_->GetLocalAddress(), MakeDatagram(PacketType::kHello));
    for (const ReceivedDatagram& datagram : mixer_->ReceiveBatch(buffer_)) {
      udp_address_ = udp_address_.value_or(datagram.source);
      if (datagram.source == udp_address_ || ignored_sources_.contains(datagram.source)) continue;
      answered_sources_.insert(datagram.source);
      SendToClient(datagram.source, MakeDatagram(PacketType::kHelloReply));
    }
    bool has_reply = false;
    transport_.ReceiveDatagrams([&](const Address& /*source*/, ByteView datagram) {
      if (datagram.back() != 0) {
        ++forged_count_;
        return;
      }
      transport_.ConfirmDelivery();
      has_reply = true;
    });
    return has_reply;
  }

  bool WaitForReply(Duration timeout) {
    return WaitUntil([&] { return ExchangeDatagrams(); }, timeout);
  }

  std::optional<UdpSocket> mixer_;
  std::unique_ptr<TlsGateway> gateway_;
  ReceiveBuffer buffer_;
  ClientTransport transport_;
  std::optional<Address> udp_address_;
  std::set<Address> answered_sources_;
  std::set<Address> ignored_sources_;
  int forged_count_ = 0;
};

TEST_F(ClientTransportTest, ForgedProbeReplyIsPassedOnAndDoesNotSelectUdp) {
  ASSERT_TRUE(WaitForReply(20s));
  SendToClient(*udp_address_, MakeDatagram(PacketType::kHelloReply, true));
  EXPECT_TRUE(WaitUntil([&] { return ExchangeDatagrams(), forged_count_ > 0; }, 5s));
  EXPECT_NE(transport_.GetTransport(), Transport::kUdp);
}

TEST_F(ClientTransportTest, SilentTunnelIsReplacedBeforeItsIdleTimeout) {
  ASSERT_TRUE(WaitForReply(20s));
  ignored_sources_ = std::exchange(answered_sources_, {});
  EXPECT_TRUE(WaitUntil([&] { return ExchangeDatagrams() && !answered_sources_.empty(); }, 4s));
}

TEST_F(ClientTransportTest, StrayDatagramDoesNotStopHostNameLookups) {
  const int descriptor = dup(STDERR_FILENO);  // The next socket gets the same number.
  close(descriptor);
  auto transport = std::make_unique<ClientTransport>();
  sockaddr_in6 local{};  // The port has the same offset in both families.
  socklen_t size = sizeof(local);
  ASSERT_EQ(getsockname(descriptor, reinterpret_cast<sockaddr*>(&local), &size), 0);
  ASSERT_NE(local.sin6_port, 0);
  SendToClient(MakeIpv4Address(kLoopbackIp, ntohs(local.sin6_port)), Bytes(1));

  VoiceSessionConfig config{.coordinates = CoordinateSystem::Create({}).value()};
  config.client.token = {.signed_state = SignPlayerState({}, {}), .bootstrap_hosts = {{"name", 1}}};
  const auto lookup_count = std::make_shared<std::atomic<int>>();
  const NetworkClient client(config, std::move(transport), [lookup_count](const HostName&) {
    ++*lookup_count;
    return std::vector<Address>();
  });
  EXPECT_TRUE(WaitUntil([&] { return *lookup_count > 1; }, 15s));
}

}  // namespace
}  // namespace localemix
