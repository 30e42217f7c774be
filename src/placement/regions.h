#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>

#include "placement/locale_tree.h"

namespace localemix {

using CohortSites = std::array<SiteIndex, kMaxSites>;  // By SiteId.

struct RegionBorder {
  size_t other_region = 0;
  float weight = 0;  // Proportional to the players who cross it or hear across it.
};

// Leaves that share their shards: a single leaf, or all those that one crowd straddles.
struct Region {
  std::vector<PopulatedLocale> leaves;  // The most populous is first.
  size_t population = 0;
  float growth = 1;  // At least 1: the factor by which arrivals will raise `population` in 2 s.
  std::vector<RegionBorder> borders;
  std::span<const Shard> mapped_shards;  // What the map has for the most populous leaf.

  // The live site that the map has for each cohort, or else the cohort's own, or else kNoSite.
  CohortSites GetMappedSites(const LiveCluster& cluster) const;

  // Calls `visitor(listener_index, listener)` for each listener.
  template <typename Visitor>
  void VisitListeners(const Visitor& visitor) const {
    for (const PopulatedLocale& leaf : leaves) {
      size_t index = leaf.first_listener;
      for (const ProblemListener& listener : leaf.listeners) visitor(index++, listener);
    }
  }
};

// Groups leaves into regions, so that mixers divide the world only along light cuts.
class RegionBuilder {
 public:
  std::vector<Region> BuildRegions(const PlacementProblem& problem);

 private:
  // Returns each leaf's region, numbered in order of first appearance.
  std::vector<size_t> JoinLeaves(std::span<const PopulatedLocale> leaves);
  void UpdateGrowth(size_t listener_count, std::span<Region> regions);

  // Both are from the previous call.
  std::set<std::pair<LocaleId, LocaleId>> joined_leaves_;
  absl::flat_hash_map<LocaleId, float> population_shares_;  // By leaf.
};

}  // namespace localemix
