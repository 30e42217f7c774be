#pragma once

#include "loadtest/duration_histogram.h"
#include "testbed/testbed.h"

namespace localemix {

// How closely the link emulation kept its schedule.
struct EmulationQuality {
  // Beyond this, the emulator would cause failovers, so the run is invalid.
  static constexpr Duration kMaxLateness = 250ms;

  DurationHistogram lateness;      // Of each datagram.
  uint64_t dropped_datagrams = 0;  // By the emulator's own sockets.
  DurationHistogram transit;       // Of each bundle from another host.
  uint64_t sent_bundles = 0;       // With repeats and requests.
  uint64_t lost_bundles = 0;
  LOCALEMIX_FIELDS(lateness, dropped_datagrams, transit, sent_bundles, lost_bundles)

  void MergeFrom(const EmulationQuality& other);
  // Adds diagnostics, and a reason why the run is invalid if the emulator fell behind.
  void AppendVerdict(RunOutcome& outcome) const;
};

}  // namespace localemix
