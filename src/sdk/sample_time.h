#pragma once

// Conversions between time and samples at kSampleRate.

#include "protocol/media.h"

namespace localemix {

using SampleDuration = std::chrono::duration<double, std::ratio<1, kSampleRate>>;

constexpr double ToSamples(Duration duration) { return SampleDuration(duration).count(); }

constexpr Duration FromSamples(double sample_count) {
  return std::chrono::round<Duration>(SampleDuration(sample_count));
}

// The index of the sample that contains `time`, on a timeline that starts at TimePoint{}.
constexpr int64_t ToSampleIndex(TimePoint time) {
  using WholeSamples = std::chrono::duration<int64_t, SampleDuration::period>;
  return std::chrono::floor<WholeSamples>(time.time_since_epoch()).count();
}

}  // namespace localemix
