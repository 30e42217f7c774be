#pragma once

#include <deque>
#include <mutex>

#include "testbed/delay_queue.h"
#include "testbed/network_conditions.h"

namespace localemix {

// The queues of FaultAction::kLimitPackets. Each mixer has one, which the datagrams that it sends
// and receives share. All times are on one clock of the caller's choice. Thread-safe.
class PacketLimiter {
 public:
  explicit PacketLimiter(const RunPlan& plan);

  // False if the trace has no such fault.
  bool IsUsed() const { return !queues_.empty(); }
  // A limit refers to the mixer's rate before `now`. One that replaces another limit refers to the
  // same rate as that one.
  void SetLimits(Duration now, const NetworkConditions& conditions);
  // Returns the wait of a datagram that reaches the queue of `endpoint` at `time`, or kNever if the
  // queue is full. Only mixers have a queue.
  Duration EnqueueDatagram(EndpointId endpoint, Duration time) {
    const size_t index = ToInteger(endpoint) - 1;
    return index < queues_.size() ? EnqueueDatagram(queues_[index], time) : 0us;
  }
  // Sets `sent.queue_delay`. Manifests, which only a load test asks for, bypass the queue.
  void EnqueueSentDatagram(LinkDatagram& sent) {
    if (IsUsed() && !IsManifest(sent)) sent.queue_delay = EnqueueDatagram(sent.source, sent.time);
  }

 private:
  using Nanoseconds = std::chrono::nanoseconds;

  struct alignas(64) Queue {
    std::mutex mutex;
    std::deque<Duration> recent_times;
    std::optional<double> base_rate;  // Datagrams a second. Present while a limit is in force.
    Nanoseconds interval{};
    Nanoseconds busy_end = Nanoseconds::min();
  };

  Duration EnqueueDatagram(Queue& queue, Duration time) const;
  bool IsManifest(const LinkDatagram& sent) const;

  const RunPlan& plan_;
  Duration max_wait_;
  std::vector<Queue> queues_;  // By mixer.
};

// Holds datagrams for servers until their arrival, and then while they wait in a PacketLimiter.
class ArrivalQueue {
 public:
  explicit ArrivalQueue(PacketLimiter& limiter) : limiter_(limiter) {}

  // Copies `datagram.data`.
  void Push(const LinkDatagram& datagram) { arriving_.Push(datagram); }
  // The time of the next Pop, or kNever.
  Duration GetNextTime() const { return std::min(arriving_.GetNextTime(), waiting_.GetNextTime()); }
  // Returns nothing if the earliest datagram has to wait or is dropped. The result's data is valid
  // until the next Push or Pop.
  std::optional<LinkDatagram> Pop();

 private:
  PacketLimiter& limiter_;
  DelayQueue arriving_;
  DelayQueue waiting_;
};

}  // namespace localemix
