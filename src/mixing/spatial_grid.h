#pragma once

#include <absl/container/flat_hash_map.h>

#include <cmath>
#include <tuple>
#include <utility>
#include <vector>

#include "base/geometry.h"
#include "base/ids.h"

namespace localemix {

// The entry of an item in a SpatialGrid.
struct GridHandle {
  InstanceId instance{};
  Vector3 position;
  uint32_t index = 0;  // In its cell.
};

// Finds items by position. `Item` has a member `GridHandle grid_handle`, so it is in at most one
// grid at a time, and must not move in memory meanwhile.
template <typename Item>
class SpatialGrid {
 public:
  // MoveItem ignores a move of up to `tolerance` metres, so a search may find items that far beyond
  // its radius.
  explicit SpatialGrid(float tolerance = 0) : tolerance_(tolerance) {}

  // A search visits at most 4 cells if `cell_size` is at least twice its radius.
  void SetCellSize(float cell_size) {
    cells_per_metre_ = 1 / cell_size;
    for (const auto& [key, entries] : std::exchange(cells_, {})) {
      for (const Entry& entry : entries)
        InsertItem(*entry.item, std::get<0>(key), entry.position, entry.tag);
    }
  }

  // VisitTags passes `tag` to its visitor.
  void InsertItem(Item& item, InstanceId instance, Vector3 position, uint32_t tag = 0) {
    item.grid_handle = {instance, position};
    std::vector<Entry>& entries = cells_[GetKey(item.grid_handle)];
    item.grid_handle.index = entries.size();
    entries.push_back({position, tag, &item});
  }

  void RemoveItem(const Item& item) {
    const auto cell = cells_.find(GetKey(item.grid_handle));
    std::vector<Entry>& entries = cell->second;
    entries[item.grid_handle.index] = entries.back();
    entries.back().item->grid_handle.index = item.grid_handle.index;
    entries.pop_back();
    if (entries.empty()) cells_.erase(cell);
  }

  void MoveItem(Item& item, InstanceId instance, Vector3 position) {
    GridHandle& handle = item.grid_handle;
    if (handle.instance == instance && GetLength(handle.position - position) <= tolerance_) return;
    const Key key = GetKey(handle);
    Entry& entry = cells_.find(key)->second[handle.index];
    if (key == GetKey({instance, position})) {
      entry.position = handle.position = position;
    } else {
      const uint32_t tag = entry.tag;
      RemoveItem(item);
      InsertItem(item, instance, position, tag);
    }
  }

  // Calls `predicate(item)` for the items within `radius` of `center`, until it returns true.
  template <typename Predicate>
  bool HasMatch(InstanceId instance, Vector3 center, float radius, Predicate predicate) const {
    return HasEntry(instance, center, radius,
                    [&](const Entry& entry, float) { return predicate(*entry.item); });
  }

  template <typename Visitor>
  void VisitItems(InstanceId instance, Vector3 center, float radius, Visitor visitor) const {
    HasMatch(instance, center, radius, [&](Item& item) {
      visitor(item);
      return false;
    });
  }

  // As VisitItems, without reading the items. Also passes a lower bound of each distance.
  template <typename Visitor>
  void VisitTags(InstanceId instance, Vector3 center, float radius, Visitor visitor) const {
    HasEntry(instance, center, radius, [&](const Entry& entry, float square) {
      visitor(entry.tag, std::sqrt(square) - tolerance_);
      return false;
    });
  }

 private:
  using Key = std::tuple<InstanceId, int32_t, int32_t>;
  struct Entry {
    Vector3 position;
    uint32_t tag = 0;
    Item* item = nullptr;
  };

  template <typename Predicate>
  bool HasEntry(InstanceId instance, Vector3 center, float radius, Predicate predicate) const {
    if (cells_.empty()) return false;
    radius += tolerance_;
    const int32_t last_x = GetCell(center.x + radius);
    const int32_t first_y = GetCell(center.y - radius);
    const int32_t last_y = GetCell(center.y + radius);
    for (int32_t x = GetCell(center.x - radius); x <= last_x; ++x) {
      for (int32_t y = first_y; y <= last_y; ++y) {
        const auto cell = cells_.find(Key{instance, x, y});
        if (cell == cells_.end()) continue;
        for (const Entry& entry : cell->second) {
          const auto [dx, dy, dz] = entry.position - center;
          const float square = dx * dx + dy * dy + dz * dz;
          if (square <= radius * radius && predicate(entry, square)) return true;
        }
      }
    }
    return false;
  }

  int32_t GetCell(float coordinate) const {
    return static_cast<int32_t>(std::floor(coordinate * cells_per_metre_));
  }
  Key GetKey(const GridHandle& handle) const {
    return {handle.instance, GetCell(handle.position.x), GetCell(handle.position.y)};
  }

  absl::flat_hash_map<Key, std::vector<Entry>> cells_;
  float tolerance_;
  float cells_per_metre_ = 0.01F;
};

}  // namespace localemix
