#include "checker/lease_changes.h"

#include "checker/thresholds.h"

namespace localemix {

std::vector<ObservedHandover> FindHandovers(const RunFacts& facts, const PlayerFacts& listener) {
  const std::vector<EmissionRun>& runs = listener.history.emission_runs;
  const std::map<NodeId, SiteId>& sites = facts.GetSetup().mixer_sites;
  std::vector<ObservedHandover> handovers;
  for (size_t index = 1; index < runs.size(); ++index) {
    const EmissionRun& from = runs[index - 1];
    const EmissionRun& to = runs[index];
    if (to.send_times.start < 0s || from.login != to.login || from.mixer_id == to.mixer_id ||
        IsMixerFaulty(facts, from.mixer_id, to.send_times.start)) {
      continue;
    }
    handovers.push_back({{from.send_times.end - thresholds::kFailoverLookBack,
                          to.send_times.start + thresholds::kFailoverLookBack},
                         sites.at(from.mixer_id) == sites.at(to.mixer_id)});
  }
  return handovers;
}

bool IsMixerFaulty(const RunFacts& facts, NodeId mixer_id, Duration time) {
  return std::ranges::any_of(facts.GetFaults(), [&](const FaultSpan& span) {
    return span.IsUnplanned() && span.fault.node_id == mixer_id &&
           span.times.Overlaps({time - thresholds::kMaxGap, time});
  });
}

bool IsNearLeaseChange(const PlayerFacts& player, Duration time) {
  return player.history.FindEmissionRun(time - thresholds::kFailoverLookBack) !=
         player.history.FindEmissionRun(time + thresholds::kFailoverLookBack);
}

}  // namespace localemix
