#pragma once

#include "lease/lease_timing.h"

namespace localemix {

// How long each end of a link may pause between two packets. A loss returns both to
// kKeepaliveInterval until the next exchange.
struct LinkIntervals {
  Duration pose = kKeepaliveInterval;       // The client's.
  Duration keepalive = kKeepaliveInterval;  // The mixer's.

  bool operator==(const LinkIntervals&) const = default;
};

// What longer intervals add to a link's timers, so that those still outlast a lost packet.
struct IntervalAllowance {
  Duration keepalive{};  // To the time between two packets of the mixer.
  Duration timeout{};    // To the time after which its silence is suspect.
  Duration lease{};
};

// The highest allowances with which a failover still takes no longer than planned. Neither is
// negative.
struct AllowanceLimits {
  Duration timeout{};
  Duration lease{};
};

struct IntervalLimits {
  Duration round_trip{};  // With the usual jitter.
  // What a stall of the link or a slow mixer may add to a pose's age. It seldom meets a loss.
  Duration max_stall{};
  AllowanceLimits allowances;
  float speed = 0;          // Of the player, in metres per second.
  bool is_hearing = false;  // Mixes arrive, so a failure is audible and keepalives cost nothing.
};

// A mixer waits this long for a pose before it tells the client of its loss.
inline constexpr Duration kPoseTimeoutMargin = 10ms;

// Returns the intervals with the fewest packets at which the holder's position of the player stays
// fresh although one pose is lost.
LinkIntervals ChooseHolderIntervals(const IntervalLimits& limits);

// The intervals that a link has asked for, and the allowance for any that its mixer may still
// apply.
class IntervalRequest {
 public:
  // The packet that leaves at `send_time` is the first to ask for `intervals`.
  void SetIntervals(TimePoint send_time, const LinkIntervals& intervals, Duration round_trip);
  void ObserveEcho(TimePoint echo) {
    if (echo >= change_time_) highest_ = newest_;
  }

  const LinkIntervals& GetIntervals() const { return intervals_; }
  const IntervalAllowance& GetAllowance() const { return highest_; }

 private:
  LinkIntervals intervals_;
  IntervalAllowance newest_;
  IntervalAllowance highest_;  // Of the requests that no echo has shown to be replaced.
  TimePoint change_time_ = kDistantPast;
};

}  // namespace localemix
