#include "net/xdp_sender.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sched.h>

#include <fstream>

#include "tests/net/test_sockets.h"

namespace localemix {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

FileDescriptor OpenNamespace() {
  return FileDescriptor(open("/proc/thread-self/ns/net", O_RDONLY));
}

// The UDP datagrams that the IP stack of this namespace has sent.
int CountStackDatagrams() {
  std::ifstream file("/proc/thread-self/net/snmp");
  int count = -1;
  for (std::string line; std::getline(file, line);)
    std::sscanf(line.c_str(), "Udp: %*d %*d %*d %d", &count);
  return count;
}

// Two new network namespaces, joined by a veth pair. The receiver is behind a gateway address.
class XdpSenderTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!FileDescriptor(socket(AF_XDP, SOCK_RAW, 0)).IsValid() || unshare(CLONE_NEWNET) != 0)
      GTEST_SKIP() << "needs AF_XDP and the right to create network namespaces";
    const FileDescriptor sender_namespace = OpenNamespace();
    ASSERT_EQ(unshare(CLONE_NEWNET), 0);
    RunCommands("ip link add veth1 type veth peer name veth0 netns /proc/self/fd/" +
                std::to_string(sender_namespace.GetValue()) +
                " && ip address add 192.0.2.9/24 dev veth1 && ip address add 198.51.100.1/32 dev "
                "veth1 && ip link set veth1 up");
    receiver.emplace(BindAddress("198.51.100.1:0"));
    ASSERT_EQ(setns(sender_namespace.GetValue(), CLONE_NEWNET), 0);
    RunCommands(
        "ip address add 192.0.2.1/24 dev veth0 && ip address add 192.0.2.2/24 dev veth0 && ip link "
        "set dev veth0 up && ip link set lo up && ip route add default via 192.0.2.9");
    // Resolves the gateway.
    SendText(BindAddress("192.0.2.1:0"), receiver->GetLocalAddress(), "a");
    ASSERT_THAT(ReceiveTexts(*receiver, 1), ElementsAre("a"));
  }
  void TearDown() override { setns(original_namespace.GetValue(), CLONE_NEWNET); }

  static void RunCommands(const std::string& commands) {
    ASSERT_EQ(std::system(commands.c_str()), 0);
  }
  static UdpSocket BindAddress(std::string_view text) {
    return UdpSocket::Bind(ParseAddress(text).value()).value();
  }

  FileDescriptor original_namespace = OpenNamespace();
  std::optional<UdpSocket> receiver;
};

TEST_F(XdpSenderTest, BypassesTheStackOnlyForRoutesThroughItsInterface) {
  UdpSocket socket = BindAddress("192.0.2.1:0");
  ASSERT_TRUE(socket.EnableXdp("veth0", 0));
  UdpSink sink(socket);
  for (int round = 0; round < 50; ++round) {
    std::vector<std::string> texts;
    for (char index = 0; index < 50; ++index) {
      sink.Send(receiver->GetLocalAddress(),
                ToByteView(texts.emplace_back(kMaxDatagramSize - index * round % 1200, index)));
      if (index == round) sink.Send(socket.GetLocalAddress(), ToByteView("local"));
    }
    for (const char* text : {"aa", "b"})
      sink.SendSegment(receiver->GetLocalAddress(), ToByteView(texts.emplace_back(text)));
    sink.Flush();
    ASSERT_EQ(ReceiveTexts(*receiver, texts.size()), texts);
    ASSERT_THAT(ReceiveTexts(socket, 1), ElementsAre("local"));
  }
  EXPECT_GE(CountStackDatagrams(), 100);
  EXPECT_LT(CountStackDatagrams(), 300);
}

TEST_F(XdpSenderTest, WildcardSocketRepliesFromTheAddressOfTheRequest) {
  for (const char* wildcard : {"0.0.0.0:7000", "[::]:7000"}) {
    UdpSocket socket = BindAddress(wildcard);
    // The kernel releases the previous sender's queue asynchronously.
    ASSERT_TRUE(WaitUntil([&] { return socket.EnableXdp("veth0", 0).has_value(); }, 10s));
    UdpSink sink(socket);
    const Address request_address = ParseAddress("192.0.2.2:7000").value();
    SendText(*receiver, request_address, "request");
    ReceiveBuffer buffer;
    std::span<const ReceivedDatagram> batch;
    ASSERT_TRUE(WaitUntil([&] { return !(batch = socket.ReceiveBatch(buffer)).empty(); }, 10s));
    const int initial_count = CountStackDatagrams();
    for (int index = 0; index < 3; ++index) sink.Send(batch[0].source, ToByteView("reply"));
    sink.Flush();
    EXPECT_EQ(CountStackDatagrams(), initial_count + 1);
    std::vector<Address> sources;
    WaitUntil(
        [&] {
          for (const ReceivedDatagram& reply : receiver->ReceiveBatch(buffer))
            sources.push_back(reply.source);
          return sources.size() >= 3;
        },
        10s);
    EXPECT_EQ(sources, std::vector(3, request_address));
  }
}

TEST_F(XdpSenderTest, FramesThatMissTheirDeadlineNeverLeave) {
  const UdpSocket socket = BindAddress("192.0.2.1:0");
  XdpSender sender = XdpSender::Open("veth0", 0, socket.GetLocalAddress()).value();
  SocketAddress destination = ToSocketAddress(receiver->GetLocalAddress());
  const auto send_copies = [&](std::string text, size_t count, TimePoint deadline) {
    iovec payload{text.data(), text.size()};
    std::vector<mmsghdr> messages(count, {{&destination, sizeof(destination), &payload, 1}});
    return sender.SendMessagesBefore(socket.GetDescriptor(), messages, deadline);
  };
  while (send_copies("first", 1, kDistantFuture) == 0) continue;
  const int initial_count = CountStackDatagrams();
  for (int round = 0; round < 100; ++round) {
    EXPECT_EQ(send_copies("late", 20, ReadClock()), 0);
    while (send_copies("timely", 1, kDistantFuture) == 0) continue;
  }
  std::vector<std::string> expected(101, "timely");
  expected[0] = "first";
  EXPECT_EQ(ReceiveTexts(*receiver, expected.size()), expected);
  EXPECT_LT(CountStackDatagrams(), initial_count + 20);
}

TEST_F(XdpSenderTest, NamesAMissingInterfaceOrQueue) {
  EXPECT_THAT(XdpSender::Open("missing", 0, {}).error(), HasSubstr("cannot find the interface"));
  EXPECT_THAT(XdpSender::Open("veth0", 9999, {}).error(), HasSubstr("queue 9999"));
}

}  // namespace
}  // namespace localemix
