#pragma once

#include <algorithm>
#include <utility>

#include "client/client_timing.h"

namespace localemix {

// Detects lasting, heavy jitter on one link, from the range of the round trips in each window. A
// stall or a change of route widens that range in at most two windows.
class JitterDetector {
 public:
  static constexpr Duration kWindowDuration = 250ms;

  // Samples with the same `arrival` count as one.
  void AddSample(TimePoint arrival, Duration round_trip) {
    if (std::exchange(last_arrival_, arrival) != arrival) {
      if (current_.sample_count >= kMinSampleCount && arrival >= window_end_) CloseWindow();
      if (current_.sample_count++ == 0) window_end_ = arrival + kWindowDuration;
    }
    current_.lowest = std::min(current_.lowest, round_trip);
    current_.highest = std::max(current_.highest, round_trip);
  }

  // True from the first window with jitter on.
  bool HasRecentJitter() const { return score_ > 0; }
  bool HasLastingJitter() const { return has_lasting_jitter_; }
  // These two cover the current and the previous window.
  bool IsSteady() const {
    return GetPeakRoundTrip() - kMaxSteadyRange < std::min(current_.lowest, previous_.lowest);
  }
  Duration GetPeakRoundTrip() const { return std::max(current_.highest, previous_.highest); }

 private:
  struct Window {
    Duration lowest = Duration::max();
    Duration highest{};
    int sample_count = 0;
  };

  static constexpr Duration kMinJitterRange = kClientTiming.min_round_trip_excess;
  static constexpr Duration kMaxSteadyRange = kMinJitterRange / 2;
  static constexpr int kMinSampleCount = 4;
  static constexpr int kMinLastingScore = 3;
  static constexpr int kMaxScore = 8;

  void CloseWindow() {
    const bool has_jitter = current_.highest - current_.lowest >= kMinJitterRange;
    score_ = std::clamp(score_ + (has_jitter ? 1 : -1), 0, kMaxScore);
    has_lasting_jitter_ = score_ >= (has_lasting_jitter_ ? 1 : kMinLastingScore);
    previous_ = current_;
    current_ = {};
  }

  Window current_;
  Window previous_;
  TimePoint window_end_{};
  TimePoint last_arrival_ = kDistantPast;
  int score_ = 0;  // Rises by 1 for a window with jitter, and falls by 1 for any other.
  bool has_lasting_jitter_ = false;
};

}  // namespace localemix
