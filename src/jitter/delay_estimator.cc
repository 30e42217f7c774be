#include "jitter/delay_estimator.h"

#include <algorithm>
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

}  // namespace

// 4, 5, 6, 7, 8, 10, 12, 14, 16, 20, ... 224 ms.
Duration DelayEstimator::GetBucketDepth(size_t bucket_index) {
  return 1ms * static_cast<int>((4 + bucket_index % 4) << (bucket_index / 4));
}

void DelayEstimator::AddSample(TimePoint arrival, Duration delay) {
  delay = ClampDelay(delay);
  // The first interval may be a burst, whose delays fall without a change of route.
  if (interval_count_ > 1 &&
      floor_ - delay > kJitterConfig.min_route_change + (repeated_delay_ - floor_) / 4)
    ShiftDelays(delay - floor_);

  if (arrival >= interval_end_) {
    OpenInterval(arrival, delay);
  } else if (delay > maxima_[0]) {
    maxima_[0] = delay;
  } else if (delay < minima_[0]) {
    minima_[0] = delay;
    if (delay >= floor_) return;
  } else {
    return;
  }
  UpdateEstimate();
}

void DelayEstimator::ShiftDelays(Duration change) {
  if (!HasSamples()) return;
  for (ShortDuration& minimum : minima_) minimum = ClampDelay(minimum + change);
  for (ShortDuration& maximum : maxima_) maximum = ClampDelay(maximum + change);
  UpdateEstimate();
}

Duration DelayEstimator::GetMaxExcess() const {
  return std::max(kJitterConfig.max_excess, (repeated_delay_ - floor_) / 4);
}

void DelayEstimator::OpenInterval(TimePoint arrival, Duration delay) {
  if (HasSamples()) CountStalls();
  FollowSlowerRoute();
  std::shift_right(minima_.begin(), minima_.end(), 1);
  std::shift_right(maxima_.begin(), maxima_.end(), 1);
  minima_[0] = maxima_[0] = delay;
  interval_count_ = std::min(interval_count_ + 1, kWindowSize);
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
  const Duration depth = maxima_[0] - floor_;
  const Duration previous_depth = interval_count_ > 1 ? maxima_[1] - floor_ : Duration{};
  for (size_t index = 0; index < kBucketCount; ++index) {
    const Duration bucket_depth = GetBucketDepth(index);
    float& count = stall_counts_[index];
    // Rounding a negligible count to 0 avoids subnormal numbers.
    count = count > 0.01F ? count * kJitterConfig.retention : 0;
    if (previous_depth <= bucket_depth && bucket_depth < depth) ++count;
  }
}

Duration DelayEstimator::FindStallDepth(Duration min_depth) const {
  Duration depth = min_depth;
  for (size_t index = 0; index < kBucketCount; ++index) {
    if (GetBucketDepth(index) < min_depth) continue;
    if (stall_counts_[index] < kJitterConfig.min_recurrence) break;
    depth = GetBucketDepth(index);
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

void DelayEstimator::UpdateEstimate() {
  floor_ = *std::min_element(minima_.begin(), minima_.begin() + interval_count_);
  const Duration depth = FindRepeatedMaximum() - floor_;
  const auto sorted = SortDescending(maxima_, interval_count_);
  median_maximum_ = std::min<Duration>(sorted[interval_count_ / 2], floor_ + depth);
  // Samples fall short of the bound of their distribution, in proportion to its width.
  const auto cover_depth = [&](Duration covered) {
    return floor_ + covered + covered / 16 + kJitterConfig.min_margin;
  };
  repeated_delay_ = cover_depth(depth);
  // A delay that every packet of the last two intervals had is no stall.
  const Duration recent_minimum = std::min(minima_[0], minima_[interval_count_ > 1 ? 1 : 0]);
  const Duration steady_depth =
      std::max<Duration>(sorted[interval_count_ / 4], recent_minimum) - floor_;
  // Deeper stalls are the link's, and an interval's maximum varies with the phase of its packets.
  const bool is_host_noise = depth <= 2 * kJitterConfig.full_margin;
  required_delay_ = is_host_noise ? cover_depth(std::min(steady_depth, depth)) : repeated_delay_;
  // Buckets are up to a quarter of their depth apart.
  const Duration stall_depth = FindStallDepth(depth);
  stall_delay_ =
      std::max(repeated_delay_, floor_ + stall_depth +
                                    std::min(stall_depth, GetBucketDepth(kBucketCount)) / 4 +
                                    kJitterConfig.min_margin);
}

}  // namespace localemix
