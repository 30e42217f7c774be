#include "placement/locale_tree.h"

#include <algorithm>

namespace localemix {
namespace {

// Leaves are the units of packing, so each mixer of a site should get several.
constexpr size_t kLeavesPerMixer = 4;
constexpr size_t kMinSplitPopulation = 64;
constexpr size_t kMaxSplitPopulation = 1500;

size_t GetSplitPopulation(const PlacementProblem& problem) {
  size_t mixer_count = 1;
  for (const LiveSite& site : problem.cluster.sites)
    mixer_count = std::max(mixer_count, site.mixers.size());
  return std::clamp(problem.listeners.size() / (mixer_count * kLeavesPerMixer), kMinSplitPopulation,
                    kMaxSplitPopulation);
}

void AppendLeaves(const PlacementMap& map, size_t split_population, const PopulatedLocale& node,
                  std::vector<PopulatedLocale>& leaves) {
  bool was_split = true;
  for (int level = node.id.level; level <= kTileLevel; ++level) {
    was_split &= map.GetLocales().FindRecord(GetAncestor(node.id, level)) == nullptr;
  }
  if (node.id.level == kMinLeafLevel ||
      node.listeners.size() <= split_population / (was_split ? 2 : 1)) {
    leaves.push_back(node);
    return;
  }
  const auto level = static_cast<uint8_t>(node.id.level - 1);
  std::array<PopulatedLocale, 4> children;
  for (int quadrant = 0; quadrant < 4; ++quadrant) {
    children[quadrant].id = {node.id.instance, level, 2 * node.id.x + quadrant % 2,
                             2 * node.id.y + quadrant / 2};
  }
  for (const PopulatedLocale& child : SubdivideLocale(node, level)) {
    children[(child.id.y & 1) * 2 + (child.id.x & 1)] = child;
  }
  for (const PopulatedLocale& child : children) AppendLeaves(map, split_population, child, leaves);
}

}  // namespace

std::vector<PopulatedLocale> SubdivideLocale(const PopulatedLocale& parent, uint8_t level) {
  const auto get_id = [&](size_t index) {
    const ListenerKey& key = parent.listeners[index].key;
    return GetLocaleId(key.instance, key.position, level);
  };
  std::vector<PopulatedLocale> locales;
  for (size_t first = 0; first < parent.listeners.size();
       first += locales.back().listeners.size()) {
    const LocaleId id = get_id(first);
    // A galloping search for the last listener of `id`.
    size_t last = first;
    for (size_t step = 1; step > 0;) {
      const bool is_inside = last + step < parent.listeners.size() && get_id(last + step) == id;
      if (is_inside) last += step;
      step = is_inside ? step * 2 : step / 2;
    }
    locales.push_back(
        {id, parent.first_listener + first, parent.listeners.subspan(first, last - first + 1)});
  }
  return locales;
}

std::vector<PopulatedLocale> BuildLeaves(const PlacementProblem& problem) {
  const size_t split_population = GetSplitPopulation(problem);
  std::vector<PopulatedLocale> leaves;
  for (const PopulatedLocale& tile :
       SubdivideLocale({.listeners = problem.listeners}, kTileLevel)) {
    AppendLeaves(problem.map.GetPlacement(), split_population, tile, leaves);
  }
  return leaves;
}

}  // namespace localemix
