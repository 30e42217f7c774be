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

void SimulatedServer::AdvanceTo(Duration end_time, LinkSink& output) {
  output_ = &output;
  while (IsRunning() && GetWakeTime() < end_time) WakeUp();
  while (node_ == nullptr && inbox_.GetNextTime() < end_time) inbox_.Pop();
}

void SimulatedServer::ControlProcess(Duration time, FaultAction action) {
  using enum FaultAction;
  time_ = timer_time_ = read_time_ = busy_end_ = time;
  is_poll_next_ = false;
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
    node_ = &CreateNode({wall_time - clock_.ToLocalTime(time).time_since_epoch(), random_()});
  }
}

void SimulatedServer::SetThrottle(Duration time, CpuThrottle throttle) {
  const auto remaining_work =
      std::chrono::round<Duration>(std::max(busy_end_ - time, Duration{}) * throttle_.GetShare());
  throttle_ = throttle;
  busy_end_ = throttle_.GetEndTime(time, remaining_work);
}

void SimulatedServer::AppendEpochEvents(std::vector<EpochEvent>& events) const {
  events.insert(events.end(), epoch_events_.begin(), epoch_events_.end());
  events.insert(events.end(), links_.GetCitations().begin(), links_.GetCitations().end());
}

void SimulatedServer::StopProcess() {
  node_ = nullptr;
  DestroyNode();
}

void SimulatedServer::RecordEpochEvent(EpochEvidenceKind kind, Epoch epoch, uint64_t digest) {
  epoch_events_.push_back({time_, node_id_, kind, epoch, digest});
}

Duration SimulatedServer::GetWakeTime() const {
  if (is_poll_next_) return busy_end_;
  const Duration event_time = std::min(timer_time_, std::max(inbox_.GetNextTime(), read_time_));
  return std::max(busy_end_, throttle_.GetEndTime(event_time, 0s));
}

Duration SimulatedServer::ReadDatagrams() {
  if (inbox_.GetNextTime() <= time_) read_time_ = time_ + EventLoop::kCoalescingInterval;
  Duration busy_time{};
  while (inbox_.GetNextTime() <= time_ && busy_time < EventLoop::kMaxReadTime) {
    for (size_t count = 0; count < kDatagramBatchSize && inbox_.GetNextTime() <= time_; ++count) {
      const LinkDatagram datagram = inbox_.Pop();
      arrival_tap_.TapDatagram(time_ + busy_time, datagram.data);
      node_->ReceiveDatagram(clock_.ToLocalTime(datagram.time), ToVirtualAddress(datagram.source),
                             datagram.data);
    }
    busy_time += TakeBusyTime(time_ + busy_time);
  }
  while (inbox_.GetNextTime() < time_ - kMaxBacklog) inbox_.Pop();
  return busy_time;
}

void SimulatedServer::WakeUp() {
  time_ = GetWakeTime();
  if (!std::exchange(is_poll_next_, false)) {
    busy_end_ = throttle_.GetEndTime(time_, ReadDatagrams());
    is_poll_next_ = true;
    return;
  }
  const TimePoint now = clock_.ToLocalTime(time_);
  timer_time_ = clock_.ToTraceTime(
      std::clamp(node_->Poll(now), now + kMinPollInterval, now + EventLoop::kUtilizationInterval));
  busy_end_ = throttle_.GetEndTime(time_, TakeBusyTime(time_));
  FinishPoll(time_, now);
}

void SimulatedServer::SendBefore(const Address& destination, ByteView datagram,
                                 TimePoint deadline) {
  if (clock_.ToLocalTime(time_) + UdpSink::kDeadlineMargin >= deadline) {
    missed_deadline_ = std::max(missed_deadline_.value_or(kDistantPast), deadline);
    return;
  }
  const LinkDatagram sent{time_, ToEndpoint(node_id_), FromVirtualAddress(destination), datagram};
  if (environment_.plan.IsServer(sent.destination)) {
    arrival_tap_.TapSentDatagram(datagram);
    links_.TransmitDatagram(sent, environment_.conditions, *output_);
  } else {
    output_->ForwardDatagram(sent);
  }
}

}  // namespace localemix
