#include <gmock/gmock.h>
#include <netinet/udp.h>

#include "base/random.h"
#include "tests/net/test_sockets.h"

namespace localemix {
namespace {

using testing::ElementsAre;

void SetOption(const UdpSocket& socket, int level, int option, int value = 1) {
  ASSERT_EQ(setsockopt(socket.GetDescriptor(), level, option, &value, sizeof(value)), 0);
}

struct SegmentationTest : testing::Test {
  void SendSegments(const std::vector<std::string>& texts) {
    for (const std::string& text : texts)
      sink.SendSegment(receivers[0].GetLocalAddress(), ToByteView(text));
    sink.Flush();
  }

  UdpSocket sender = BindLoopback();
  UdpSink sink{sender};
  std::array<UdpSocket, 2> receivers{BindLoopback(), BindLoopback()};
};

TEST_F(SegmentationTest, JoinsEqualSizesAndOneShorterSegment) {
  // The receiver then gets each message whole.
  SetOption(receivers[0], SOL_UDP, UDP_GRO);
  SendSegments({"aa", "bb", "c", "d", "ee", "f"});
  EXPECT_THAT(ReceiveTexts(receivers[0], 3), ElementsAre("aabbc", "d", "eef"));
  EXPECT_EQ(sink.GetCounters().sent_datagrams, 6);
}

TEST_F(SegmentationTest, SplitsARunThatExceedsOneIpPacket) {
  const std::vector<std::string> texts(kDatagramBatchSize + 2, std::string(kMaxDatagramSize, 'a'));
  SendSegments(texts);
  EXPECT_EQ(ReceiveTexts(receivers[0], texts.size()), texts);
}

TEST_F(SegmentationTest, LosesNothingIfTheKernelRefusesSegmentation) {
  SetOption(sender, SOL_SOCKET, SO_NO_CHECK);
  SetOption(receivers[0], SOL_UDP, UDP_GRO);
  SendSegments({"a", "bb", "cc", "d"});
  EXPECT_THAT(ReceiveTexts(receivers[0], 4), ElementsAre("a", "bb", "cc", "d"));
  EXPECT_EQ(sink.GetCounters().failed_datagrams, 0);
}

TEST_F(SegmentationTest, RefusalAffectsOnlyItsDestination) {
  SetOption(sender, SOL_SOCKET, SO_NO_CHECK);
  for (int count = 0; count < 2; ++count)
    sink.SendSegment(receivers[1].GetLocalAddress(), ToByteView("aa"));
  sink.Flush();
  SetOption(sender, SOL_SOCKET, SO_NO_CHECK, 0);
  SetOption(receivers[0], SOL_UDP, UDP_GRO);
  SendSegments({"bb", "c"});
  EXPECT_THAT(ReceiveTexts(receivers[0], 1), ElementsAre("bbc"));
}

TEST_F(SegmentationTest, KeepsBoundariesOrderAndDeadlinesInAnyMixture) {
  Random random(1);
  for (int round = 0; round < 50; ++round) {
    std::array<std::vector<std::string>, 2> expected;
    for (char index = 0; index < 100; ++index) {
      const size_t receiver_index = random() % 5 == 0 ? 1 : 0;
      const Address destination = receivers[receiver_index].GetLocalAddress();
      const std::string text(random() % 4, index);
      if (random() % 8 == 0) sink.SendBefore(destination, ToByteView("expired"), ReadClock());
      if (random() % 8 == 0) {
        sink.Send(destination, ToByteView(text));
      } else {
        sink.SendSegment(destination, ToByteView(text));
      }
      expected[receiver_index].push_back(text);
    }
    sink.Flush();
    for (const size_t index : {0, 1})
      ASSERT_EQ(ReceiveTexts(receivers[index], expected[index].size()), expected[index]);
  }
}

}  // namespace
}  // namespace localemix
