#include "simulator/simulated_server.h"

#include "net/event_loop.h"
#include "net/udp_sink.h"

namespace localemix {
namespace {

constexpr Duration kMaxWallClockError = 50ms;
// MixerClocks would mistake a small jump at a restart for a delayed send.
constexpr Duration kMinClockJump = 20s;
// A node that asks to be polled at once still lets virtual time advance.
constexpr Duration kMinPollInterval = 10us;
// About what the socket buffers of a saturated mixer hold.
constexpr Duration kMaxBacklog = 500ms;

}  // namespace

SimulatedServer::SimulatedServer(const SimulationEnvironment& environment, NodeId node_id)
    : environment_(environment),
      node_id_(node_id),
      random_(HashInteger(~environment.plan.GetConfig().seed) + ToInteger(node_id)),
      clock_(random_()),
      links_(environment.plan, environment.keys.peer_keys, *environment.cipher, random_()) {}

void SimulatedServer::EnqueueDatagram(const LinkDatagram& datagram) {
  const RunPlan& plan = environment_.plan;
  const bool has_queue = plan.GetConfig().enqueue_mixer_datagram || environment_.limiter.IsUsed();
  if (has_queue && ToInteger(node_id_) <= plan.GetMixerCount()) {
    link_input_.Push(datagram);
  } else {
    DeliverDatagram(datagram);
  }
}

void SimulatedServer::DeliverDatagram(const LinkDatagram& datagram) {
  const size_t thread_index = threads_.size() > 1 ? SelectThread(datagram.data) : 0;
  threads_[thread_index].inbox.Push(datagram);
  UpdateWakeTime(thread_index);
}

void SimulatedServer::AdvanceTo(Duration end_time, LinkSink& output) {
  output_ = &output;
  while (link_input_.GetNextTime() < end_time) {
    std::optional<LinkDatagram> datagram = link_input_.Pop();
    if (!datagram) continue;
    const auto& enqueue = environment_.plan.GetConfig().enqueue_mixer_datagram;
    if (const std::optional<Duration> wait = enqueue ? enqueue(datagram->time) : 0us) {
      datagram->time += *wait;
      DeliverDatagram(*datagram);
    }
  }
  while (IsRunning()) {
    const auto wake_time = std::ranges::min_element(wake_times_);
    if (*wake_time >= end_time) break;
    time_ = *wake_time;
    WakeThread(wake_time - wake_times_.begin());
  }
  Thread& first = threads_.front();
  while (first.node == nullptr && first.inbox.GetNextTime() < end_time) first.inbox.Pop();
}

void SimulatedServer::ControlProcess(Duration time, FaultAction action) {
  using enum FaultAction;
  time_ = time;
  is_paused_ = action == kPause;
  if (action == kKill || action == kWipe || action == kRestart) StopProcess();
  if (action == kWipe) WipeDisk();
  if (action == kDrain) HandleTermination();
  if (action == kRestart) {
    past_clocks_.push_back(clock_);
    const auto is_similar = [&](const DriftingClock& past) {
      return std::chrono::abs(clock_.ToLocalTime(time) - past.ToLocalTime(time)) < kMinClockJump;
    };
    while (std::ranges::any_of(past_clocks_, is_similar)) clock_ = DriftingClock(random_());
    const UnixTime wall_time = environment_.wall_origin + time - kMaxWallClockError +
                               Duration{random_() % (2 * kMaxWallClockError.count())};
    const std::vector<Node*> nodes =
        CreateNodes({wall_time - clock_.ToLocalTime(time).time_since_epoch(), random_()});
    threads_.resize(nodes.size());
    wake_times_.resize(nodes.size());
    for (size_t index = 0; index < nodes.size(); ++index) threads_[index].node = nodes[index];
  }
  for (size_t index = 0; index < threads_.size(); ++index) {
    Thread& thread = threads_[index];
    thread.timer_time = thread.read_time = thread.busy_end = time;
    thread.is_poll_next = false;
    UpdateWakeTime(index);
  }
}

void SimulatedServer::SetThrottle(Duration time, CpuThrottle throttle) {
  const double previous_share = std::exchange(throttle_, throttle).GetShare();
  for (size_t index = 0; index < threads_.size(); ++index) {
    Duration& busy_end = threads_[index].busy_end;
    busy_end = throttle_.GetEndTime(
        time, std::chrono::round<Duration>(std::max(busy_end - time, Duration{}) * previous_share));
    UpdateWakeTime(index);
  }
}

void SimulatedServer::AppendEpochEvents(std::vector<EpochEvent>& events) const {
  events.insert(events.end(), epoch_events_.begin(), epoch_events_.end());
  events.insert(events.end(), links_.GetCitations().begin(), links_.GetCitations().end());
}

void SimulatedServer::StopProcess() {
  threads_.resize(1);
  wake_times_.resize(1);
  threads_.front().node = nullptr;
  DestroyNodes();
}

void SimulatedServer::RequestPoll(size_t thread_index, Duration time) {
  const Duration delay{thread_index == 0 ? 0 : random_() % (max_wake_delay_.count() + 1)};
  Duration& timer_time = threads_[thread_index].timer_time;
  timer_time = std::min(timer_time, std::max(time, time_) + delay);
  UpdateWakeTime(thread_index);
}

void SimulatedServer::RecordEpochEvent(EpochEvidenceKind kind, Epoch epoch, uint64_t digest) {
  epoch_events_.push_back({time_, node_id_, kind, epoch, digest});
}

void SimulatedServer::UpdateWakeTime(size_t thread_index) {
  const Thread& thread = threads_[thread_index];
  const Duration event_time =
      std::min(thread.timer_time, std::max(thread.inbox.GetNextTime(), thread.read_time));
  wake_times_[thread_index] = thread.is_poll_next
                                  ? thread.busy_end
                                  : std::max(thread.busy_end, throttle_.GetEndTime(event_time, 0s));
}

Duration SimulatedServer::ReadDatagrams(size_t thread_index) {
  Thread& thread = threads_[thread_index];
  DelayQueue& inbox = thread.inbox;
  if (inbox.GetNextTime() <= time_) {
    thread.read_time = clock_.ToTraceTime(
        TimePoint{EventLoop::GetNextReadTime(clock_.ToLocalTime(time_).time_since_epoch())});
  }
  Duration busy_time{};
  while (inbox.GetNextTime() <= time_ && busy_time < EventLoop::kMaxReadTime) {
    for (size_t count = 0; count < kDatagramBatchSize && inbox.GetNextTime() <= time_; ++count) {
      const LinkDatagram datagram = inbox.Pop();
      arrival_tap_.TapDatagram(time_ + busy_time, datagram.data);
      thread.node->ReceiveDatagram(clock_.ToLocalTime(datagram.time),
                                   ToVirtualAddress(datagram.source), datagram.data);
    }
    busy_time += TakeBusyTime(thread_index);
  }
  while (inbox.GetNextTime() < time_ - kMaxBacklog) inbox.Pop();
  return busy_time;
}

void SimulatedServer::WakeThread(size_t thread_index) {
  Thread& thread = threads_[thread_index];
  thread.is_poll_next = !thread.is_poll_next;
  if (thread.is_poll_next) {
    thread.busy_end = throttle_.GetEndTime(time_, ReadDatagrams(thread_index));
    return UpdateWakeTime(thread_index);
  }
  const TimePoint now = clock_.ToLocalTime(time_);
  thread.timer_time = kNever;
  const TimePoint poll_time = std::clamp(thread.node->Poll(now), now + kMinPollInterval,
                                         now + EventLoop::kUtilizationInterval);
  thread.busy_end = throttle_.GetEndTime(time_, TakeBusyTime(thread_index));
  RequestPoll(thread_index, clock_.ToTraceTime(poll_time));
  FinishPoll(thread_index, time_, now);
}

void SimulatedServer::SendBefore(const Address& destination, ByteView datagram,
                                 TimePoint deadline) {
  if (clock_.ToLocalTime(time_) + UdpSink::kDeadlineMargin >= deadline) {
    missed_deadline_ = std::max(missed_deadline_.value_or(kDistantPast), deadline);
    return;
  }
  LinkDatagram sent{time_, ToEndpoint(node_id_), FromVirtualAddress(destination), datagram};
  environment_.limiter.EnqueueSentDatagram(sent);
  if (environment_.plan.IsServer(sent.destination)) {
    arrival_tap_.TapSentDatagram(datagram);
    links_.TransmitDatagram(sent, environment_.conditions, *output_);
  } else {
    output_->ForwardDatagram(sent);
  }
}

}  // namespace localemix
