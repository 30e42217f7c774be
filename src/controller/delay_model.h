#pragma once

#include "map/locale_map.h"
#include "placement/placement_input.h"
#include "placement/route_model.h"
#include "protocol/notice.h"

namespace localemix {

// An allowance for forwarding, mixing, encoding, and the buffers' margin beyond the jitter bounds.
inline constexpr Duration kProcessingDelay = 5ms;

struct PairEstimate {
  PairRoute route;
  PairRoute best_route;
  Duration mix_wait{};  // The longest wait of a frame for the listener's next mix.

  Duration GetMouthToEarDelay() const {
    return kFrameDuration + 2 * kCodecLookAhead + route.GetDelay() + mix_wait + kProcessingDelay;
  }
  // Nullopt if the pair is within kDelayBudget, and kPhysics if no placement could achieve that.
  std::optional<DelayCause> FindOverBudgetCause() const;
};

// Estimates a pair's delay from measured link delays and the mixers that now hold its leases.
class DelayModel {
 public:
  DelayModel(const LocaleMap& map, const PlacementInput& input);

  // Nullopt if a mixer is no longer a member, or a leg of the route is unmeasured.
  std::optional<PairEstimate> EstimatePair(const ReportedListener& speaker,
                                           const ReportedListener& listener) const;

 private:
  const LocaleMap& map_;
  RouteModel routes_;
};

}  // namespace localemix
