#include "net/event_loop.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>

#include <algorithm>
#include <utility>

#include "net/clock.h"

namespace localemix {

EventLoop::EventLoop(UdpSocket& socket, DatagramSink& sink)
    : socket_(socket), sink_(sink), poll_event_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {
  LOCALEMIX_CHECK(poll_event_.IsValid());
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
    is_poll_requested_ = false;
    const TimePoint start = ReadClock();
    const size_t datagram_count = ReadDatagrams(node, start);
    tasks_.ConsumeAll([](const std::function<void()>& task) { task(); });
    const TimePoint now = ReadClock();
    busy_time_ += now - start;
    if (now - interval_start_ >= kUtilizationInterval) ReportUtilization(now);
    TimePoint wake_time = node.Poll(now);
    sink_.Flush();
    const TimePoint end = ReadClock();
    busy_time_ += end - now;

    if (utilization_handler_) {
      wake_time = std::min(wake_time, interval_start_ + kUtilizationInterval);
    }
    const bool is_coalescing =
        start - previous_receive_time < kCoalescingInterval * static_cast<int64_t>(datagram_count);
    if (datagram_count > 0) previous_receive_time = start;
    if (is_coalescing) {
      wake_time =
          std::min(wake_time, TimePoint{GetNextReadTime(start.time_since_epoch(), read_interval_)});
    }

    if (wake_time <= end || is_stopped_) continue;
    if (is_coalescing) {
      SleepUntil(wake_time);
    } else {
      WaitForEvent(wake_time - end);
    }
  }
}

size_t EventLoop::ReadDatagrams(Node& node, TimePoint now) {
  for (size_t count = 0;;) {
    const std::span datagrams = socket_.ReceiveBatch(*buffer_);
    for (ReceivedDatagram& datagram : datagrams) node.PrepareDatagram(datagram);
    node.ReceivePreparedDatagrams(datagrams);
    count += datagrams.size();
    if (datagrams.size() < kDatagramBatchSize || datagrams.back().arrival >= now ||
        ReadClock() >= now + kMaxReadTime)
      return count;
  }
}

void EventLoop::ReportUtilization(TimePoint now) {
  const Duration interval = now - std::exchange(interval_start_, now);
  const double utilization =
      ToMilliseconds(std::exchange(busy_time_, {})) / ToMilliseconds(interval);
  if (utilization_handler_) utilization_handler_(now, utilization);
}

void EventLoop::WaitForEvent(Duration timeout) {
  std::array<pollfd, 2> descriptors{
      {{poll_event_.GetValue(), POLLIN, 0}, {socket_.GetDescriptor(), POLLIN, 0}}};
  const timespec limit = ToTimespec(timeout);
  is_waiting_ = true;
  if (!is_poll_requested_) ppoll(descriptors.data(), descriptors.size(), &limit, nullptr);
  is_waiting_ = false;
  eventfd_t event_count = 0;
  if (descriptors[0].revents != 0) eventfd_read(poll_event_.GetValue(), &event_count);
}

void EventLoop::PostTask(std::function<void()> task) {
  tasks_.Push(std::move(task));
  RequestPoll();
}

void EventLoop::RequestPoll() {
  if (!is_poll_requested_.exchange(true) && is_waiting_) eventfd_write(poll_event_.GetValue(), 1);
}

void EventLoop::Stop() {
  PostTask([this] { is_stopped_ = true; });
}

}  // namespace localemix
