#include "protocol/transit_floor.h"

namespace localemix {
namespace {

constexpr Duration kMaxDifference = 8ms;
constexpr int kMinQueueLossPercent = 5;
// A lossy route that is longer by more than a frame may wait would otherwise be silent for good.
constexpr Duration kMaxQueueDuration = 20s;
constexpr int64_t kMaxCountedGap = 1000;

}  // namespace

void TransitFloor::CountPacket(int64_t distance) {
  // A packet that has been overtaken was counted as lost.
  periods_[0].loss_count +=
      static_cast<int32_t>(std::clamp<int64_t>(distance - 1, -1, kMaxCountedGap));
}

void TransitFloor::StartPeriod(TimePoint arrival) {
  int64_t sample_count = 0;
  int64_t loss_count = 0;
  for (const Period& period : periods_) {
    sample_count += period.sample_count;
    loss_count += period.loss_count;
  }
  const bool has_loss = 100 * loss_count > kMinQueueLossPercent * (sample_count + loss_count);
  loss_start_ = has_loss ? std::min(loss_start_, arrival) : kDistantFuture;
  const auto [lowest, highest] = std::ranges::minmax(periods_, {}, &Period::minimum);
  if (highest.minimum - lowest.minimum <= kMaxDifference &&
      (!has_loss || arrival >= loss_start_ + kMaxQueueDuration))
    floor_ = lowest.minimum;
  std::shift_right(periods_.begin(), periods_.end(), 1);
  periods_[0] = {};
  period_end_ = arrival + period_;
}

}  // namespace localemix
