#include <gtest/gtest.h>
#include <poll.h>

#include "net/socket_group.h"
#include "net/udp_sink.h"

namespace localemix {
namespace {

std::optional<Address> ReceiveSource(std::span<UdpSocket> sockets) {
  std::vector<pollfd> requests;
  for (const UdpSocket& socket : sockets) requests.push_back({socket.GetDescriptor(), POLLIN});
  poll(requests.data(), requests.size(), 10'000);
  ReceiveBuffer buffer;
  for (UdpSocket& socket : sockets) {
    const auto datagrams = socket.ReceiveBatch(buffer);
    if (!datagrams.empty()) return datagrams[0].source;
  }
  return std::nullopt;
}

TEST(ReplyAddressTest, AnySocketOfAWildcardGroupRepliesFromTheAddressThatTheClientUsed) {
  for (const Address& wildcard : {Address{}, MakeIpv4Address(0, 0)}) {
    std::vector<UdpSocket> group =
        BindSocketGroup(wildcard, 3, {.first_byte = 1, .index_offset = 1}).value();
    UdpSocket client = UdpSocket::Bind(MakeIpv4Address(kLoopbackIp, 0)).value();
    for (uint32_t offset = 0; offset < 8; ++offset) {
      const Address server = MakeIpv4Address(kLoopbackIp + offset, group[0].GetLocalAddress().port);
      UdpSink client_sink(client);
      client_sink.Send(server, Bytes{1, static_cast<uint8_t>(offset / 3)});
      client_sink.Flush();
      UdpSink server_sink(group[offset % group.size()]);
      server_sink.Send(ReceiveSource(group).value(), Bytes{2});
      server_sink.Flush();
      EXPECT_EQ(FormatAddress(ReceiveSource({&client, 1}).value()), FormatAddress(server));
    }
  }
}

}  // namespace
}  // namespace localemix
