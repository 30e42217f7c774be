#include "jitter/delay_estimator.h"

#include <algorithm>
#include <span>
#include <tuple>

namespace localemix {
namespace {

// Keeps a delay within the range of ShortDuration.
Duration ClampDelay(Duration delay) { return std::clamp<Duration>(delay, -1000s, 1000s); }

// Sorts the first `count` of `values`. Counting ranks vectorizes and has no branch to mispredict,
// so it takes a fraction of the time of std::sort.
template <typename Value, size_t kSize>
std::array<Value, kSize> SortDescending(const std::array<Value, kSize>& values, size_t count) {
  std::array<int32_t, kSize> ranks{};
  for (int32_t other = 0; other < static_cast<int32_t>(count); ++other) {
    const int32_t value = values[other].count();
#pragma GCC unroll 1
    for (int32_t index = 0; index < static_cast<int32_t>(kSize); ++index)
      ranks[index] += value + (other < index ? 1 : 0) > values[index].count() ? 1 : 0;
  }
  std::array<Value, kSize> sorted{};
  for (size_t index = 0; index < count; ++index) sorted[ranks[index]] = values[index];
  return sorted;
}

// In microseconds: 4, 5, 6, 7, 8, 10, 12, 14, 16, 20, ... 256 ms.
constexpr auto kBucketDepths = [] {
  std::array<int32_t, 25> depths{};
  for (size_t index = 0; index < depths.size(); ++index)
    depths[index] = static_cast<int32_t>(1000 * (4 + index % 4) << (index / 4));
  return depths;
}();

}  // namespace

void DelayEstimator::AddSample(TimePoint arrival, Duration delay) {
  delay = ClampDelay(delay);
  // The first interval may be a burst, whose delays fall without a change of route.
  if (const Duration excess = floor_ - delay - kJitterConfig.min_route_change;
      interval_count_ > 1 && excess > 0us && excess > (GetRepeatedDelay() - floor_) / 4)
    ShiftDelays(delay - floor_);

  if (arrival >= interval_end_) {
    OpenInterval(arrival, delay);
  } else if (delay > maxima_[0]) {
    maxima_[0] = delay;
  } else if (delay < minima_[0]) {
    minima_[0] = delay;
    if (delay >= floor_) return;
    floor_ = delay;
  } else {
    return;
  }
  is_outdated_ = true;
}

void DelayEstimator::ShiftDelays(Duration change) {
  if (!HasSamples()) return;
  for (ShortDuration& minimum : minima_) minimum = ClampDelay(minimum + change);
  for (ShortDuration& maximum : maxima_) maximum = ClampDelay(maximum + change);
  UpdateFloor();
  is_outdated_ = true;
}

void DelayEstimator::UpdateFloor() {
  floor_ = *std::min_element(minima_.begin(), minima_.begin() + interval_count_);
}

Duration DelayEstimator::GetMaxExcess() const {
  return std::max(kJitterConfig.max_excess, (GetRepeatedDelay() - floor_) / 4);
}

void DelayEstimator::OpenInterval(TimePoint arrival, Duration delay) {
  if (HasSamples()) CountStalls();
  FollowSlowerRoute();
  std::shift_right(minima_.begin(), minima_.end(), 1);
  std::shift_right(maxima_.begin(), maxima_.end(), 1);
  minima_[0] = maxima_[0] = delay;
  interval_count_ = std::min<size_t>(interval_count_ + 1, kWindowSize);
  UpdateFloor();
  interval_end_ = arrival + kJitterConfig.interval;
}

void DelayEstimator::FollowSlowerRoute() {
  // The route has changed in interval 2 if all later delays exceed those before it, by more than
  // they vary.
  constexpr size_t kChangeIndex = 2;
  if (interval_count_ <= kChangeIndex + 1) return;
  const auto [floor, ceiling] =
      std::pair(std::min(minima_[0], minima_[1]), std::max(maxima_[0], maxima_[1]));
  const Duration earlier_maximum = std::max(maxima_[3], maxima_[interval_count_ > 4 ? 4 : 3]);
  if (floor - earlier_maximum <= kJitterConfig.min_route_change + ceiling - floor) return;
  minima_[kChangeIndex] = floor;
  maxima_[kChangeIndex] = std::max(maxima_[kChangeIndex], floor);
  for (size_t index = kChangeIndex + 1; index < interval_count_; ++index) {
    maxima_[index] = ClampDelay(Duration{floor} + maxima_[index] - minima_[index]);
    minima_[index] = floor;
  }
}

void DelayEstimator::CountStalls() {
  const int32_t depth = (maxima_[0] - floor_).count();
  const int32_t previous_depth = interval_count_ > 1 ? (maxima_[1] - floor_).count() : 0;
  // Most streams never stall, and then leave the histogram out of the cache.
  has_stalls_ |= depth > kBucketDepths[0];
  if (!has_stalls_) return;
  has_stalls_ = false;
  for (size_t index = 0; index < kBucketCount; ++index) {
    float& count = stall_counts_[index];
    // Rounding a negligible count to 0 avoids subnormal numbers.
    count = count > 0.01F ? count * kJitterConfig.retention : 0;
    count += previous_depth <= kBucketDepths[index] && kBucketDepths[index] < depth ? 1.0F : 0.0F;
    has_stalls_ |= count > 0;
  }
}

Duration DelayEstimator::FindStallDepth(Duration min_depth) const {
  Duration depth = min_depth;
  for (size_t index = 0; index < kBucketCount && has_stalls_; ++index) {
    const Duration bucket_depth{kBucketDepths[index]};
    if (bucket_depth < min_depth) continue;
    if (stall_counts_[index] < kJitterConfig.min_recurrence) break;
    depth = bucket_depth;
  }
  return depth;
}

Duration DelayEstimator::FindRepeatedMaximum() const {
  const auto end = maxima_.begin() + interval_count_;
  const auto highest = std::max_element(maxima_.begin(), end);
  ShortDuration maximum = *std::min_element(maxima_.begin(), end);
  // An excursion lasts while the maxima are nearer to its peak than to the floor.
  const auto is_low = [&](Duration delay) { return delay - floor_ < *highest - delay; };
  auto first = std::find_if(std::reverse_iterator(highest), maxima_.rend(), is_low).base();
  auto last = std::find_if(highest, end, is_low);
  // The newest interval is incomplete, so it does not show the end of an excursion.
  if (first - maxima_.begin() < 2) std::tie(first, last) = std::pair(highest, highest + 1);
  for (auto other = maxima_.begin(); other != end; ++other) {
    if (first - other > 1 || other > last) maximum = std::max(maximum, *other);
  }
  // Stalls that are up to 2 s apart leave a maximum in the newer half of the window.
  return std::min(maximum, *std::max_element(maxima_.begin(),
                                             std::min(end, maxima_.begin() + kWindowSize / 2 + 1)));
}

bool DelayEstimator::HasRegularStalls(Duration low_maximum, Duration repeated_maximum) const {
  const Duration min_delay =
      low_maximum + (low_maximum - floor_) / 2 + kJitterConfig.max_steady_spread;
  const Duration max_delay = (low_maximum + repeated_maximum) / 2;
  const auto is_intermediate = [&](Duration delay) {
    return min_delay < delay && delay < max_delay;
  };
  return std::ranges::count_if(std::span(maxima_).first(interval_count_), is_intermediate) < 2;
}

void DelayEstimator::UpdateEstimate() const {
  const Duration repeated_maximum = FindRepeatedMaximum();
  const Duration depth = repeated_maximum - floor_;
  const auto sorted = SortDescending(maxima_, interval_count_);
  estimate_.median_maximum = std::min<Duration>(sorted[interval_count_ / 2], repeated_maximum);
  // Samples fall short of the bound of their distribution, in proportion to its width.
  const auto cover_delay = [&](Duration delay) {
    return delay + (delay - floor_) / 16 + kJitterConfig.min_margin;
  };
  estimate_.repeated_delay = cover_delay(repeated_maximum);
  // A delay that every packet of the last two intervals had is no stall.
  const Duration recent_minimum = std::min(minima_[0], minima_[interval_count_ > 1 ? 1 : 0]);
  Duration steady_delay = sorted[interval_count_ / 4];
  if (!HasRegularStalls(sorted[interval_count_ * 7 / 8], repeated_maximum)) {
    steady_delay =
        std::min(steady_delay, estimate_.median_maximum + kJitterConfig.max_steady_spread);
  } else if (depth > 2 * kJitterConfig.full_margin) {
    // No margin covers them, and an interval's maximum varies with the phase of its packets.
    steady_delay = repeated_maximum;
  }
  estimate_.required_delay =
      cover_delay(std::min(std::max(steady_delay, recent_minimum), repeated_maximum));
  // Buckets are up to a quarter of their depth apart.
  const Duration stall_depth = FindStallDepth(depth);
  estimate_.stall_delay = std::max<Duration>(
      estimate_.repeated_delay, floor_ + stall_depth +
                                    std::min(stall_depth, Duration{kBucketDepths.back()}) / 4 +
                                    kJitterConfig.min_margin);
}

}  // namespace localemix
