#pragma once

#include <absl/container/flat_hash_set.h>

#include "placement/deadline_config.h"
#include "placement/problem.h"
#include "placement/transportation.h"

namespace localemix {

// The optimum that one solve has found.
struct SiteOptimum {
  const SiteCosts& costs;
  const SitePrices& prices;
  std::span<const int> limits;
};

struct MoveSummary {
  size_t optional_count = 0;  // The new optional moves, whether or not the budget allowed them.
  // By SiteIndex: the highest gain of a move that waits for the site's room.
  std::array<double, kMaxSites> max_waiting_gains{};
};

// Bounds the moves between sites that the solver orders, whatever the reports say. A move needs
// measured room in its target, and those that gain the most go first. It is optional, and comes
// out of a budget, unless it relieves an overfull site or has a high gain.
class MoveLimiter {
 public:
  explicit MoveLimiter(const DeadlineConfig& config) : config_(config) {}

  // Resets the `sites` of the listeners who must wait to their present ones.
  MoveSummary LimitMoves(const PlacementProblem& problem, const SiteOptimum& optimum,
                         std::span<SiteIndex> sites);

 private:
  // Refills the token bucket of the optional moves, and returns its size.
  double RefillTokens(size_t listener_count);

  DeadlineConfig config_;
  double used_token_count_ = 0;
  size_t listener_count_ = 0;                                // Of the previous call.
  absl::flat_hash_set<std::pair<PlayerId, SiteId>> orders_;  // The moves that are pending.
};

}  // namespace localemix
