#include "placement/baseline_policies.h"

#include "placement/neighbor_grid.h"

namespace localemix {
namespace {

// Hysteresis: what each listener who would have to change sites adds to a site's cost.
constexpr float kMinSumHandoverPrice = ToCompactDelay(30ms);
constexpr float kHandoverPrice = ToCompactDelay(1ms);
// A cohort has hysteresis, so another site may be slightly nearer. This price keeps it at its own.
constexpr float kForeignSitePrice = ToCompactDelay(30ms);

LabelingProblem MakeEmptyProblem(const PlacementProblem& problem, size_t node_count) {
  const size_t site_count = problem.GetSiteCount();
  LabelingProblem labeling{.node_costs = SiteCosts(node_count, site_count),
                           .node_loads = std::vector<int>(node_count),
                           .edges = std::vector<std::vector<LabelingEdge>>(node_count),
                           .link_costs = SiteCosts(site_count, site_count),
                           .site_limits = problem.cluster.GetSiteLimits(problem.listeners.size())};
  for (size_t a = 0; a < site_count; ++a) {
    for (size_t b = 0; b < site_count; ++b) {
      labeling.link_costs[a][b] =
          static_cast<float>(problem.GetLinkDelay(a, b) + problem.GetLinkDelay(b, a)) / 2;
    }
  }
  return labeling;
}

void AddAccessDelays(std::span<const int16_t> delays, float weight, std::span<float> costs) {
  for (size_t site = 0; site < costs.size(); ++site)
    costs[site] += weight * static_cast<float>(delays[site]);
}

void AddPriceToOtherSites(SiteIndex free_site, float price, std::span<float> costs) {
  for (size_t site = 0; site < costs.size(); ++site) costs[site] += site == free_site ? 0 : price;
}

void AddEdgeWeight(uint32_t other_node, float weight, std::vector<LabelingEdge>& edges) {
  const auto edge = std::find_if(edges.begin(), edges.end(), [&](const LabelingEdge& candidate) {
    return candidate.other_node == other_node;
  });
  if (edge == edges.end()) {
    edges.push_back({other_node, weight});
  } else {
    edge->weight += weight;
  }
}

SitePlan MakeEmptyPlan(const PlacementProblem& problem, std::span<const Region> regions) {
  return {std::vector<SiteIndex>(problem.listeners.size()),
          std::vector<SiteCohorts>(regions.size())};
}

}  // namespace

LabelingProblem BuildMinSumProblem(const PlacementProblem& problem,
                                   std::span<const NestedLocale> locales) {
  LabelingProblem labeling = MakeEmptyProblem(problem, locales.size());
  std::vector<uint32_t> nodes(problem.listeners.size());
  for (uint32_t node = 0; node < locales.size(); ++node) {
    const PopulatedLocale& locale = locales[node].locale;
    std::fill_n(&nodes[locale.first_listener], locale.listeners.size(), node);
    labeling.node_loads[node] = static_cast<int>(locale.listeners.size());
  }
  std::vector<float> pair_counts(nodes.size());
  NeighborGrid grid;
  grid.IndexListeners(problem.listeners, Duration{}, problem.map.GetWorldSettings().hearing_range);
  WorkerPool calling_thread;
  grid.VisitNeighbors(calling_thread, [&](uint32_t listener, std::span<const Neighbor> speakers) {
    for (const auto& [speaker, weight, squared_distance] : speakers) {
      pair_counts[listener] += weight;
      pair_counts[speaker] += weight;
      if (nodes[listener] == nodes[speaker]) continue;
      AddEdgeWeight(nodes[speaker], weight, labeling.edges[nodes[listener]]);
      AddEdgeWeight(nodes[listener], weight, labeling.edges[nodes[speaker]]);
    }
  });
  for (size_t index = 0; index < nodes.size(); ++index) {
    AddAccessDelays(problem.GetAccessDelays(index), pair_counts[index],
                    labeling.node_costs[nodes[index]]);
  }
  return labeling;
}

SitePlan PlanMinSum(const PlacementProblem& problem, std::span<const Region> regions) {
  SitePlan plan = MakeEmptyPlan(problem, regions);
  for (size_t region = 0; region < regions.size(); ++region) {
    for (const PopulatedLocale& leaf : regions[region].leaves) {
      for (const PopulatedLocale& locale : SubdivideLocale(leaf, kMinSumLocaleLevel)) {
        plan.nested_locales.push_back({locale, region});
      }
    }
  }
  LabelingProblem labeling = BuildMinSumProblem(problem, plan.nested_locales);
  for (size_t node = 0; node < plan.nested_locales.size(); ++node) {
    for (const ProblemListener& listener : plan.nested_locales[node].locale.listeners) {
      AddPriceToOtherSites(listener.current_site, kMinSumHandoverPrice, labeling.node_costs[node]);
    }
  }
  const std::vector<SiteIndex> sites = SolveLabeling(labeling);
  for (size_t node = 0; node < sites.size(); ++node) {
    NestedLocale& nested = plan.nested_locales[node];
    nested.site = sites[node];
    std::fill_n(&plan.listener_sites[nested.locale.first_listener], nested.locale.listeners.size(),
                sites[node]);
  }
  return plan;
}

// A node is the listeners of one region that have the same nearest live site.
SitePlan PlanNearest(const PlacementProblem& problem, std::span<const Region> regions) {
  const size_t site_count = problem.GetSiteCount();
  LabelingProblem labeling = MakeEmptyProblem(problem, regions.size() * site_count);
  for (size_t region = 0; region < regions.size(); ++region) {
    regions[region].VisitListeners([&](size_t index, const ProblemListener& listener) {
      const size_t node = region * site_count + listener.nearest_site;
      ++labeling.node_loads[node];
      AddAccessDelays(problem.GetAccessDelays(index), 1, labeling.node_costs[node]);
      AddPriceToOtherSites(listener.current_site, kHandoverPrice, labeling.node_costs[node]);
      AddPriceToOtherSites(listener.nearest_site, kForeignSitePrice, labeling.node_costs[node]);
    });
  }
  const std::vector<SiteIndex> sites = SolveLabeling(labeling);
  SitePlan plan = MakeEmptyPlan(problem, regions);
  for (size_t region = 0; region < regions.size(); ++region) {
    for (size_t home = 0; home < site_count; ++home) {
      const size_t node = region * site_count + home;
      const size_t site = labeling.node_loads[node] > 0 ? sites[node] : home;
      plan.region_cohorts[region][site] |= ToSiteMask(problem.cluster.sites[home].id);
    }
    regions[region].VisitListeners([&](size_t index, const ProblemListener& listener) {
      plan.listener_sites[index] = sites[region * site_count + listener.nearest_site];
    });
  }
  return plan;
}

SitePlan PlanCentral(const PlacementProblem& problem, std::span<const Region> regions) {
  std::vector<float> mean_delays(problem.GetSiteCount());
  for (size_t index = 0; index < problem.listeners.size(); ++index) {
    AddAccessDelays(problem.GetAccessDelays(index),
                    1 / static_cast<float>(problem.listeners.size()), mean_delays);
  }
  LabelingProblem labeling = MakeEmptyProblem(problem, regions.size());
  for (size_t region = 0; region < regions.size(); ++region) {
    const std::span<float> costs = labeling.node_costs[region];
    labeling.node_loads[region] = static_cast<int>(regions[region].population);
    std::copy(mean_delays.begin(), mean_delays.end(), costs.begin());
    const SiteIndex mapped_site = regions[region].GetMappedSites(problem.cluster).back();
    AddPriceToOtherSites(mapped_site, kHandoverPrice, costs);
    for (float& cost : costs) cost *= static_cast<float>(regions[region].population + 1);
  }
  const std::vector<SiteIndex> sites = SolveLabeling(labeling);
  SitePlan plan = MakeEmptyPlan(problem, regions);
  for (size_t region = 0; region < regions.size(); ++region) {
    plan.region_cohorts[region][sites[region]] = kAllSites;
    regions[region].VisitListeners(
        [&](size_t index, const ProblemListener&) { plan.listener_sites[index] = sites[region]; });
  }
  return plan;
}

}  // namespace localemix
