#include "net/event_loop.h"

#include <sys/eventfd.h>
#include <sys/prctl.h>

#include <algorithm>
#include <utility>

#include "net/clock.h"

namespace localemix {
namespace {

constexpr size_t kHeapReserveSize = 16 << 20;  // The decoders of about 300 speakers, and one scene.

}  // namespace

EventLoop::EventLoop(std::span<UdpSocket> sockets, DatagramSink& sink, size_t worker_count)
    : sink_(sink),
      workers_(worker_count, kHeapReserveSize),
      reader_(sockets, workers_),
      task_event_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {
  LOCALEMIX_CHECK(task_event_.IsValid());
  descriptors_.push_back({task_event_.GetValue(), POLLIN, 0});
  for (const UdpSocket& socket : sockets)
    descriptors_.push_back({socket.GetDescriptor(), POLLIN, 0});
}

void EventLoop::SetUtilizationHandler(UtilizationHandler handler) {
  utilization_handler_ = std::move(handler);
}

void EventLoop::Run(Node& node) {
  prctl(PR_SET_TIMERSLACK, 1UL);  // Nanoseconds. The default delays each timer by 50 us.
  interval_start_ = ReadClock();
  TimePoint previous_receive_time = kDistantPast;
  while (!is_stopped_) {
    ++iteration_count_;
    const TimePoint start = ReadClock();
    const size_t datagram_count = reader_.ReadDatagrams(node, start);
    if (has_tasks_) RunTasks();
    const TimePoint now = ReadClock();
    node_time_ += now - start;
    if (now - interval_start_ >= kUtilizationInterval) ReportUtilization(now);
    TimePoint wake_time = node.Poll(now);
    sink_.Flush();
    const TimePoint poll_end = ReadClock();
    node_time_ += poll_end - now;

    if (utilization_handler_) {
      wake_time = std::min(wake_time, interval_start_ + kUtilizationInterval);
    }
    const bool is_coalescing =
        start - previous_receive_time < kCoalescingInterval * static_cast<int64_t>(datagram_count);
    if (datagram_count > 0) previous_receive_time = start;
    if (is_coalescing)
      wake_time = std::min(wake_time, TimePoint{GetNextReadTime(start.time_since_epoch())});

    workers_.RunJobsUntil(wake_time);
    const TimePoint end = ReadClock();
    job_time_ += end - poll_end;
    if (wake_time <= end || is_stopped_) continue;
    if (is_coalescing) {
      SleepUntil(wake_time);
    } else {
      WaitForEvent(wake_time - end);
    }
  }
}

void EventLoop::RunTasks() {
  std::vector<std::function<void()>> tasks;
  {
    const std::lock_guard lock(task_mutex_);
    tasks.swap(tasks_);
    has_tasks_ = false;
    eventfd_t event_count = 0;
    eventfd_read(task_event_.GetValue(), &event_count);
  }
  for (const auto& task : tasks) task();
}

void EventLoop::ReportUtilization(TimePoint now) {
  const Duration worker_time = workers_.GetBusyTime();
  const Duration total_time =
      node_time_ + job_time_ + worker_time - std::exchange(previous_worker_time_, worker_time);
  const Duration busy_time =
      std::max(node_time_, total_time / static_cast<int64_t>(workers_.GetWorkerCount()));
  const double interval = ToMilliseconds(now - interval_start_);
  const double utilization = ToMilliseconds(busy_time) / interval;
  workers_.SetLoad(ToMilliseconds(total_time) / interval);
  interval_start_ = now;
  node_time_ = job_time_ = {};
  if (utilization_handler_) utilization_handler_(now, utilization);
}

void EventLoop::WaitForEvent(Duration timeout) {
  const timespec limit = ToTimespec(timeout);
  ppoll(descriptors_.data(), descriptors_.size(), &limit, nullptr);
}

void EventLoop::PostTask(std::function<void()> task) {
  const std::lock_guard lock(task_mutex_);
  tasks_.push_back(std::move(task));
  has_tasks_ = true;
  eventfd_write(task_event_.GetValue(), 1);
}

void EventLoop::Stop() {
  PostTask([this] { is_stopped_ = true; });
}

}  // namespace localemix
