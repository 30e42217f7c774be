#include "jitter/spare_delay.h"

#include "jitter/jitter_config.h"
#include "protocol/media.h"

namespace localemix {

bool IsMarginalDelay(Duration base_delay, Duration stall_depth) {
  return base_delay + std::min(stall_depth, kJitterConfig.max_marginal_stall) >=
             kJitterConfig.min_marginal_delay &&
         base_delay <= kJitterConfig.max_marginal_delay;
}

SpareDelay ComputeSpareDelay(Duration base_delay, Duration best_route) {
  const JitterConfig& config = kJitterConfig;
  // The allowance grows gradually on both sides, because a route can change during a spurt.
  SpareDelay spare{.allowance = std::max({config.min_marginal_delay - base_delay,
                                          base_delay - config.max_marginal_delay, Duration{}}) +
                                config.marginal_allowance};
  if (base_delay > kDelayBudget + config.estimate_error) return spare;
  Duration rest = std::max(kDelayBudget - config.estimate_error - base_delay, Duration{});
  // Clock offsets have about three times that error on new links, as after a failover.
  rest -= std::min(rest / 4, 2 * config.estimate_error);
  spare.LimitTo(
      {rest, best_route <= config.max_spliced_route ? rest : SpareDelay::kUnlimited, rest});
  return spare;
}

}  // namespace localemix
