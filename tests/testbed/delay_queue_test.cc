#include "testbed/delay_queue.h"

#include <gtest/gtest.h>

#include <map>

#include "base/random.h"

namespace localemix {
namespace {

TEST(DelayQueueTest, MatchesAnOrderedMapUnderRandomOperations) {
  Random random(1);
  DelayQueue queue;
  std::multimap<Duration, Bytes> expected;
  for (int step = 0; step < 20000; ++step) {
    if (expected.empty() || random() % 2 == 0) {
      // Includes negative times, equal times and times before the head of the queue.
      const Duration time = (step / 50 - 200 + static_cast<int>(random() % 40)) * 250us;
      const Bytes data = Serialize(random());
      queue.Push({time, EndpointId{1}, EndpointId{2}, data});
      expected.emplace(time, data);
    } else {
      const LinkDatagram datagram = queue.Pop();
      ASSERT_EQ(datagram.time, expected.begin()->first);
      ASSERT_EQ(Bytes(datagram.data.begin(), datagram.data.end()), expected.begin()->second);
      expected.erase(expected.begin());
    }
    ASSERT_EQ(queue.GetNextTime(), expected.empty() ? kNever : expected.begin()->first);
  }
}

TEST(LinkDatagramTest, TruncatedBatchYieldsItsCompleteElements) {
  Bytes batch;
  for (const Duration time : {-1ms, 2ms}) {
    AppendToBatch({time, EndpointId{1}, EndpointId{2}, Bytes(kMaxDatagramSize)}, batch);
  }
  batch.pop_back();
  std::vector<Duration> times;
  VisitBatch(batch, [&](const LinkDatagram& datagram) { times.push_back(datagram.time); });
  EXPECT_EQ(times, std::vector<Duration>{-1ms});
}

TEST(LinkDatagramTest, OnlyVirtualAddressesHaveEndpoints) {
  EXPECT_EQ(FromVirtualAddress(ToVirtualAddress(EndpointId{700}, 9000)), EndpointId{700});
  EXPECT_EQ(FromVirtualAddress(MakeIpv4Address(0x7F000001, 9000)), EndpointId{});
}

}  // namespace
}  // namespace localemix
