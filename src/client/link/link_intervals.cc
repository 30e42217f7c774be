#include "client/link/link_intervals.h"

#include <algorithm>

#include "protocol/media.h"

namespace localemix {
namespace {

// The client answers each keepalive, which must arrive before the pose that it replaces is due.
constexpr Duration kKeepaliveLead = 10ms;
// For the error of the clock offset, and for the time from a mix's selection until it leaves.
constexpr Duration kFreshnessMargin = 5ms;
// Metres. A companion's first frame is mixed only if a reported position is in its range.
constexpr float kMaxPoseDistance = 4;
// A lease at kKeepaliveInterval outlasts two losses, and a longer one need not.
constexpr Duration kLeaseSurplus = kKeepaliveInterval;
constexpr int kMaxPosesPerKeepalive = 3;
// Coarse intervals seldom change with the measured round trip.
constexpr Duration kIntervalStep = 2 * kSlotDuration;

Duration FloorToStep(Duration duration) { return duration / kIntervalStep * kIntervalStep; }

// The longest interval that, with the replacement of a lost packet, fits in `duration`. That is the
// next packet, or the answer to the receiver's request after `retry_time`.
Duration FitInterval(Duration duration, Duration retry_time) {
  return std::max(duration / 2, duration - retry_time);
}

Duration GetRetryTime(Duration round_trip) {
  return std::max(round_trip + kKeepaliveLead, kKeepaliveInterval);
}

// By how much `interval` and the replacement of a lost packet exceed two kKeepaliveIntervals.
Duration ComputeExcess(Duration interval, Duration round_trip) {
  return interval + std::min(GetRetryTime(round_trip), interval) - 2 * kKeepaliveInterval;
}

}  // namespace

LinkIntervals ChooseHolderIntervals(const IntervalLimits& limits) {
  const Duration fresh_time = kMaxPositionAge - kFreshnessMargin - limits.round_trip / 2;
  Duration max_pose_interval =
      std::min(FitInterval(fresh_time, limits.round_trip + kPoseTimeoutMargin),
               fresh_time - limits.max_stall);
  if (limits.speed * ToSeconds(max_pose_interval) > kMaxPoseDistance)
    max_pose_interval = FromMilliseconds(1000 * kMaxPoseDistance / limits.speed);
  const auto fit_allowance = [&](Duration allowance) {
    return FitInterval(allowance + 2 * kKeepaliveInterval, GetRetryTime(limits.round_trip));
  };
  const Duration max_renewal_interval = fit_allowance(limits.allowances.lease + kLeaseSurplus);
  LinkIntervals best{.pose =
                         std::max(FloorToStep(std::min(max_pose_interval, max_renewal_interval)),
                                  kKeepaliveInterval)};
  if (limits.is_hearing) return best;

  const Duration max_period =
      std::min({max_renewal_interval, fit_allowance(limits.allowances.timeout) + kKeepaliveLead,
                kMaxKeepaliveInterval + kKeepaliveLead});
  float best_rate = 1 / ToSeconds(best.pose) + 1 / ToSeconds(best.keepalive);
  for (int pose_count = 1; pose_count <= kMaxPosesPerKeepalive; ++pose_count) {
    const Duration pose_interval =
        FloorToStep(std::min(max_pose_interval, max_period / pose_count));
    if (pose_interval < kKeepaliveInterval + kKeepaliveLead) break;
    const Duration keepalive_interval = pose_count * pose_interval - kKeepaliveLead;
    const float rate = static_cast<float>(pose_count + 1) / ToSeconds(keepalive_interval);
    if (rate >= best_rate) continue;
    best = {pose_interval, keepalive_interval};
    best_rate = rate;
  }
  return best;
}

void IntervalRequest::SetIntervals(TimePoint send_time, const LinkIntervals& intervals,
                                   Duration round_trip) {
  if (intervals == intervals_) return;
  intervals_ = intervals;
  change_time_ = send_time;
  newest_ = {
      intervals.keepalive - kKeepaliveInterval, ComputeExcess(intervals.keepalive, round_trip),
      ComputeExcess(std::max(intervals.pose, intervals.keepalive), round_trip) - kLeaseSurplus};
  newest_.lease = std::max(newest_.lease, 0us);
  highest_ = {std::max(highest_.keepalive, newest_.keepalive),
              std::max(highest_.timeout, newest_.timeout), std::max(highest_.lease, newest_.lease)};
}

}  // namespace localemix
