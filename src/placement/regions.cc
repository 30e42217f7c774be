#include "placement/regions.h"

#include <map>

#include "placement/disjoint_sets.h"
#include "placement/placer.h"

namespace localemix {
namespace {

// Two leaves join when the pairs across their border reach this share of the pairs inside the
// lighter leaf. An even density gives at most 0.25.
constexpr double kJoinRatio = 0.7;
constexpr double kMinJoinPairCount = 400;
constexpr double kJoinHysteresis = 0.4;  // Scales both thresholds for leaves that are joined.
constexpr size_t kMinCrowdedCellPopulation = 6;
// About the time that the handovers of half a crowd take.
constexpr float kGrowthHorizonSolves = 2s / kSolveInterval;

constexpr std::array<std::pair<int, int>, 4> kDirections = {{{1, 0}, {0, 1}, {-1, 0}, {0, -1}}};

// Estimated from the populations of cells.
struct PairCounts {
  std::vector<double> inside_leaf;
  std::map<std::pair<size_t, size_t>, double> between_leaves;
};

LocaleId GetNeighbor(LocaleId id, std::pair<int, int> direction) {
  return {id.instance, id.level, id.x + direction.first, id.y + direction.second};
}

PairCounts CountPairs(std::span<const PopulatedLocale> leaves) {
  struct Cell {
    size_t leaf = 0;
    double population = 0;
  };
  PairCounts counts{std::vector<double>(leaves.size())};
  absl::flat_hash_map<LocaleId, Cell> earlier_cells;
  for (size_t leaf = 0; leaf < leaves.size(); ++leaf) {
    for (const PopulatedLocale& cell : SubdivideLocale(leaves[leaf], kCellLevel)) {
      const auto population = static_cast<double>(cell.listeners.size());
      counts.inside_leaf[leaf] += population * population;
      if (cell.listeners.size() < kMinCrowdedCellPopulation) continue;
      earlier_cells[cell.id] = {leaf, population};
      for (const auto& direction : kDirections) {
        const auto other = earlier_cells.find(GetNeighbor(cell.id, direction));
        if (other == earlier_cells.end() || other->second.leaf == leaf) continue;
        counts.between_leaves[{other->second.leaf, leaf}] += population * other->second.population;
      }
    }
  }
  return counts;
}

float GetDensity(const PopulatedLocale& leaf) {
  return std::ldexp(static_cast<float>(leaf.listeners.size() + 1), -2 * leaf.id.level);
}

void AddBorders(std::span<const PopulatedLocale> leaves, std::span<const size_t> leaf_regions,
                std::vector<Region>& regions) {
  absl::flat_hash_map<LocaleId, size_t> leaf_indices;
  for (size_t leaf = 0; leaf < leaves.size(); ++leaf) leaf_indices[leaves[leaf].id] = leaf;
  const auto add_border = [&](size_t small, size_t large) {
    const bool is_mirror = leaves[small].id.level == leaves[large].id.level && small > large;
    if (is_mirror || leaf_regions[small] == leaf_regions[large]) return;
    const float density = std::sqrt(GetDensity(leaves[small]) * GetDensity(leaves[large]));
    const float weight = std::ldexp(density, leaves[small].id.level);
    regions[leaf_regions[small]].borders.push_back({leaf_regions[large], weight});
    regions[leaf_regions[large]].borders.push_back({leaf_regions[small], weight});
  };
  for (size_t leaf = 0; leaf < leaves.size(); ++leaf) {
    for (const auto& direction : kDirections) {
      const LocaleId neighbor = GetNeighbor(leaves[leaf].id, direction);
      for (int level = neighbor.level; level <= kTileLevel; ++level) {
        const auto other = leaf_indices.find(GetAncestor(neighbor, level));
        if (other != leaf_indices.end()) add_border(leaf, other->second);
      }
    }
  }
}

// A leaf that has just split or merged inherits from the former leaf at its median listener.
std::span<const Shard> FindMappedShards(const PlacementMap& map, const PopulatedLocale& leaf) {
  const Vector3 corner = Vector3{static_cast<float>(leaf.id.x), static_cast<float>(leaf.id.y), 0} *
                         std::ldexp(1.0F, leaf.id.level);
  const Vector3 position =
      leaf.listeners.empty() ? corner : leaf.listeners[leaf.listeners.size() / 2].key.position;
  for (uint8_t level = kMinLeafLevel; level <= kTileLevel; ++level) {
    const Locale* locale =
        map.GetLocales().FindRecord(GetLocaleId(leaf.id.instance, position, level));
    if (locale != nullptr) return locale->shards;
  }
  return {};
}

}  // namespace

CohortSites Region::GetMappedSites(const LiveCluster& cluster) const {
  CohortSites sites{};
  std::copy_n(cluster.site_indices.begin(), kMaxSites, sites.begin());
  for (const Shard& shard : mapped_shards) {
    const SiteIndex site = cluster.GetSiteIndex(shard.site);
    for (size_t cohort = 0; cohort < kMaxSites && site != kNoSite; ++cohort) {
      if ((shard.cohorts >> cohort & 1) != 0) sites[cohort] = site;
    }
  }
  return sites;
}

std::vector<size_t> RegionBuilder::JoinLeaves(std::span<const PopulatedLocale> leaves) {
  const PairCounts counts = CountPairs(leaves);
  std::set<std::pair<LocaleId, LocaleId>> joined_leaves;
  DisjointSets sets(leaves.size());
  for (const auto& [indices, pair_count] : counts.between_leaves) {
    const auto [a, b] = indices;
    const double threshold = std::max(
        kMinJoinPairCount, kJoinRatio * std::min(counts.inside_leaf[a], counts.inside_leaf[b]));
    const bool was_joined = joined_leaves_.contains({leaves[a].id, leaves[b].id});
    if (pair_count < threshold * (was_joined ? kJoinHysteresis : 1)) continue;
    sets.JoinSets(a, b);
    joined_leaves.emplace(leaves[a].id, leaves[b].id);
  }
  joined_leaves_ = std::move(joined_leaves);
  return sets.NumberSets();
}

// Compares shares of the population, so that a mass join is no region's growth.
void RegionBuilder::UpdateGrowth(size_t listener_count, std::span<Region> regions) {
  const auto previous_shares = std::exchange(population_shares_, {});
  for (Region& region : regions) {
    float share = 0;
    float increase = 0;
    for (const PopulatedLocale& leaf : region.leaves) {
      const float leaf_share =
          static_cast<float>(leaf.listeners.size()) / static_cast<float>(listener_count + 1);
      population_shares_[leaf.id] = leaf_share;
      share += leaf_share;
      if (const auto previous = previous_shares.find(leaf.id); previous != previous_shares.end())
        increase += leaf_share - previous->second;
    }
    if (increase > 0)
      region.growth = std::min(1.0F, share + kGrowthHorizonSolves * increase) / share;
  }
}

std::vector<Region> RegionBuilder::BuildRegions(const PlacementProblem& problem) {
  const std::vector<PopulatedLocale> leaves = BuildLeaves(problem);
  const std::vector<size_t> leaf_regions = JoinLeaves(leaves);
  std::vector<Region> regions;
  for (size_t leaf = 0; leaf < leaves.size(); ++leaf) {
    if (leaf_regions[leaf] == regions.size()) regions.emplace_back();
    Region& region = regions[leaf_regions[leaf]];
    region.leaves.push_back(leaves[leaf]);
    region.population += leaves[leaf].listeners.size();
    if (region.leaves.back().listeners.size() > region.leaves.front().listeners.size()) {
      std::swap(region.leaves.front(), region.leaves.back());
    }
  }
  AddBorders(leaves, leaf_regions, regions);
  UpdateGrowth(problem.listeners.size(), regions);
  for (Region& region : regions) {
    region.mapped_shards = FindMappedShards(problem.map.GetPlacement(), region.leaves.front());
  }
  return regions;
}

}  // namespace localemix
