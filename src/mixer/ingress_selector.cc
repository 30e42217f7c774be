#include "mixer/ingress_selector.h"

#include <algorithm>

namespace localemix {
namespace {

// An uplink serves a destination only if it saves more than this.
constexpr int kMinNewSaving = ToCompactDelay(2ms);
constexpr int kMinKeptSaving = ToCompactDelay(1ms);
// Below this, a speaker's delay to a listener's site hardly ever decides the budget.
constexpr int kHarmlessDelay = ToCompactDelay(35ms);
// Between these, a saving often decides the budget. Elsewhere it mostly aids fairness.
constexpr int kMinDecisiveDelay = ToCompactDelay(70ms);
constexpr int kMaxDecisiveDelay = ToCompactDelay(115ms);
constexpr int kDecisiveWeight = 10;

int ComputeCost(int route) {
  return route + kDecisiveWeight * std::clamp(route, kMinDecisiveDelay, kMaxDecisiveDelay);
}

int ComputeGain(int current_route, int new_route, int min_saving) {
  return std::max(
      ComputeCost(current_route) - ComputeCost(std::max(new_route, kHarmlessDelay) + min_saving),
      0);
}

}  // namespace

void IngressSelector::SetSiteMatrix(TimePoint now, const SiteMatrix& matrix) {
  for (size_t from = 0; from < kMaxSites; ++from) {
    lowest_[from].AddSample(now, matrix[from]);
    for (size_t to = 0; to < kMaxSites; ++to) {
      direct_[from][to] = from == to ? 0 : matrix[from].GetDelay(static_cast<SiteId>(to));
    }
  }
  relayed_ = direct_;
  for (size_t from = 0; from < kMaxSites; ++from) {
    for (size_t relay = 0; relay < kMaxSites; ++relay) {
      if (direct_[from][relay] == kUnreachable) continue;
      for (size_t to = 0; to < kMaxSites; ++to) {
        relayed_[from][to] =
            std::min(relayed_[from][to], direct_[from][relay] + direct_[relay][to]);
      }
    }
  }
}

SiteDelays IngressSelector::CompleteDelays(const SiteDelays& measured) const {
  SiteDelays completed = measured;
  for (size_t index = 0; index < kMaxSites; ++index) {
    const auto site = static_cast<SiteId>(index);
    if (measured.GetDelay(site) != kUnreachable) continue;
    // Delays violate that inequality more on longer detours, so only the nearest site counts.
    const SiteId nearest = measured.FindNearestSite();
    const int link = lowest_[ToInteger(nearest)].GetDelays().GetDelay(site);
    if (link == kUnreachable || measured.GetDelay(nearest) == kUnreachable) continue;
    // The detour through `site` can be faster than the measured direct path, rarely by a quarter.
    completed.SetDelay(site, std::max(measured.GetDelay(nearest) * 3 / 4 - link, 0));
  }
  return completed;
}

SiteDelays IngressSelector::ComputeBestDelays(const SiteDelays& speaker_delays) const {
  SiteDelays best = speaker_delays;
  for (size_t ingress = 0; ingress < best.delays.size(); ++ingress) {
    for (size_t to = 0; to < best.delays.size(); ++to) {
      // A link that was never measured is no evidence of a long route.
      const int link = lowest_[ingress].GetDelays().GetDelay(static_cast<SiteId>(to));
      const int route = speaker_delays.delays[ingress] + (link == kUnreachable ? 0 : link);
      best.delays[to] = std::min<int>(best.delays[to], route);
    }
  }
  return best;
}

IngressSites IngressSelector::SelectSites(const IngressRequest& request) const {
  IngressSites selected;
  Row routes = ComputeRoutes(request.speaker_delays, request.holder_site);
  while (!selected.full()) {
    IngressSite best;
    int best_gain = 0;
    ForEachSiteIndex(request.candidates, [&](int index) {
      IngressSite candidate{static_cast<SiteId>(index)};
      const Row candidate_routes = ComputeRoutes(request.speaker_delays, candidate.site);
      const bool is_current = (request.current_sites & ToSiteMask(candidate.site)) != 0;
      const int min_saving =
          (is_current ? kMinKeptSaving : kMinNewSaving) + request.penalties[index];
      int total_gain = 0;
      ForEachSiteIndex(request.destinations, [&](int to) {
        const int gain = ComputeGain(routes[to], candidate_routes[to], min_saving);
        if (gain > 0) candidate.destinations |= SiteMask{1} << to;
        total_gain += gain;
      });
      if (total_gain <= best_gain) return;
      best = candidate;
      best_gain = total_gain;
    });
    if (best_gain == 0) break;

    const Row best_routes = ComputeRoutes(request.speaker_delays, best.site);
    ForEachSiteIndex(best.destinations, [&](int to) { routes[to] = best_routes[to]; });
    for (IngressSite& earlier : selected) earlier.destinations &= ~best.destinations;
    selected.push_back(best);
  }
  return selected;
}

IngressSelector::Row IngressSelector::ComputeRoutes(const SiteDelays& speaker_delays,
                                                    SiteId ingress) const {
  Row routes = relayed_[ToInteger(ingress)];
  for (int& route : routes) route += speaker_delays.GetDelay(ingress);
  return routes;
}

}  // namespace localemix
