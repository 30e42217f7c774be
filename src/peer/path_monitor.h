#pragma once

#include "peer/congestion_controller.h"
#include "peer/peer_records.h"
#include "peer/probe_budget.h"
#include "protocol/clock_sync.h"

namespace localemix {

inline constexpr Duration kFastHeartbeatInterval = 40ms;
inline constexpr Duration kHeartbeatGrid = 20ms;
inline constexpr Duration kNoHeartbeats = std::chrono::milliseconds(kNoHeartbeatsMs);

// Heartbeats, failure detection and the clock offset on one path of a link. Each end sends at the
// shorter of the two requested intervals, and times out by the interval that the other promised,
// so the ends need not agree on anything beforehand.
class PathMonitor {
 public:
  // From kFastHeartbeatInterval to kNoHeartbeats.
  void RequestInterval(TimePoint now, Duration interval);
  // The heartbeats of all links fall on a grid, so that they share wake-ups and system calls. This
  // coarser one applies to intervals that are at least as long.
  void SetCoarseGrid(Duration grid) { coarse_grid_ = grid; }
  // Asks for a heartbeat ahead of the interval, unless the path is unused.
  void RequestHeartbeat();
  // The same, and repeats it at growing intervals until the path works.
  void StartProbing();
  // Makes a requested heartbeat due, or drops the request if `budget` is exhausted.
  void ResolveRequest(TimePoint now, ProbeBudget& budget);

  // Returns the state for a packet that leaves now. Another follows within `max_interval`.
  PathState RecordSend(TimePoint now, Duration max_interval, ProbeBudget& budget);
  void ReceiveState(TimePoint arrival, const PathState& state);
  void CheckTimeout(TimePoint now);
  // Takes over another server's timeout of the same peer, unless a packet has just arrived.
  void AdoptTimeout(TimePoint now);
  // The local process did not run for `duration`, which therefore does not count as silence.
  void DiscountStall(TimePoint now, Duration duration);

  bool IsWorking() const {
    return is_receiving_ && is_remote_receiving_ && remote_promise_ < kNoHeartbeats;
  }
  // True if, by this path's clock, the packet is too old to show that its sender still runs.
  bool IsStale(TimePoint arrival, const PathState& state) const;
  // True if the path works, and would not have timed out at the fast interval.
  bool HasRecentPacket(TimePoint now) const;
  Duration GetInterval() const { return std::min(local_request_, remote_request_); }
  TimePoint GetLastArrival() const { return last_arrival_; }
  bool IsHeartbeatDue(TimePoint now) const { return now >= next_heartbeat_; }
  TimePoint GetNextEvent() const { return std::min(next_heartbeat_, GetTimeout()); }
  void CountPacket(int64_t distance) { clock_.CountPacket(distance); }
  const ClockSync& GetClock() const { return clock_; }
  CongestionController& GetCongestion() { return congestion_; }
  const CongestionController& GetCongestion() const { return congestion_; }

 private:
  // The part of the ProbeBudget that pays for a requested heartbeat.
  enum class Request : uint8_t { kNone, kProbe, kReply };

  TimePoint GetTimeout() const;

  ClockSync clock_;
  CongestionController congestion_;
  Duration local_request_ = kNoHeartbeats;
  Duration remote_request_ = kNoHeartbeats;
  Duration remote_promise_ = kNoHeartbeats;
  Duration coarse_grid_ = kHeartbeatGrid;
  Duration probe_interval_ = kFastHeartbeatInterval;
  TimePoint next_heartbeat_ = kDistantFuture;
  TimePoint last_send_ = kDistantPast;
  TimePoint last_arrival_ = kDistantPast;
  TimePoint reply_deadline_ = kDistantFuture;  // For a request of a shorter interval.
  Request request_ = Request::kNone;
  bool is_receiving_ = false;
  bool is_remote_receiving_ = false;
};

}  // namespace localemix
