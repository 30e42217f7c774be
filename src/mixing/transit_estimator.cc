#include "mixing/transit_estimator.h"

#include <algorithm>

namespace localemix {
namespace {

constexpr Duration kMaxSpread = 200ms;
// The first bucket has no median to reject an outlier.
constexpr Duration kMaxInitialSpread = 20ms;
constexpr Duration kMinRouteChange = 2ms;
constexpr int kSlowFramesPerRouteChange = 4;

template <size_t Size>
Duration FindLowerMedian(std::array<Duration, Size> values, size_t count) {
  const auto median = values.begin() + (count - 1) / 2;
  std::nth_element(values.begin(), median, values.begin() + count);
  return *median;
}

}  // namespace

void TransitEstimator::AddTransit(Duration transit) {
  const size_t bucket_number = frame_count_ / kFramesPerBucket;
  if (bucket_number > 0) FollowRouteChange(transit);

  const bool opens_bucket = frame_count_ % kFramesPerBucket == 0;
  open_minimum_ = opens_bucket ? transit : std::min(open_minimum_, transit);
  open_maximum_ = opens_bucket ? transit : std::max(open_maximum_, transit);
  if (++frame_count_ % kFramesPerBucket != 0 && bucket_number > 0) return;

  minima_[bucket_number % kBucketCount] = open_minimum_;
  maxima_[bucket_number % kBucketCount] = open_maximum_;
  UpdateEstimate(std::min(bucket_number + 1, kBucketCount));
}

// A new route moves the whole distribution, so the history is shifted and its spread is kept.
void TransitEstimator::FollowRouteChange(Duration transit) {
  const Duration threshold = kMinRouteChange + spread_ / 4;
  slow_frame_count_ = transit > GetUpperBound() + threshold ? slow_frame_count_ + 1 : 0;
  if (transit >= floor_ - threshold && slow_frame_count_ < kSlowFramesPerRouteChange) return;

  const Duration shift = transit - (floor_ + spread_ / 4);
  for (Duration& minimum : minima_) minimum += shift;
  for (Duration& maximum : maxima_) maximum += shift;
  floor_ += shift;
  slow_frame_count_ = 0;
}

void TransitEstimator::UpdateEstimate(size_t bucket_count) {
  floor_ = FindLowerMedian(minima_, bucket_count);
  // The median extremes of 8 uniform samples lie at 8.3% and 91.7% of the distribution's width.
  const Duration range = FindLowerMedian(maxima_, bucket_count) - floor_;
  spread_ = std::min(range + range / 10, bucket_count == 1 ? kMaxInitialSpread : kMaxSpread);
}

}  // namespace localemix
