#include "net/socket_group.h"

#include <gmock/gmock.h>

#include "base/serialization.h"
#include "net/clock.h"
#include "net/datagram_reader.h"
#include "net/thread_pool.h"
#include "net/udp_sink.h"

namespace localemix {
namespace {

const Address kAnyPort = ParseAddress("127.0.0.1:0").value();

// Counts the datagrams by the index in their payload, which only the first step reads.
class CountingNode : public TwoStepNode {
 public:
  explicit CountingNode(size_t datagram_count) : counts(datagram_count) {}

  void PrepareDatagram(ReceivedDatagram& datagram) const override {
    EXPECT_TRUE(Deserialize(datagram.data, datagram.key_owner.emplace()));
  }
  void ReceivePreparedDatagrams(std::span<const ReceivedDatagram> datagrams) override {
    TimePoint previous_arrival = kDistantPast;
    for (const ReceivedDatagram& datagram : datagrams) {
      EXPECT_LE(std::exchange(previous_arrival, datagram.arrival), datagram.arrival);
      ++counts.at(datagram.key_owner.value());
    }
  }
  TimePoint Poll(TimePoint /*now*/) override { return kDistantFuture; }

  std::vector<int> counts;
};

TEST(SocketGroupTest, RefusesTheAddressOfAnotherGroup) {
  const auto sockets = BindSocketGroup(kAnyPort, 3).value();
  EXPECT_THAT(BindSocketGroup(sockets[0].GetLocalAddress(), 3).error(),
              testing::HasSubstr("already in use"));
}

TEST(SocketGroupTest, SpreadsTheDatagramsOfOneSender) {
  auto sockets = BindSocketGroup(kAnyPort, 3).value();
  UdpSink sink(sockets[0]);
  for (int count = 0; count < 100; ++count) sink.Send(sockets[0].GetLocalAddress(), Bytes(1));
  sink.Flush();
  ReceiveBuffer buffer;
  for (UdpSocket& socket : sockets)
    EXPECT_TRUE(WaitUntil([&] { return !socket.ReceiveBatch(buffer).empty(); }, 10s));
}

TEST(DatagramReaderTest, PreparesAndPassesOnEachDatagramOnce) {
  constexpr size_t kDatagramCount = 6 * kDatagramBatchSize;
  auto sockets = BindSocketGroup(kAnyPort, 4).value();
  UdpSink sink(sockets[0]);
  for (uint64_t index = 0; index < kDatagramCount; ++index)
    sink.Send(sockets[0].GetLocalAddress(), Serialize(index));
  sink.Flush();

  ThreadPool workers(3);
  DatagramReader reader(sockets, workers);
  CountingNode node(kDatagramCount);
  size_t count = 0;
  WaitUntil([&] { return (count += reader.ReadDatagrams(node, ReadClock())) == kDatagramCount; },
            10s);
  EXPECT_THAT(node.counts, testing::Each(1));
}

}  // namespace
}  // namespace localemix
