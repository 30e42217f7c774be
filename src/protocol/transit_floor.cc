#include "protocol/transit_floor.h"

namespace localemix {
namespace {

constexpr Duration kMaxDifference = 8ms;
// A lossy route that is longer by more than a frame may wait would otherwise be silent for good.
constexpr Duration kMaxQueueDuration = 20s;

}  // namespace

void TransitFloor::CountPacket(int64_t distance) {
  // A packet that has been overtaken has left a gap.
  periods_[0].gap_count += (distance > 1 ? 1 : 0) - (distance < 0 ? 1 : 0);
}

bool TransitFloor::HasLoss(LossThreshold threshold) const {
  int64_t sample_count = 0;
  int64_t gap_count = 0;
  for (const Period& period : periods_) {
    sample_count += period.sample_count;
    gap_count += period.gap_count;
  }
  return gap_count >= threshold.min_count &&
         100 * gap_count > threshold.min_percent * (sample_count + gap_count);
}

void TransitFloor::StartPeriod(TimePoint arrival) {
  const Duration level = periods_[0].minimum;
  // Senders slow down after a loss, which can keep the queue full without further losses.
  if (HasLoss(is_confirmed_ ? kRepeatedLosses : kHeavyLosses)) lossy_level_ = level;
  const bool is_full_queue = (!is_confirmed_ || level - floor_ > kMaxDifference) &&
                             (HasLoss(kAnyLoss) || HasSharedQueue() ||
                              std::chrono::abs(level - lossy_level_) <= kMaxDifference);
  queue_start_ = is_full_queue ? std::min(queue_start_, arrival) : kDistantFuture;
  const auto [lowest, highest] = std::ranges::minmax(periods_, {}, &Period::minimum);
  has_grown_ = level - periods_[1].minimum > kMaxDifference &&
               periods_[1].minimum - periods_[2].minimum > kMaxDifference;
  if (highest.minimum - lowest.minimum <= kMaxDifference &&
      (!is_full_queue || arrival >= queue_start_ + kMaxQueueDuration)) {
    floor_ = lowest.minimum;
    is_confirmed_ = true;
  }
  std::shift_right(periods_.begin(), periods_.end(), 1);
  periods_[0] = {};
  period_end_ = arrival + period_;
}

}  // namespace localemix
