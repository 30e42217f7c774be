#pragma once

#include <algorithm>

#include "lease/lease_timing.h"
#include "protocol/media.h"

namespace localemix {

// The fixed parts of a client's timers. Their users add the measured round trip, and the jitter
// bound and loss allowance of AccessEstimator. Exclusivity depends on none of them.
struct ClientTiming {
  // Packets.

  // A mixer answers any uplink packet with its next keepalive, which may be a few slots late.
  Duration max_reply_delay = kKeepaliveInterval + 10ms;
  // A link whose answers are overdue sends ever less often, down to one packet in this interval.
  Duration max_retry_interval = 250ms;
  // What a lease makes up for at most if the stamp of its grant is old.
  Duration max_stamp_age = 250ms;
  // Between two Hellos to one mixer: repeated requests, and probes that confirm a delay.
  Duration hello_interval = 100ms;
  // Where a pose would be stale before the next keepalive. A frame carries a pose too.
  Duration distant_pose_interval = kFrameDuration + 5ms;
  // Behind a standing queue. A lease still outlasts one lost packet.
  Duration congested_pose_interval = kKeepaliveInterval * 3 / 2;
  // A holder takes a longer pause for an uplink gap.
  Duration max_holder_retry_interval = 2 * kKeepaliveInterval;
  // What longer intervals may add to any failover during and after congestion.
  Duration congested_allowance = 180ms;
  // Between the answers of a mixer that only forwards voice.
  Duration ingress_reply_interval = 200ms;
  // A player counts as silent after this long without a voice frame.
  Duration min_silence_time = 60ms;
  // Longer intervals may lengthen a failover up to this. The rest of 600 ms is for the new holder.
  Duration max_planned_gap = 470ms;
  // With more loss, two poses in a row would too often be lost.
  float max_relaxed_loss_rate = 0.005F;

  // Measurement.

  Duration jitter_window = 1s;  // A stall that recurs more often counts as jitter.
  // With these limits, a failover on the worst link still fits in the longest permitted gap.
  Duration max_jitter_bound = 250ms;
  Duration max_loss_allowance = 5 * kKeepaliveInterval;
  // Leaves placement 2 s to use a link within 5 s of its becoming faster.
  Duration probe_interval = 2800ms;
  // For a site whose delay is at its lowest. Twice that if it is distant or a link measures it.
  Duration slow_probe_interval = 4 * probe_interval;
  Duration search_probe_interval = 25ms;     // Between the probes of a search, to any mixers.
  Duration max_backbone_round_trip = 400ms;  // By which one site can be farther than another.
  Duration min_round_trip_excess = 150ms;    // See GetRoundTripLimit.

  // Failure detection.

  // The holder is suspect after a second missing keepalive.
  Duration failure_timeout = kKeepaliveInterval + max_reply_delay;
  // The longest interval between two packets on a polled link, loss and jitter aside.
  Duration max_packet_interval = max_reply_delay + 15ms;
  // A link closes once an answer is overdue by this much, and another mixer answers.
  Duration link_timeout = 1200ms;
  Duration shared_link_timeout = 2500ms;  // The same while none does. A mixer's is 3 s.
  Duration retry_interval = 500ms;        // Until a mixer that has not answered is tried again.
  // An unused link stays open for its last notices, and in case the next plan needs it again.
  Duration linger_time = 1500ms;
  // A talk spurt keeps a route for this long after the plan has dropped it. Most end sooner.
  Duration route_retention_time = 5s;
  // A holder that fails this soon after the client's start or the previous failure extends that
  // gap.
  Duration repeated_failure_window = 3s;
  // A join that has attached by then waits for its first grant, and not for the eviction delay.
  Duration max_referred_attach_time = 450ms;
  // Any further time until the first emission is reported as incomplete.
  Duration max_join_time = 2s;
  // The longest that a client stays on TLS although UDP answers again.
  Duration max_fallback_duration = 10min;

  // Leases last the round trip plus one of these margins.

  // A stamp waits for the next uplink packet, and two packets may be lost.
  Duration lease_margin = max_reply_delay + 3 * kKeepaliveInterval;
  // For a client that renews at each stamp. The lease lapses for a moment if a packet is lost.
  Duration short_lease_margin = max_reply_delay + kFrameDuration;
};

inline constexpr ClientTiming kClientTiming;

// From this round trip on, the mixer's newest position is stale for most of the time, and arrives
// much later than over `round_trip`.
constexpr Duration GetRoundTripLimit(Duration round_trip) {
  return std::max<Duration>(2 * kMaxPositionAge - kClientTiming.distant_pose_interval,
                            round_trip + kClientTiming.min_round_trip_excess);
}

}  // namespace localemix
