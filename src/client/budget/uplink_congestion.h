#pragma once

#include <array>

#include "base/prefetch.h"
#include "base/time.h"
#include "protocol/media.h"

namespace localemix {

// A mixer's answer to a packet of the client.
struct Answer {
  TimePoint arrival{};
  SiteId site{};
  TimePoint send_time{};  // Of the newest packet that the mixer has received.
  Duration round_trip{};  // Without the time in the mixer.
  bool follows_loss = false;
};

// Turns queueing delay and loss into the share of its optional traffic that a client may cause. The
// share is 0 while a queue stands. It then returns to 1, the more slowly the longer queues have
// stood of late.
class UplinkCongestion {
 public:
  // `random_fraction`, from 0 to 1, keeps the clients of one bottleneck from returning together.
  explicit UplinkCongestion(double random_fraction)
      : recovery_factor_(static_cast<float>(0.75 + random_fraction / 2)) {}

  // Returns whether `answer` has waited in a queue for longer than jitter explains.
  bool AddAnswer(const Answer& answer);

  float GetShare(TimePoint now) const;
  // Whether `count` answers, 1 or 2, have followed a loss in the last second.
  bool HasRecentLoss(TimePoint now, size_t count) const;
  // False while the queues since the share was last 1 may have been a longer route.
  bool IsConfirmed() const { return is_confirmed_; }
  void PrefetchState() const { PrefetchRange(this, routes_.data()); }

 private:
  // Separates the delay of the route to one site from that of a queue.
  struct Route {
    Duration floor = Duration::max();
    TimePoint rise_time = kDistantFuture;  // Since then, every round trip has been far above it.
    TimePoint period_end{};
    Duration lowest{};  // In the current period of the rise.
    Duration previous_lowest{};
    Duration latest{};
  };

  // Returns true if the rise has proved to be a longer route, which is then the floor.
  bool FollowRise(Route& route, const Answer& answer) const;
  void RecordStandingQueue(TimePoint arrival);

  TimePoint queue_start_ = kDistantFuture;  // Since then, every answer has been queued.
  int queued_count_ = 0;
  TimePoint standing_time_ = kDistantPast;  // The last answer from a standing queue.
  Duration recovery_time_{};
  bool is_confirmed_ = false;
  TimePoint episode_start_ = kDistantPast;  // Of the latest series of standing queues.
  Duration previous_recovery_time_{};       // Before that series.
  std::array<TimePoint, 2> loss_times_{kDistantPast, kDistantPast};  // The newest is first.
  float loss_rate_ = 0;                                              // A moving average.
  // The mean difference between consecutive round trips. Unlike their range, a queue hardly adds to
  // it.
  Duration variation_{};
  float recovery_factor_;
  std::array<Route, kMaxSites> routes_;
};

}  // namespace localemix
