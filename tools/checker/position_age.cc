#include "checker/position_age.h"

#include "checker/thresholds.h"

namespace localemix {
namespace {

Duration GetTransitDelay(const RunFacts& facts, const PlayerFacts& player,
                         const PlayerFacts& listener, Duration time) {
  const Duration downlink_delay = facts.GetHolderDelay(listener, time);
  if (&player == &listener) return downlink_delay;
  const std::optional<SiteId> site = facts.FindHolderSite(listener, time);
  if (!site) return {};
  // The holders' route may cross a link that is cut, and a player who joins has none yet. No
  // position arrives sooner than by the best route.
  Duration delay{};
  for (const Duration route :
       {facts.GetHolderRoute(player, listener, time),
        facts.GetNetwork(time).GetBestRoute(player.route_end, *site, listener.route_end)}) {
    if (route < InjectedNetwork::kNoRoute) delay = std::max(delay, route - downlink_delay);
  }
  return delay;
}

// Returns the longest time without a delivered packet, if one is sent at least once in `period`.
Duration FindLongestSilence(std::span<const Duration> drop_times, Duration period) {
  IntervalList bursts;
  for (const Duration time : drop_times) AppendInterval(bursts, {time, time}, period * 3 / 2);
  Duration longest = period;
  for (const Interval burst : bursts) longest = std::max(longest, burst.GetLength() + 2 * period);
  return longest;
}

}  // namespace

Duration BoundPositionAge(const RunFacts& facts, const PlayerFacts& player,
                          const PlayerFacts& listener, Interval capture_times) {
  const Interval nearby = capture_times.Widen(thresholds::kFailoverLookBack);
  Duration transit{};
  for (const Duration time : {nearby.start, capture_times.start, capture_times.end, nearby.end})
    transit = std::max(transit, GetTransitDelay(facts, player, listener, time));
  return transit + FindLongestSilence(FindTimes(player.history.dropped_uplink_times, nearby),
                                      thresholds::kPacketPeriod);
}

}  // namespace localemix
