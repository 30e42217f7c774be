#include <gmock/gmock.h>

#include "tests/net/test_sockets.h"

namespace localemix {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

ReceivedDatagram ReceiveOne(UdpSocket& socket, ReceiveBuffer& buffer) {
  std::span<const ReceivedDatagram> batch;
  LOCALEMIX_CHECK(WaitUntil([&] { return !(batch = socket.ReceiveBatch(buffer)).empty(); }, 10s));
  return batch.front();
}

TEST(UdpSocketTest, ReportsTheArrivalTimeRatherThanTheReadTime) {
  UdpSocket socket = BindLoopback();
  ReceiveBuffer buffer;
  // The kernel enables timestamps asynchronously, and reports the read time until then.
  const auto is_stamped_at_arrival = [&] {
    const TimePoint send_time = ReadClock();
    SendText(socket, socket.GetLocalAddress(), "a");
    const TimePoint read_time = ReadClock() + 50ms;
    SleepUntil(read_time);
    const TimePoint arrival = ReceiveOne(socket, buffer).arrival;
    EXPECT_GT(arrival, send_time - 1ms);
    return arrival < read_time - 40ms;
  };
  EXPECT_TRUE(WaitUntil(is_stamped_at_arrival, 10s));
}

TEST(UdpSocketTest, UsesTheReadTimeAfterAWallClockStep) {
  const UnixTime origin{1000h};
  const TimePoint now{10s};
  EXPECT_EQ(ToArrivalTime(origin + 9s, origin, origin, now), TimePoint{9s});
  for (const Duration step : {1ms, -1ms, 3'600'000ms, -3'600'000ms}) {
    EXPECT_EQ(ToArrivalTime(origin + 9s, origin, origin + step, now), now);
    EXPECT_EQ(ToArrivalTime(origin + step + 9s, origin, origin + step, now), now);
  }
}

TEST(UdpSocketTest, EmptiesAnOversizedDatagram) {
  UdpSocket socket = BindLoopback();
  const SocketAddress destination = ToSocketAddress(socket.GetLocalAddress());
  const std::string payload(kMaxDatagramSize + 1, 'x');
  for (const size_t size : {kMaxDatagramSize + 1, kMaxDatagramSize}) {
    sendto(socket.GetDescriptor(), payload.data(), size, 0, &destination.generic,
           sizeof(destination));
  }
  EXPECT_THAT(ReceiveTexts(socket, 2), ElementsAre("", payload.substr(1)));
}

TEST(UdpSocketTest, AnswersBothFamiliesOnTheIpv6Wildcard) {
  const Address ipv6_loopback = ParseAddress("[::1]:0").value();
  if (!CanBind(ipv6_loopback, SOCK_DGRAM)) GTEST_SKIP() << "this machine has no IPv6 loopback";
  UdpSocket server = UdpSocket::Bind(Address{}).value();
  ReceiveBuffer buffer;
  for (const Address& loopback : {ipv6_loopback, MakeIpv4Address(kLoopbackIp, 0)}) {
    UdpSocket client = UdpSocket::Bind(loopback).value();
    SendText(client, {loopback.ip, server.GetLocalAddress().port}, "request");
    ASSERT_EQ(ReceiveOne(server, buffer).source, client.GetLocalAddress());
    SendText(server, client.GetLocalAddress(), "response");
    EXPECT_THAT(ReceiveTexts(client, 1), ElementsAre("response"));
  }
}

TEST(UdpSocketTest, NamesAnAddressThatIsInUse) {
  const UdpSocket socket = BindLoopback();
  EXPECT_THAT(UdpSocket::Bind(socket.GetLocalAddress()).error(),
              HasSubstr(FormatAddress(socket.GetLocalAddress()) + ": Address already in use"));
}

TEST(UdpSinkTest, KeepsTheOrderAcrossBatches) {
  UdpSocket socket = BindLoopback();
  UdpSink sink(socket);
  std::vector<std::string> expected;
  for (size_t index = 0; index < kDatagramBatchSize + 10; ++index) {
    expected.emplace_back(kMaxDatagramSize, static_cast<char>(index));
    sink.Send(socket.GetLocalAddress(), ToByteView(expected.back()));
  }
  sink.Flush();
  EXPECT_EQ(ReceiveTexts(socket, expected.size()), expected);
}

TEST(UdpSinkTest, DropsOnlyExpiredAndRefusedDatagrams) {
  UdpSocket socket = BindLoopback();
  UdpSink sink(socket);
  sink.SendBefore(socket.GetLocalAddress(), ToByteView("first"), ReadClock() + 1h);
  const TimePoint deadline = ReadClock();
  sink.SendBefore(socket.GetLocalAddress(), ToByteView("expired"), deadline);
  sink.Send(MakeIpv4Address(kLoopbackIp, 0), ToByteView("invalid port"));
  sink.Send(socket.GetLocalAddress(), ToByteView("last"));
  sink.Flush();
  EXPECT_THAT(ReceiveTexts(socket, 2), ElementsAre("first", "last"));
  EXPECT_EQ(sink.GetCounters().sent_datagrams, 2);
  EXPECT_EQ(sink.GetCounters().expired_datagrams, 1);
  EXPECT_EQ(sink.GetCounters().failed_datagrams, 1);
  EXPECT_EQ(sink.TakeMissedDeadline(), deadline);
  EXPECT_EQ(sink.TakeMissedDeadline(), std::nullopt);
}

TEST(UdpSinkTest, ReportsTheDeadlineOfARefusedDatagram) {
  UdpSocket socket = BindLoopback();
  UdpSink sink(socket);
  const TimePoint deadline = ReadClock() + 1h;
  sink.SendBefore(MakeIpv4Address(kLoopbackIp, 0), ToByteView("invalid port"), deadline);
  sink.Flush();
  EXPECT_EQ(sink.GetCounters().failed_datagrams, 1);
  EXPECT_EQ(sink.TakeMissedDeadline(), deadline);
}

TEST(ResolveAddressTest, AcceptsNamesAndBothFamilies) {
  EXPECT_THAT(FormatAddress(ResolveAddress("localhost:7").value()),
              testing::AnyOf("127.0.0.1:7", "[::1]:7"));
  EXPECT_EQ(ResolveAddress("127.0.0.1:7"), MakeIpv4Address(kLoopbackIp, 7));
  EXPECT_EQ(FormatHost(ResolveAddress("[::1]:7").value()), "::1");
  for (const char* text : {"localhost", "7", "localhost:65536", "::1:7"}) {
    EXPECT_THAT(ResolveAddress(text).error(), HasSubstr("expected HOST:PORT")) << text;
  }
}

TEST(ResolveAddressTest, RefusesAnOctetThatDiffersInOctal) {
  for (const char* text : {"10.0.2.010:7", "010.000.002.001:7", "10.0.2.008:7"}) {
    const Result<Address> address = ResolveAddress(text);
    EXPECT_THAT(address ? FormatAddress(*address) : address.error(), HasSubstr("leading zero"));
  }
  EXPECT_EQ(ResolveAddress("127.000.000.001:7"), MakeIpv4Address(kLoopbackIp, 7));
}

}  // namespace
}  // namespace localemix
