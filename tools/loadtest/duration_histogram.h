#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <numeric>

#include "base/serialization.h"

namespace localemix {

struct DurationHistogram {
  static constexpr Duration kBucketWidth = 100us;

  std::array<uint64_t, 1000> counts{};  // The last bucket has no upper bound.
  Duration max{};
  LOCALEMIX_FIELDS(counts, max)

  void AddSample(Duration value) {
    ++counts[std::clamp<int64_t>(value / kBucketWidth, 0, std::ssize(counts) - 1)];
    max = std::max(max, value);
  }
  void MergeFrom(const DurationHistogram& other) {
    std::ranges::transform(counts, other.counts, counts.begin(), std::plus());
    max = std::max(max, other.max);
  }

  uint64_t CountSamples() const { return std::reduce(counts.begin(), counts.end()); }
  // Rounded up to the end of its bucket. 0 without samples.
  Duration GetPercentile(uint64_t percent) const {
    const uint64_t total = CountSamples();
    size_t bucket_count = 0;
    for (uint64_t covered = 0; covered * 100 < total * percent;) covered += counts[bucket_count++];
    return bucket_count * kBucketWidth;
  }
};

}  // namespace localemix
