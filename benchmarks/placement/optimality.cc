// Compares min-sum and deadline with the optimum that CBC proves, on small random instances.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <numeric>

#include "benchmarks/placement/cluster_model.h"
#include "benchmarks/placement/integer_program.h"
#include "placement/baseline_policies.h"
#include "placement/listener_costs.h"
#include "placement/transportation.h"
#include "workload/latency_model.h"
#include "workload/scenario.h"

namespace localemix {
namespace {

constexpr double kMaxMeanGapPercent = 1;
constexpr double kMaxGapPercent = 3;
constexpr float kUnfairWeight = 0.5F;
constexpr double kCostScale = 1e4;  // Lifts deadline costs far above CBC's tolerances.

using Terms = std::vector<IntegerProgram::Term>;
using SiteVariables = std::vector<IntegerProgram::Variable>;

// A program that gives each item one site, within the sites' limits.
struct AssignmentProgram {
  AssignmentProgram(const SiteCosts& costs, std::span<const int> loads, std::span<const int> limits)
      : choices(loads.size()) {
    std::vector<Terms> site_loads(limits.size());
    for (size_t item = 0; item < loads.size(); ++item) {
      Terms item_sites;
      for (size_t site = 0; site < limits.size(); ++site) {
        choices[item].push_back(program.AddBinaryVariable(costs[item][site]));
        item_sites.push_back({1, choices[item][site]});
        site_loads[site].push_back({static_cast<double>(loads[item]), choices[item][site]});
      }
      program.AddConstraint(item_sites, "=", 1);
    }
    for (size_t site = 0; site < limits.size(); ++site)
      program.AddConstraint(site_loads[site], "<=", limits[site]);
  }

  // Charges `get_cost(a, b)` for one site `a` chosen in `sources` and one `b` chosen in `targets`.
  void AddPathCost(const SiteVariables& sources, const SiteVariables& targets,
                   const std::function<double(size_t, size_t)>& get_cost) {
    Terms paths;
    std::vector<Terms> endpoints;
    for (const SiteVariables& variables : {sources, targets}) {
      for (const IntegerProgram::Variable variable : variables)
        endpoints.push_back({{-1, variable}});
    }
    for (size_t a = 0; a < sources.size(); ++a) {
      for (size_t b = 0; b < targets.size(); ++b) {
        paths.push_back({1, program.AddContinuousVariable(get_cost(a, b))});
        endpoints[a].push_back(paths.back());
        endpoints[sources.size() + b].push_back(paths.back());
      }
    }
    program.AddConstraint(paths, "=", 1);
    for (const Terms& terms : endpoints) program.AddConstraint(terms, "<=", 0);
  }

  // The same program rates `sites`, so an assignment that breaks a limit is an error.
  double ComputeGapPercent(std::span<const SiteIndex> sites) {
    const double optimum = program.FindMinimum();
    for (size_t item = 0; item < sites.size(); ++item)
      program.AddConstraint({{1, choices[item][sites[item]]}}, "=", 1);
    return 100 * (program.FindMinimum() / optimum - 1);
  }

  IntegerProgram program;
  std::vector<SiteVariables> choices;  // By item.
};

double MeasureMinSumGap(const PlacementProblem& problem) {
  std::vector<NestedLocale> locales;
  for (const PopulatedLocale& locale :
       SubdivideLocale({.listeners = problem.listeners}, kMinSumLocaleLevel))
    locales.push_back({locale});
  const LabelingProblem labeling = BuildMinSumProblem(problem, locales);
  AssignmentProgram assignment(labeling.node_costs, labeling.node_loads, labeling.site_limits);
  for (size_t node = 0; node < locales.size(); ++node) {
    for (const LabelingEdge& edge : labeling.edges[node]) {
      if (edge.other_node < node) continue;
      assignment.AddPathCost(
          assignment.choices[node], assignment.choices[edge.other_node],
          [&](size_t a, size_t b) { return edge.weight * labeling.link_costs[a][b]; });
    }
  }
  return assignment.ComputeGapPercent(SolveLabeling(labeling));
}

// The pair's cost for each ingress site and listener's site.
SiteCosts GetPairCosts(const PlacementProblem& problem, size_t speaker, size_t listener) {
  const size_t site_count = problem.GetSiteCount();
  std::vector<int16_t> routes(site_count * site_count, INT16_MAX);
  for (size_t index = 0; index < routes.size(); ++index) {
    const size_t ingress = index / site_count;
    const size_t site = index % site_count;
    for (size_t relay = 0; relay < site_count; ++relay) {
      const int route = problem.GetAccessDelays(speaker)[ingress] +
                        problem.GetLinkDelay(ingress, relay) + problem.GetLinkDelay(relay, site) +
                        problem.GetAccessDelays(listener)[site];
      routes[index] = std::min(routes[index], static_cast<int16_t>(route));
    }
  }
  const int16_t best_route = *std::min_element(routes.begin(), routes.end());
  const PairCostModel model({}, kUnfairWeight);
  SiteCosts costs(site_count, site_count);
  for (size_t index = 0; index < routes.size(); ++index)
    costs[index / site_count][index % site_count] = model.GetCost(routes[index], best_route);
  return costs;
}

std::vector<size_t> FindSpeakers(const PlacementProblem& problem, size_t listener) {
  std::vector<size_t> speakers;
  for (size_t other = 0; other < problem.listeners.size(); ++other) {
    const float distance =
        GetLength(problem.listeners[other].key.position - problem.listeners[listener].key.position);
    if (other != listener && distance <= problem.map.GetWorldSettings().hearing_range)
      speakers.push_back(other);
  }
  return speakers;
}

// Returns the ingress sites of a player, which include the one chosen in `own_sites`.
SiteVariables AddIngressSites(const SiteVariables& own_sites, size_t max_uplink_count,
                              IntegerProgram& program) {
  SiteVariables ingress_sites;
  Terms uplinks;
  for (const IntegerProgram::Variable own_site : own_sites) {
    ingress_sites.push_back(program.AddBinaryVariable(0));
    uplinks.push_back({1, ingress_sites.back()});
    program.AddConstraint({{1, own_site}, {-1, ingress_sites.back()}}, "<=", 0);
  }
  program.AddConstraint(uplinks, "<=", static_cast<double>(max_uplink_count));
  return ingress_sites;
}

// The policy's objective has no limit on uplinks. A limit couples the listeners.
template <size_t MaxUplinkCount>
double MeasureDeadlineGap(const PlacementProblem& problem) {
  const DeadlineConfig config{.lookaheads = {Lookahead{}},
                              .min_unfair_weight = kUnfairWeight,
                              .max_unfair_weight = kUnfairWeight};
  const size_t listener_count = problem.listeners.size();
  const std::vector<int> limits = problem.cluster.GetSiteLimits(listener_count);
  SiteCosts costs(listener_count, limits.size());
  AssignmentProgram assignment(costs, std::vector<int>(listener_count, 1), limits);
  std::vector<SiteVariables> ingress_sites;
  ingress_sites.reserve(listener_count);
  for (const SiteVariables& own_sites : assignment.choices)
    ingress_sites.push_back(AddIngressSites(own_sites, MaxUplinkCount, assignment.program));
  const SiteVariables all_sites(limits.size(), assignment.program.AddContinuousVariable(0));

  for (size_t listener = 0; listener < listener_count; ++listener) {
    const std::vector<size_t> speakers = FindSpeakers(problem, listener);
    const double scale =
        kCostScale / (static_cast<double>(speakers.size()) + config.virtual_speaker_weight);
    const auto add_pair = [&](size_t speaker, const SiteVariables& sources, double weight) {
      const SiteCosts pair_costs = GetPairCosts(problem, speaker, listener);
      assignment.AddPathCost(sources, assignment.choices[listener],
                             [&](size_t a, size_t b) { return scale * weight * pair_costs[a][b]; });
    };
    for (const size_t speaker : speakers) add_pair(speaker, ingress_sites[speaker], 1);
    add_pair(listener, all_sites, config.virtual_speaker_weight);
  }
  WorkerPool workers;
  std::vector<NeighborGrid> grids;
  PredictNeighbors(problem, config.lookaheads, workers, grids);
  ListenerCostModel(config).ComputeCosts(problem, grids, workers, costs);
  SitePrices prices{};
  return assignment.ComputeGapPercent(SolveTransportation(costs, limits, workers, prices));
}

struct Experiment {
  std::string_view policy_name;
  size_t player_count = 0;
  // Each instance draws its sites' capacity from this to three times as much.
  uint32_t min_site_capacity = 0;
  double (*measure_gap)(const PlacementProblem&) = nullptr;
};

// Returns whether the gaps are within their bounds.
bool RunExperiment(const Experiment& experiment, uint64_t first_seed, size_t instance_count) {
  const LatencyMatrix matrix = BuildModelMatrix();
  WorkerPool workers;
  std::vector<double> gaps;
  for (uint64_t seed = first_seed; seed < first_seed + instance_count; ++seed) {
    const Trace trace = GenerateScenario({.player_count = experiment.player_count, .seed = seed},
                                         GetModelCities(), matrix)
                            .value();
    const auto capacity = static_cast<uint32_t>(experiment.min_site_capacity *
                                                (1 + 2 * Random(~seed).DrawFraction()));
    ClusterModel cluster({.mixers_per_site = 1, .mixer_capacity = capacity}, trace, matrix,
                         workers);
    cluster.AdvanceTime({});
    gaps.push_back(experiment.measure_gap(PlacementProblem(
        cluster.GetMap(), cluster.GetInput(),
        CapacityTracker().UpdateCluster(cluster.GetMap(), cluster.GetInput()), workers)));
  }
  const double mean_gap =
      std::accumulate(gaps.begin(), gaps.end(), 0.0) / static_cast<double>(gaps.size());
  const double max_gap = *std::max_element(gaps.begin(), gaps.end());
  fmt::print("{}: {} instances of {} players, gap to the optimum: mean {:.3f}%, maximum {:.3f}%\n",
             experiment.policy_name, instance_count, experiment.player_count, mean_gap, max_gap);
  return mean_gap <= kMaxMeanGapPercent && max_gap <= kMaxGapPercent;
}

bool RunExperiments(uint64_t seed, size_t instance_count) {
  bool has_passed = RunExperiment({"min-sum", 150, 40, MeasureMinSumGap}, seed, instance_count);
  has_passed &=
      RunExperiment({"deadline", 30, 4, MeasureDeadlineGap<kMaxSites>}, seed, instance_count);
  // This gap is the error of the policy's model, not of its solver, so it has no bound.
  RunExperiment({"deadline with limited uplinks", 30, 4, MeasureDeadlineGap<1 + kMaxSecondUplinks>},
                seed, instance_count);
  return has_passed;
}

}  // namespace
}  // namespace localemix

int main(int argc, char** argv) try {
  size_t instance_count = 100;
  uint64_t seed = 1;
  CLI::App app("Compares the placement policies with exact optima");
  app.add_option("--instances", instance_count, "Instances per policy")->check(CLI::PositiveNumber);
  app.add_option("--seed", seed, "Seed of the first instance");
  CLI11_PARSE(app, argc, argv);
  return localemix::RunExperiments(seed, instance_count) ? 0 : 1;
} catch (const std::exception& error) {
  std::fprintf(stderr, "error: %s\n", error.what());
  return 1;
}
