#include "peer/relay_selection.h"

namespace localemix {
namespace {

constexpr int kHopCost = ToCompactDelay(1ms);
constexpr int kSwitchMargin = ToCompactDelay(1ms);

}  // namespace

RelayChoice SelectRelaySite(const SiteDelays& local_delays, const SiteMatrix& matrix,
                            std::span<const SiteId> candidates, SiteId destination,
                            const RelayChoice& previous, const SitePenalties& penalties) {
  RelayChoice choice;
  int best_score = kUnreachable;
  int best_delay = kUnreachable;
  for (const SiteId site : candidates) {
    if (site == destination) continue;
    const int delay = local_delays.GetDelay(site) + kHopCost + penalties[ToInteger(site)] +
                      matrix[ToInteger(site)].GetDelay(destination);
    const int score = delay + (site == previous.site ? 0 : kSwitchMargin);
    if (score >= best_score) continue;
    choice.site = site;
    best_score = score;
    best_delay = delay;
  }
  choice.is_faster =
      best_delay + (previous.is_faster ? 0 : kSwitchMargin) < local_delays.GetDelay(destination);
  return choice;
}

}  // namespace localemix
