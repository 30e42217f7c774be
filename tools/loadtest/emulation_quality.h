#pragma once

#include "testbed/testbed.h"

namespace localemix {

// How closely the link emulation kept its schedule.
struct EmulationQuality {
  // Beyond this, the emulator would cause failovers, so the run is invalid.
  static constexpr Duration kMaxLateness = 250ms;
  static constexpr Duration kBucketWidth = 100us;

  std::array<uint64_t, 1000> lateness_counts{};  // Datagrams. The last bucket has no upper bound.
  Duration max_lateness{};
  uint64_t dropped_datagrams = 0;  // By the emulator's own sockets.
  LOCALEMIX_FIELDS(lateness_counts, max_lateness, dropped_datagrams)

  void RecordLateness(Duration lateness) {
    ++lateness_counts[std::clamp<int64_t>(lateness / kBucketWidth, 0, lateness_counts.size() - 1)];
    max_lateness = std::max(max_lateness, lateness);
  }
  void MergeFrom(const EmulationQuality& other);
  // Adds diagnostics, and a reason why the run is invalid if the emulator fell behind.
  void AppendVerdict(RunOutcome& outcome) const;
};

}  // namespace localemix
