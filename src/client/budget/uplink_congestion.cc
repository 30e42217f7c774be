#include "client/budget/uplink_congestion.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace localemix {
namespace {

struct CongestionConfig {
  int jitter_multiple = 4;  // Of the variation.
  // Beyond the jitter. A short queue shows itself by repeated loss as well.
  Duration min_queue_delay = 40ms;
  Duration min_lossy_queue_delay = 10ms;
  Duration loss_window = 1s;
  // A stall delays a few answers, but lets the next ones pass.
  Duration min_standing_time = 150ms;
  int min_standing_count = 3;

  // A queue grows or drains, unless it is full and loses packets. A route's delay is constant.
  Duration rise_period = 400ms;
  Duration max_route_variation = 4ms;
  Duration max_rise_time = 3s;
  // Loss that sending less has not ended in this time is that of the route, unless it is heavy.
  Duration max_lossy_rise_time = 10s;
  float max_route_loss_rate = 0.12F;

  // The share stays 0 for this long after the last answer from a standing queue.
  Duration hold_time = 250ms;
  // It then returns in this multiple of the time for which queues have stood.
  int recovery_multiple = 8;
  Duration max_recovery_time = 60s;
  Duration recovery_half_life = 60s;
  Duration min_episode_pause = 1s;  // Standing queues with less time between them count as one.
};
constexpr CongestionConfig kConfig;

}  // namespace

bool UplinkCongestion::HasRecentLoss(TimePoint now, size_t count) const {
  return now < loss_times_[count - 1] + kConfig.loss_window;
}

bool UplinkCongestion::AddAnswer(const Answer& answer) {
  if (answer.follows_loss) loss_times_ = {answer.arrival, loss_times_[0]};
  loss_rate_ += ((answer.follows_loss ? 1.0F : 0.0F) - loss_rate_) / 64;
  Route& route = routes_[ToInteger(answer.site) % kMaxSites];
  if (route.floor != Duration::max()) {
    // A step of the delay counts only as much as a doubling of the jitter.
    const Duration difference =
        std::min<Duration>(std::chrono::abs(answer.round_trip - route.latest),
                           4 * variation_ + kConfig.min_lossy_queue_delay);
    variation_ += (difference - variation_) / 16;
  }
  route.latest = answer.round_trip;
  route.floor = std::min(route.floor, answer.round_trip);
  const Duration min_delay =
      HasRecentLoss(answer.arrival, 2) ? kConfig.min_lossy_queue_delay : kConfig.min_queue_delay;
  bool is_queued =
      answer.round_trip - route.floor > kConfig.jitter_multiple * variation_ + min_delay;
  if (is_queued && FollowRise(route, answer)) {
    is_queued = false;
    // What seemed to be a queue was this rise.
    if (answer.arrival < episode_start_ + kConfig.max_rise_time && loss_times_[1] < episode_start_)
      recovery_time_ = previous_recovery_time_;
  }
  if (!is_queued) {
    route.rise_time = queue_start_ = kDistantFuture;
    queued_count_ = 0;
    return false;
  }
  queue_start_ = std::min(queue_start_, answer.arrival);
  if (++queued_count_ >= kConfig.min_standing_count &&
      answer.arrival >= queue_start_ + kConfig.min_standing_time)
    RecordStandingQueue(answer.arrival);
  return true;
}

bool UplinkCongestion::FollowRise(Route& route, const Answer& answer) const {
  if (route.rise_time == kDistantFuture) {
    route.rise_time = answer.arrival;
    route.period_end = answer.arrival + kConfig.rise_period;
    route.previous_lowest = route.floor;
    route.lowest = answer.round_trip;
  }
  route.lowest = std::min(route.lowest, answer.round_trip);
  if (answer.arrival < route.period_end) return false;
  const bool is_constant = std::chrono::abs(route.lowest - route.previous_lowest) <=
                           kConfig.max_route_variation + variation_;
  const bool may_be_full_queue = HasRecentLoss(answer.arrival, 1) &&
                                 (answer.arrival < route.rise_time + kConfig.max_lossy_rise_time ||
                                  loss_rate_ > kConfig.max_route_loss_rate);
  if (is_constant && !may_be_full_queue) {
    route.floor = route.lowest;
    return true;
  }
  route.previous_lowest = std::exchange(route.lowest, Duration::max());
  route.period_end = answer.arrival + kConfig.rise_period;
  return false;
}

void UplinkCongestion::RecordStandingQueue(TimePoint arrival) {
  if (GetShare(arrival) == 1) is_confirmed_ = false;
  const Duration pause = std::min<Duration>(queue_start_ - standing_time_, 1h);
  if (pause > kConfig.min_episode_pause) {
    episode_start_ = queue_start_;
    recovery_time_ = previous_recovery_time_ = std::chrono::round<Duration>(
        recovery_time_ * std::exp2(-ToSeconds(pause) / ToSeconds(kConfig.recovery_half_life)));
  }
  const Duration standing_time = arrival - std::max(standing_time_, queue_start_);
  recovery_time_ = std::min(recovery_time_ + kConfig.recovery_multiple * standing_time,
                            kConfig.max_recovery_time);
  standing_time_ = arrival;
  // FollowRise needs a period after the last loss to accept a longer route.
  const bool is_lossy = HasRecentLoss(arrival - kConfig.rise_period, 1);
  is_confirmed_ |=
      loss_rate_ > kConfig.max_route_loss_rate ||
      arrival > episode_start_ + (is_lossy ? kConfig.max_lossy_rise_time : kConfig.max_rise_time);
}

float UplinkCongestion::GetShare(TimePoint now) const {
  const Duration elapsed = now - standing_time_ - kConfig.hold_time;
  if (elapsed <= 0us) return 0;
  if (elapsed >= 2 * recovery_time_) return 1;
  return std::min(ToSeconds(elapsed) / (ToSeconds(recovery_time_) * recovery_factor_), 1.0F);
}

}  // namespace localemix
