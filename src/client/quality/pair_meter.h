#pragma once

#include "client/client_observer.h"
#include "client/playout/player_table.h"
#include "protocol/quality_report.h"

namespace localemix {

// Decides which of a listener's pairs miss the delay budget, as the load test does: by the 99th
// percentile of each pair, with the pairs of few frames pooled into one.
class PairMeter {
 public:
  // In a larger crowd, the speakers who were heard first stand for all.
  static constexpr size_t kMaxPairCount = 128;

  void AddFrame(const FrameTiming& frame, Duration downlink_delay);
  // The mixer has refused some speakers, who count as one missed pair.
  void AddRefusal() { refusal_age_ = 0; }
  // Judges the last kPairWindowIntervals, and starts the next interval.
  PairCounts EndInterval();

 private:
  struct FrameCounts {
    uint32_t frame_count = 0;
    uint32_t late_count = 0;        // Absent frames included.
    uint32_t long_route_count = 0;  // The late ones that are mainly due to their route.

    FrameCounts& operator+=(const FrameCounts& other);
    bool IsMissed() const { return late_count > frame_count / 100; }
  };
  struct Pair {
    PlayerId id{};
    // Each is indexed by the interval, modulo its size.
    std::array<FrameCounts, kPairWindowIntervals> feasible_frames{};
    std::array<FrameCounts, kPairWindowIntervals> infeasible_frames{};
    Duration lowest_route =
        1h;  // Of the present interval. Stalls lengthen only some frames' route.
  };

  PlayerTable<Pair> pairs_;
  size_t interval_index_ = 0;
  size_t refusal_age_ = kPairWindowIntervals;  // In intervals.
};

}  // namespace localemix
