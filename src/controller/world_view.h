#pragma once

// A rectangle of the world, aggregated so that its size does not depend on the player count.

#include <map>

#include "map/locale_map.h"
#include "placement/placement_input.h"

namespace localemix {

inline constexpr int kMaxViewResolution = 96;  // Cells along each side.

// In metres. Both bounds are inclusive.
struct ViewBounds {
  int32_t min_x = 0;
  int32_t min_y = 0;
  int32_t max_x = 0;
  int32_t max_y = 0;
  bool operator==(const ViewBounds&) const = default;
};

// The listeners of one cell.
struct Crowd {
  Vector3 center;
  uint32_t listener_count = 0;
  uint32_t over_budget_count = 0;  // Listeners with a speaker over budget.
  SiteId site{};                   // The one that mixes the most of them.
  PlayerId player_id{};            // Of one of them.
};

// An inhabited locale, or a cell that has smaller locales or none.
struct ViewTile {
  bool is_locale = false;
  std::array<uint32_t, kMaxSites> listener_counts{};  // By the site that mixes them.
};

struct WorldView {
  std::optional<ViewBounds> instance_bounds;  // Of all the instance's listeners.
  uint8_t cell_level = 0;                     // As in LocaleId.
  std::vector<Crowd> crowds;
  std::map<LocaleId, ViewTile> tiles;
};

// `bounds` is not empty, and lies within kMaxCoordinate.
WorldView BuildWorldView(const LocaleMap& map, std::span<const ReportedListener> listeners,
                         InstanceId instance, const ViewBounds& bounds);

}  // namespace localemix
