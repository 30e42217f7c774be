#include "controller/world_view.h"

namespace localemix {
namespace {

struct Cell {
  Crowd crowd;
  ViewTile tile;
};

// `bounds` in units of cells.
ViewBounds ScaleBounds(const ViewBounds& bounds, uint8_t level) {
  return {bounds.min_x >> level, bounds.min_y >> level, bounds.max_x >> level,
          bounds.max_y >> level};
}

uint8_t SelectCellLevel(const ViewBounds& bounds) {
  for (uint8_t level = 0;; ++level) {
    const ViewBounds grid = ScaleBounds(bounds, level);
    if (std::max(grid.max_x - grid.min_x, grid.max_y - grid.min_y) < kMaxViewResolution)
      return level;
  }
}

ViewBounds ExtendBounds(const ViewBounds& bounds, int32_t x, int32_t y) {
  return {std::min(bounds.min_x, x), std::min(bounds.min_y, y), std::max(bounds.max_x, x),
          std::max(bounds.max_y, y)};
}

void AddListener(const LocaleMap& map, const ReportedListener& listener, Cell& cell) {
  Crowd& crowd = cell.crowd;
  ++crowd.listener_count;
  crowd.over_budget_count += listener.report.over_budget_count > 0 ? 1 : 0;
  crowd.player_id = listener.report.player_id;
  crowd.center =
      crowd.center + (listener.report.position - crowd.center) * (1.0F / crowd.listener_count);
  if (const Member* mixer = map.FindMember(listener.mixer)) {
    ++cell.tile.listener_counts[ToInteger(mixer->site)];
  }
}

void AddCell(const LocaleMap& map, InstanceId instance, const Cell& cell, WorldView& view) {
  const auto& counts = cell.tile.listener_counts;
  view.crowds.emplace_back(cell.crowd).site =
      static_cast<SiteId>(std::max_element(counts.begin(), counts.end()) - counts.begin());
  const Locale* locale = map.GetPlacement().FindLocale(instance, cell.crowd.center);
  const bool is_locale = locale != nullptr && locale->id.level >= view.cell_level;
  ViewTile& tile =
      view.tiles[is_locale ? locale->id
                           : GetLocaleId(instance, cell.crowd.center, view.cell_level)];
  tile.is_locale = is_locale;
  for (size_t site = 0; site < kMaxSites; ++site) tile.listener_counts[site] += counts[site];
}

}  // namespace

WorldView BuildWorldView(const LocaleMap& map, std::span<const ReportedListener> listeners,
                         InstanceId instance, const ViewBounds& bounds) {
  WorldView view{.cell_level = SelectCellLevel(bounds)};
  const ViewBounds grid = ScaleBounds(bounds, view.cell_level);
  std::vector<Cell> cells(kMaxViewResolution * kMaxViewResolution);
  for (const ReportedListener& listener : listeners) {
    if (listener.report.instance != instance) continue;
    const LocaleId point = GetLocaleId(instance, listener.report.position, 0);
    view.instance_bounds =
        ExtendBounds(view.instance_bounds.value_or(ViewBounds{point.x, point.y, point.x, point.y}),
                     point.x, point.y);
    const int32_t x = point.x >> view.cell_level;
    const int32_t y = point.y >> view.cell_level;
    if (ExtendBounds(grid, x, y) != grid) continue;
    AddListener(map, listener, cells[(y - grid.min_y) * kMaxViewResolution + (x - grid.min_x)]);
  }
  for (const Cell& cell : cells) {
    if (cell.crowd.listener_count > 0) AddCell(map, instance, cell, view);
  }
  return view;
}

}  // namespace localemix
