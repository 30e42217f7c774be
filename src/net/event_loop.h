#pragma once

#include <atomic>
#include <functional>

#include "base/mailbox.h"
#include "net/udp_socket.h"

namespace localemix {

// Drives a Node from its socket and the clock. Timers are exact. A datagram wakes an idle loop at
// once; while datagrams arrive faster than kCoalescingInterval, they are read at that interval.
class EventLoop {
 public:
  // Half of a mixer's slot, so that every other read shares a wake-up with the mixing.
  static constexpr Duration kCoalescingInterval = 1250us;
  // The first multiple of `interval` after `time`, which is not negative.
  static constexpr Duration GetNextReadTime(Duration time,
                                            Duration interval = kCoalescingInterval) {
    return (time / interval + 1) * interval;
  }
  static constexpr Duration kUtilizationInterval = 100ms;

  // Clients whose keepalives stop send more, so a long backlog must not delay Node::Poll.
  static constexpr Duration kMaxReadTime = 20ms;

  // `utilization` is the busy share of the last interval.
  using UtilizationHandler = std::function<void(TimePoint now, double utilization)>;

  // Flushes `sink` after each Node::Poll. The socket and the sink outlive the loop.
  EventLoop(UdpSocket& socket, DatagramSink& sink);

  // Call before Run. The loop calls `handler` every kUtilizationInterval.
  void SetUtilizationHandler(UtilizationHandler handler);
  // Returns after Stop.
  void Run(Node& node);
  // Call on the loop's thread.
  uint64_t GetIterationCount() const { return iteration_count_; }

  // These three are thread-safe. The loop runs `task` on its thread, followed by a Node::Poll.
  void PostTask(std::function<void()> task);
  void RequestPoll();
  void Stop();
  // Sets the time between coalesced reads, by default kCoalescingInterval. Thread-safe.
  void SetReadInterval(Duration interval) { read_interval_ = interval; }

 private:
  // Reads the backlog as of `now`, for at most kMaxReadTime. Returns the number of datagrams.
  size_t ReadDatagrams(Node& node, TimePoint now);
  void ReportUtilization(TimePoint now);
  void WaitForEvent(Duration timeout);

  UdpSocket& socket_;
  DatagramSink& sink_;
  std::unique_ptr<ReceiveBuffer> buffer_ = std::make_unique<ReceiveBuffer>();
  bool is_stopped_ = false;
  uint64_t iteration_count_ = 0;

  UtilizationHandler utilization_handler_;
  TimePoint interval_start_{};
  Duration busy_time_{};  // Since `interval_start_`.

  std::atomic<Duration> read_interval_ = kCoalescingInterval;
  FileDescriptor poll_event_;
  std::atomic<bool> is_poll_requested_ = false;
  std::atomic<bool> is_waiting_ = false;  // Only then does RequestPoll need a system call.
  Mailbox<std::function<void()>> tasks_;
};

}  // namespace localemix
