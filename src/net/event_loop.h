#pragma once

#include <poll.h>

#include <atomic>
#include <functional>
#include <mutex>
#include <vector>

#include "net/datagram_reader.h"
#include "net/thread_pool.h"

namespace localemix {

// Drives a Node from its sockets and the clock. Timers are exact. A datagram wakes an idle loop at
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

  // `utilization` is the busy share of the last interval: that of the node's own thread, without
  // the jobs that others could have run, or the mean of all workers if that is higher.
  using UtilizationHandler = std::function<void(TimePoint now, double utilization)>;

  // Flushes `sink` after each Node::Poll. The sockets and the sink outlive the loop.
  EventLoop(std::span<UdpSocket> sockets, DatagramSink& sink, size_t worker_count = 1);

  // The loop's thread is worker 0.
  WorkerPool& GetWorkers() { return workers_; }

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
  void RunTasks();
  void ReportUtilization(TimePoint now);
  void WaitForEvent(Duration timeout);

  DatagramSink& sink_;
  ThreadPool workers_;
  DatagramReader reader_;
  bool is_stopped_ = false;
  uint64_t iteration_count_ = 0;

  UtilizationHandler utilization_handler_;
  TimePoint interval_start_{};
  // The first two are this thread's since `interval_start_`, and the last is the other workers'
  // until then.
  Duration node_time_{};
  Duration job_time_{};
  Duration previous_worker_time_{};

  FileDescriptor task_event_;
  std::vector<pollfd> descriptors_;  // Of `task_event_` and the sockets.
  std::atomic<bool> has_tasks_ = false;
  std::mutex task_mutex_;
  std::vector<std::function<void()>> tasks_;
};

}  // namespace localemix
