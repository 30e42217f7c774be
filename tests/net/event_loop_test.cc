#include "net/event_loop.h"

#include <gmock/gmock.h>

#include <thread>

#include "tests/net/test_sockets.h"

namespace localemix {
namespace {

class EventLoopTest : public testing::Test, public Node {
 protected:
  void ReceiveDatagram(TimePoint arrival, const Address& source, ByteView datagram) override {
    last_arrival = arrival;
    sink.Send(source, datagram);
  }

  TimePoint Poll(TimePoint now) override {
    EXPECT_GE(now, last_arrival);
    return poll(now);
  }

  // Runs the loop while a datagram arrives every 100 us.
  void RunUnderLoad(TimePoint start) {
    const std::jthread thread([&] { loop.Run(*this); });
    for (int index = 0; index < 2000; ++index) {
      SleepUntil(start + index * 100us);
      SendText(client, socket.GetLocalAddress(), "a");
    }
    loop.Stop();
  }

  UdpSocket socket = BindLoopback();
  UdpSocket client = BindLoopback();
  UdpSink sink{socket};
  EventLoop loop{socket, sink};
  TimePoint last_arrival = kDistantPast;
  std::function<TimePoint(TimePoint)> poll = [](TimePoint /*now*/) { return kDistantFuture; };
};

TEST_F(EventLoopTest, DeliversDatagramsAndFlushesTheResponses) {
  const std::jthread thread([&] { loop.Run(*this); });
  SendText(client, socket.GetLocalAddress(), "echo");
  EXPECT_THAT(ReceiveTexts(client, 1), testing::ElementsAre("echo"));
  loop.Stop();
}

TEST_F(EventLoopTest, SleepsUntilTheTimer) {
  const TimePoint due_time = ReadClock() + 100ms;
  poll = [&](TimePoint now) {
    if (now >= due_time) loop.Stop();
    return due_time;
  };
  loop.Run(*this);
  EXPECT_LE(loop.GetIterationCount(), 4);
}

TEST_F(EventLoopTest, CoalescesFrequentDatagrams) {
  const TimePoint start = ReadClock();
  RunUnderLoad(start);
  // Without coalescing there would be ten iterations in each interval.
  EXPECT_LE(loop.GetIterationCount(), 3 * ((ReadClock() - start) / EventLoop::kCoalescingInterval));
}

TEST_F(EventLoopTest, CoalescesDatagramsAtTheReadInterval) {
  constexpr Duration kReadInterval = 8 * EventLoop::kCoalescingInterval;
  loop.SetReadInterval(kReadInterval);
  const TimePoint start = ReadClock();
  RunUnderLoad(start);
  EXPECT_LE(loop.GetIterationCount(), 5 * ((ReadClock() - start) / kReadInterval));
}

TEST_F(EventLoopTest, PollsAlthoughTheSocketNeverEmpties) {
  // The node echoes these to itself.
  for (size_t index = 0; index < 2 * kDatagramBatchSize; ++index) {
    SendText(socket, socket.GetLocalAddress(), "a");
  }
  int poll_count = 0;
  poll = [&](TimePoint /*now*/) {
    if (++poll_count == 10) loop.Stop();
    return kDistantFuture;
  };
  loop.Run(*this);
  EXPECT_GE(sink.GetCounters().sent_datagrams, 2 * kDatagramBatchSize);
}

TEST_F(EventLoopTest, MeasuresMoreUtilizationWhileTheNodeIsBusy) {
  std::vector<double> idle_samples;
  TimePoint interval_start = ReadClock();
  Duration busy_time{};
  bool is_busy_interval = true;
  loop.SetUtilizationHandler([&](TimePoint now, double utilization) {
    const Duration interval = now - std::exchange(interval_start, now);
    EXPECT_GE(utilization, ToMilliseconds(busy_time) / ToMilliseconds(interval));
    EXPECT_LE(utilization, 1);
    if (!is_busy_interval) idle_samples.push_back(utilization);
    is_busy_interval = std::exchange(busy_time, {}) == 0us;
    if (idle_samples.size() == 3) loop.Stop();
  });
  poll = [&](TimePoint now) {
    if (is_busy_interval) {
      SleepUntil(now + EventLoop::kUtilizationInterval);
      busy_time += ReadClock() - now;
    }
    return kDistantFuture;
  };
  loop.Run(*this);
  // A host stall within an iteration counts as busy time, so it can raise a single sample.
  EXPECT_THAT(idle_samples, testing::Contains(testing::Lt(0.1)));
}

}  // namespace
}  // namespace localemix
