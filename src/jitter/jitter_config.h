#pragma once

#include "base/time.h"

namespace localemix {

// For state that each frame reads. It holds over half an hour.
using ShortDuration = std::chrono::duration<int32_t, Duration::period>;

// The settings of the mixer's and the client's buffers. journal/jitter-buffers.md has their effect
// on glitches and on missed pairs.
struct JitterConfig {
  // DelayEstimator keeps the extremes of intervals of this length. Its window of 16 intervals
  // holds two stalls that are 2 s apart.
  Duration interval = 250ms;
  // The share of the stall histogram that survives an interval: a half-life of 22 s.
  float retention = 1 - 1.0F / 128;
  // A delay recurs if its decayed count reaches this. A single stall counts 1.
  float min_recurrence = 1.25F;
  // Irregular stalls raise the required delay by at most this much above the median of the
  // intervals' maxima.
  Duration max_steady_spread = 2ms;
  // A packet that is faster than all recent ones by this much has taken a new route.
  Duration min_route_change = 2ms;
  // A client expects reordering for this long after it has last seen any.
  Duration reorder_memory = 60s;

  // Each buffer's margin for a pair with no spare delay. It covers timer error and clock drift.
  Duration min_margin = 750us;
  // Each buffer's margin for a pair with enough spare delay. It covers a host stall of 10 ms.
  Duration full_margin = 11ms;
  // StallMargin grows by this after a late packet, and shrinks by 1 us after any other. So it
  // settles where one packet in 2,000 is late by half of it.
  Duration stall_margin_step = 2ms;
  // The margin of a client for whom a marginal pair may start at any time. It covers a packet that
  // is 5 ms late.
  Duration distant_margin = 5750us;
  // What a mixer adds at most to the uplink's jitter and to the latest delays. A frame that waits
  // longer may find its listener out of range.
  Duration max_mixer_margin = 40ms;
  // During speech, a buffer splices out an excess over its target only beyond this, and beyond a
  // quarter of the jitter.
  Duration max_excess = 10ms;
  // A buffer adds at most this to the newest packet's delay in the network. Longer stalls are
  // outages, and a frame that waited for them would have a stale position.
  Duration max_depth = 180ms;
  // Resampling changes the duration of a mix by at most 1 part in this many.
  int resampling_divisor = 200;

  // The base delays of marginal pairs, whose routes take 100 to 125 ms. A pair's base delay is its
  // mouth-to-ear delay with minimal margins and no wait for a mix.
  Duration min_marginal_delay = 126ms;
  Duration max_marginal_delay = 157ms;
  // The stalls of a listener's downlink make a pair marginal that is up to this much faster.
  Duration max_marginal_stall = 25ms;
  // What margins and the wait for a mix should add to a marginal pair's base delay at most.
  Duration marginal_allowance = 9ms;
  // A listener who is at least this far from some site expects marginal pairs.
  Duration min_distant_site_delay = 75ms;
  // A pair with a longer measured best route is not worth mixes of 5 ms.
  Duration max_feasible_route = 103ms;
  // Nor is one with a longer best route than this worth a splice, which disturbs other voices.
  Duration max_spliced_route = 103ms;
  // Bounds the error of a mouth-to-ear estimate, which adds up the clock offsets along a route.
  Duration estimate_error = 1ms;
  // A listener's buffer follows a pair for about this long after its last frame,
  // because its next spurt may start while another speaker prevents an inaudible change.
  Duration pair_timeout = 60s;
};

inline constexpr JitterConfig kJitterConfig;

}  // namespace localemix
