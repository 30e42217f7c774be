#pragma once

#include <algorithm>
#include <utility>

#include "protocol/attachment_packets.h"

namespace localemix {

// Detects a standing queue in a mixer's sockets. Shedding mixes cannot drain one, because the
// packets themselves are the load.
class BacklogMonitor {
 public:
  void RecordArrival(TimePoint arrival) { last_arrival_ = arrival; }

  // Call in each poll, after its datagrams have been read.
  void UpdateBacklog(TimePoint now) {
    if (last_arrival_ == kDistantFuture) return;
    const Duration delay = now - std::exchange(last_arrival_, kDistantFuture);
    const bool is_behind = delay > kMinBacklog;
    delay_ = std::max(delay, kMinBacklog);
    behind_since_ = is_behind ? std::min(behind_since_, now) : kDistantFuture;
    if (now - behind_since_ >= kMaxBurstDuration) backlog_end_ = now + kHoldTime;
  }

  bool IsBacklogged(TimePoint now) const { return now < backlog_end_; }
  // The time that the latest datagram has waited. Positive exactly if IsBacklogged.
  Duration GetBacklog(TimePoint now) const { return IsBacklogged(now) ? delay_ : 0us; }

 private:
  static constexpr Duration kMaxBurstDuration = 50ms;
  static constexpr Duration kHoldTime = 200ms;

  TimePoint last_arrival_ = kDistantFuture;  // Of the datagrams since the last update.
  Duration delay_{};
  TimePoint behind_since_ = kDistantFuture;
  TimePoint backlog_end_ = kDistantPast;
};

}  // namespace localemix
