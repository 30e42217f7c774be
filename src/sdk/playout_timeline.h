#pragma once

// When the client library plays a scheduled mix. It handles no samples, so that load-test bots
// share it.

#include "client/client_observer.h"

namespace localemix {

// Playout runs this far behind the schedule. It covers the error of the DeviceClock, and a mix's
// way from the socket into the queue.
inline constexpr Duration kPlayoutMargin = 250us;

// How a mix follows the signal before it.
enum class MixJoin : uint8_t {
  kAfterGap,    // It starts at its play time, after concealment or silence.
  kContiguous,  // It starts where that signal ends, and resampling removes the difference.
  kSpliced,     // It starts near its play time, because whole pitch periods are removed.
};

// `lateness` is the number of samples from a mix's play time to the end of the signal before it.
MixJoin ChooseJoin(double lateness);
// Whether to cut out the `lateness` of a contiguous mix that catches up after an underrun. The
// underrun was audible anyway, and resampling would keep the pair late for up to half a second.
bool IsWorthCutting(double lateness);
// The speed at which to play a mix that starts `lateness` samples late. Within 1% of 1.
double ChoosePlayoutSpeed(double lateness);

// Applies those rules for an output device without drift or a buffer.
class PlayoutTimeline {
 public:
  // Call for each mix when the client delivers it. Returns when its first sample is played.
  TimePoint PlaceMix(TimePoint now, const ScheduledMix& mix);

 private:
  bool is_catching_up_ = false;  // From an underrun until a mix is contiguous.
  TimePoint signal_end_ = kDistantPast;
  TimePoint earliest_splice_ = kDistantPast;  // Keeps a mix from overtaking a late predecessor.
};

}  // namespace localemix
