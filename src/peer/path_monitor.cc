#include "peer/path_monitor.h"

#include "peer/packet_pacer.h"

namespace localemix {
namespace {

using std::chrono::milliseconds;

// A failed path is probed at least this rarely once the probes have backed off.
constexpr Duration kMinIdleProbeInterval = 200ms;
// An older packet has waited in a paused relay, and does not show that its sender still runs.
constexpr Duration kMaxQueueingDelay = 500ms;
// A packet this recent outweighs another server's timeout.
constexpr Duration kRecentArrival = 60ms;

// At the fast interval: 125 ms, which outlasts two lost heartbeats, or one and a 45 ms stall.
constexpr Duration GetSilenceLimit(Duration interval) { return 2 * interval + 45ms; }

uint16_t ToWireInterval(Duration interval) { return static_cast<uint16_t>(interval / 1ms); }

}  // namespace

void PathMonitor::RequestInterval(TimePoint now, Duration interval) {
  const bool is_shorter = interval < GetInterval();
  local_request_ = interval;
  if (!is_shorter) return;
  reply_deadline_ =
      std::min(reply_deadline_, now + clock_.GetRoundTrip() + GetSilenceLimit(interval));
  StartProbing();
}

void PathMonitor::RequestHeartbeat() {
  if (GetInterval() == kNoHeartbeats) return;
  request_ = Request::kReply;
  next_heartbeat_ = std::min(next_heartbeat_, last_send_ + GetInterval());
}

void PathMonitor::ResolveRequest(TimePoint now, ProbeBudget& budget) {
  const Request request = std::exchange(request_, Request::kNone);
  if (request == Request::kNone || IsHeartbeatDue(now) || GetInterval() == kNoHeartbeats) return;
  if (request == Request::kReply ? budget.AdmitReply(now) : budget.AdmitProbe(now))
    next_heartbeat_ = now;
}

PathState PathMonitor::RecordSend(TimePoint now, Duration max_interval, ProbeBudget& budget) {
  last_send_ = now;
  Duration interval = GetInterval();
  if (interval < kNoHeartbeats && !IsWorking()) {
    if (probe_interval_ < interval && !budget.AdmitProbe(now)) probe_interval_ = interval;
    interval = std::min(probe_interval_, std::max(interval, kMinIdleProbeInterval));
    probe_interval_ = interval * 3 / 2;
  }
  interval = std::min(interval, max_interval);
  next_heartbeat_ = interval < kNoHeartbeats
                        ? FloorToInterval(now + interval,
                                          interval >= coarse_grid_ ? coarse_grid_ : kHeartbeatGrid)
                        : kDistantFuture;
  return {clock_.MakeTiming(now), ToWireInterval(interval), ToWireInterval(local_request_),
          is_receiving_};
}

void PathMonitor::ReceiveState(TimePoint arrival, const PathState& state) {
  const bool is_newest = state.timing.stamp >= clock_.GetNewestStamp();
  clock_.ReceiveTiming(arrival, state.timing);
  if (is_newest && clock_.IsSynchronized()) {
    congestion_.AddFeedback(arrival, {clock_.GetLatestRoundTrip(),
                                      milliseconds(state.read_delay_ms), state.loss_percent});
  }
  if (!is_newest || IsStale(arrival, state)) return;

  const Duration previous_interval = GetInterval();
  remote_promise_ = milliseconds(state.promised_interval_ms);
  remote_request_ =
      std::max<Duration>(milliseconds(state.requested_interval_ms), kFastHeartbeatInterval);
  const bool is_new_probe = !state.is_receiving && remote_promise_ <= kFastHeartbeatInterval;
  if (!is_receiving_ || is_new_probe || GetInterval() < previous_interval) {
    RequestHeartbeat();
  } else if (!state.is_receiving) {
    request_ = std::max(request_, Request::kProbe);
  }
  last_arrival_ = std::max(last_arrival_, arrival);
  reply_deadline_ = kDistantFuture;
  is_receiving_ = true;
  is_remote_receiving_ = state.is_receiving;
  if (IsWorking()) probe_interval_ = kFastHeartbeatInterval;
}

void PathMonitor::CheckTimeout(TimePoint now) {
  if (now < GetTimeout()) return;
  is_receiving_ = false;
  remote_request_ = kNoHeartbeats;
  StartProbing();
}

void PathMonitor::AdoptTimeout(TimePoint now) {
  if (!is_receiving_ || now - last_arrival_ < kRecentArrival) return;
  remote_promise_ = kFastHeartbeatInterval;
  last_arrival_ = now - GetSilenceLimit(remote_promise_);
  CheckTimeout(now);
}

void PathMonitor::DiscountStall(TimePoint now, Duration duration) {
  if (!is_receiving_) return;
  last_arrival_ = std::min(last_arrival_ + duration, now);
  reply_deadline_ += duration;
}

bool PathMonitor::IsStale(TimePoint arrival, const PathState& state) const {
  const Duration age = arrival - clock_.ToLocalTime(state.timing.stamp);
  return clock_.IsSynchronized() && age > clock_.GetRoundTrip() + kMaxQueueingDelay;
}

bool PathMonitor::HasRecentPacket(TimePoint now) const {
  return IsWorking() && now - last_arrival_ < GetSilenceLimit(kFastHeartbeatInterval);
}

TimePoint PathMonitor::GetTimeout() const {
  if (!is_receiving_) return kDistantFuture;
  return std::min(last_arrival_ + GetSilenceLimit(remote_promise_), reply_deadline_);
}

void PathMonitor::StartProbing() {
  probe_interval_ = kFastHeartbeatInterval;
  RequestHeartbeat();
}

}  // namespace localemix
