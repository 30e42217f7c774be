#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <vector>

#include "net/udp_socket.h"

namespace localemix {

// Drives a Node from a socket and the clock. Timers are exact. A datagram wakes an idle loop at
// once; while datagrams arrive faster than kCoalescingInterval, they are read at that interval.
class EventLoop {
 public:
  // Half of a mixer's slot, so that every other read shares a wake-up with the mixing.
  static constexpr Duration kCoalescingInterval = 1250us;
  // The first multiple of kCoalescingInterval after `time`, which is not negative.
  static constexpr Duration GetNextReadTime(Duration time) {
    return (time / kCoalescingInterval + 1) * kCoalescingInterval;
  }
  static constexpr Duration kUtilizationInterval = 100ms;

  // `utilization` is the share of the last interval in which the loop was not waiting.
  using UtilizationHandler = std::function<void(TimePoint now, double utilization)>;

  // Flushes `sinks` after each Node::Poll. The socket and the sinks outlive the loop.
  EventLoop(UdpSocket& socket, std::vector<DatagramSink*> sinks);

  // Call before Run. The loop calls `handler` every kUtilizationInterval.
  void SetUtilizationHandler(UtilizationHandler handler);
  // Returns after Stop.
  void Run(Node& node);
  // Call on the loop's thread.
  uint64_t GetIterationCount() const { return iteration_count_; }

  // Both are thread-safe. The loop runs `task` on its thread, followed by a Node::Poll.
  void PostTask(std::function<void()> task);
  void Stop();

 private:
  size_t ReceiveDatagrams(Node& node, TimePoint start);
  void RunTasks();
  void ReportUtilization(TimePoint now);
  void WaitForEvent(Duration timeout);

  UdpSocket& socket_;
  std::vector<DatagramSink*> sinks_;
  ReceiveBuffer buffer_;
  bool is_stopped_ = false;
  uint64_t iteration_count_ = 0;

  UtilizationHandler utilization_handler_;
  TimePoint interval_start_{};
  Duration busy_time_{};

  FileDescriptor task_event_;
  std::atomic<bool> has_tasks_ = false;
  std::mutex task_mutex_;
  std::vector<std::function<void()>> tasks_;
};

}  // namespace localemix
