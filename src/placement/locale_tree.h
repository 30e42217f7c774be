#pragma once

#include <span>

#include "placement/problem.h"

namespace localemix {

inline constexpr uint8_t kMinLeafLevel = 8;  // 256 m. Denser crowds are split by listener hash.

// A square of the quadtree with its listeners.
struct PopulatedLocale {
  LocaleId id;
  size_t first_listener = 0;  // Index into PlacementProblem::listeners.
  std::span<const ProblemListener> listeners;
};

// Returns the inhabited squares of `level` inside `parent`. `level` is at least kCellLevel.
std::vector<PopulatedLocale> SubdivideLocale(const PopulatedLocale& parent, uint8_t level);

// Returns leaves that cover every inhabited tile, in the order of the listeners. Leaves of the map
// split as they fill, and merge once they have less than half of that population.
std::vector<PopulatedLocale> BuildLeaves(const PlacementProblem& problem);

// The square of `level` that contains `locale`. `level` is at least that of `locale`.
constexpr LocaleId GetAncestor(const LocaleId& locale, int level) {
  const int shift = level - locale.level;
  return {locale.instance, static_cast<uint8_t>(level), locale.x >> shift, locale.y >> shift};
}

}  // namespace localemix
