#pragma once

#include <vector>

#include "base/time.h"

namespace localemix {

// A future instant at which the solver looks for pairs in range.
struct Lookahead {
  Duration time{};
  float range_margin = 0;  // Metres added to the hearing range, for the error of the prediction.
  float weight = 1;
};

// The cost model of Policy::kDeadline. A cost of 1 stands for one listener whose pairs are all
// feasible and all over budget. benchmarks/placement measures what each term gains.
struct DeadlineConfig {
  std::vector<Lookahead> lookaheads = {{500ms, 3, 1}, {4s, 7, 0.8F}};
  // The probability that a pair misses its budget reaches 1 when its route and the measured
  // overhead exceed the budget. On quiet hosts, it is 0 for a route that is shorter by this much.
  Duration lateness_ramp = 6ms;
  // The same for hosts that stall. Their short stalls raise the median overhead, and this ramp has
  // half of the weight when that exceeds an idle host's by `stall_excess`.
  Duration stall_ramp = 30ms;
  Duration stall_excess = 4ms;
  // A miss counts in full up to the first of these best routes, and in part up to the second.
  Duration feasible_route = 100500us;
  Duration marginal_route = 110500us;
  float marginal_weight = 0.07F;
  // The cost of 50 ms in excess of the best route. It grows with the square of the excess.
  float fairness_weight = 0.05F;
  // The probability that a pair's route is unfair rises from 0 to 1 between these excesses.
  Duration fair_excess = 38ms;
  Duration unfair_excess = 45ms;
  // The cost of an unfair route adapts between these bounds, so that about `max_unfair_share` of
  // the pairs in range, listener-weighted, have one.
  float min_unfair_weight = 0.1F;
  float max_unfair_weight = 1.5F;
  float max_unfair_share = 0.0075F;
  // The cost of a speaker who stands so near the edge of the range that the site would omit it for
  // its stale position. It outweighs the other pairs of a listener who may hear nobody else.
  float inaudible_weight = 20;
  // Each listener also hears a virtual speaker with its own delays, which keeps a listener without
  // neighbours near home. Must be positive.
  float virtual_speaker_weight = 0.1F;
  // The cost of a move to another site. It rises up to the second value while the solver proposes
  // more moves than `target_move_rate`, as it does if noisy delays or late hosts make many pairs
  // marginal.
  float handover_price = 0.02F;
  float max_handover_price = 0.2F;
  // Both are for each listener and minute. The second is a hard limit, with a burst of this share
  // of the listeners.
  float target_move_rate = 0.3F;
  float max_move_rate = 0.4F;
  float max_move_burst = 0.05F;
  // A move that gains this much beyond its price counts against neither rate.
  float min_urgent_gain = 0.3F;
  // What a site costs rises from 0 to `busy_site_cost` between these utilizations, because queues
  // in a busy mixer delay all of its listeners.
  float min_busy_utilization = 0.6F;
  float max_busy_utilization = 0.85F;
  float busy_site_cost = 0.1F;
  // A move also costs this share of what the listener loses because its best site is full. Its
  // pairs have missed already, so it is not swapped for a listener who would lose nearly as much.
  float sunk_cost_share = 0.3F;
  // How often a listener may return to its nearest site free of charge. This bounds the number of
  // overrides, and refills a returning site.
  Duration return_interval = 60s;
  // A standby beyond the nearest site keeps the sum of the listener's one-way delays to it and to
  // the holder within this. A failover takes twice that sum, plus about 250 ms.
  Duration max_failover_route = 130ms;
};

}  // namespace localemix
