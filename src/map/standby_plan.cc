#include "map/standby_plan.h"

#include "base/random.h"

namespace localemix {

SiteDelays StandbyPlan::ApplyPrices(PlayerId player_id, SiteDelays delays) const {
  // One step of a price then moves at most a sixteenth of the players.
  constexpr int kMaxDither = ToCompactDelay(16ms);
  const auto add_delay = [&](SiteId site, int amount) {
    const int delay = delays.GetDelay(site);
    if (delay != kUnreachable) delays.SetDelay(site, std::min(delay + amount, kUnreachable - 1));
  };
  Random random(HashInteger(ToInteger(player_id)));
  for (size_t index = 0; index < delays.delays.size(); ++index) {
    if (index == ToInteger(id)) delays.delays[index] = kUnreachable;
    add_delay(static_cast<SiteId>(index), static_cast<int>(random() % kMaxDither));
  }
  for (const StandbyPrice& price : prices)
    add_delay(price.site, ToCompactDelay(price.delay_ms * 1ms));
  return delays;
}

void ApplyStandbyHint(std::optional<SiteId> site, SiteDelays& delays) {
  if (site && delays.GetDelay(*site) != kUnreachable) delays.SetDelay(*site, 0);
}

}  // namespace localemix
