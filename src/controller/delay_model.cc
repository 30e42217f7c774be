#include "controller/delay_model.h"

#include "mixing/pair_delay.h"

namespace localemix {
namespace {

SiteMask FindLiveSites(const LocaleMap& map, const PlacementInput& input) {
  SiteMask sites = 0;
  for (const ReportedMixer& mixer : input.mixers) {
    if (const Member* member = map.FindMember(mixer.id)) sites |= ToSiteMask(member->site);
  }
  return sites;
}

}  // namespace

std::optional<DelayCause> PairEstimate::FindOverBudgetCause() const {
  if (GetMouthToEarDelay() <= kDelayBudget) return std::nullopt;
  return best_route.GetDelay() / 1ms > kMaxAchievableRouteMs ? DelayCause::kPhysics
                                                             : DelayCause::kPlacement;
}

DelayModel::DelayModel(const LocaleMap& map, const PlacementInput& input)
    : map_(map), routes_(input.site_matrix, FindLiveSites(map, input)) {}

std::optional<PairEstimate> DelayModel::EstimatePair(const ReportedListener& speaker,
                                                     const ReportedListener& listener) const {
  const Member* speaker_mixer = map_.FindMember(speaker.mixer);
  const Member* listener_mixer = map_.FindMember(listener.mixer);
  if (speaker_mixer == nullptr || listener_mixer == nullptr) return std::nullopt;
  const SiteDelays& uplinks = speaker.report.site_delays;
  const SiteDelays& downlinks = listener.report.site_delays;
  const SiteMask ingress_sites =
      ToSiteMask(speaker_mixer->site) | speaker.report.second_uplink_sites;

  PairEstimate estimate{.best_route = routes_.FindBestRoute(uplinks, downlinks)};
  estimate.route =
      UsesRouting(map_.GetPolicy())
          ? routes_.FindFastestRoute(uplinks, ingress_sites, downlinks, listener_mixer->site)
          : routes_.GetDirectRoute(uplinks, speaker_mixer->site, downlinks, listener_mixer->site);
  if (!estimate.route.IsReachable() || !estimate.best_route.IsReachable()) return std::nullopt;

  const PairDelay pair{estimate.GetMouthToEarDelay(), estimate.best_route.GetDelay()};
  estimate.mix_wait = pair.GetMaxWait() * kSlotDuration;
  return estimate;
}

}  // namespace localemix
