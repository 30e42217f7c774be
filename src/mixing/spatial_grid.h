#pragma once

#include <cmath>
#include <vector>

#include "dsp/position_index.h"

namespace localemix {

// The entry of an item in a SpatialGrid.
struct GridHandle {
  InstanceId instance{};
  Vector3 position;
  uint32_t index = 0;  // Among the entries of the grid.
};

// Finds items by position. `Item` has a member `GridHandle grid_handle`, so it is in at most one
// grid at a time, and must not move in memory meanwhile.
template <typename Item>
class SpatialGrid {
 public:
  // MoveItem ignores a move of up to `tolerance` metres, so a search may find items that far beyond
  // its radius.
  explicit SpatialGrid(float tolerance = 0) : tolerance_(tolerance) {}

  // Searches are fastest if `cell_size` is about twice their radius.
  void SetCellSize(float cell_size) {
    index_ = PositionIndex(cell_size / kStepsPerCell);
    for (const Entry& entry : entries_) index_.AppendPosition(entry.instance, entry.position);
  }

  // VisitTags passes `tag` to its visitor.
  void InsertItem(Item& item, InstanceId instance, Vector3 position, uint32_t tag = 0) {
    item.grid_handle = {instance, position, static_cast<uint32_t>(entries_.size())};
    entries_.push_back({instance, position, tag, &item});
    index_.AppendPosition(instance, position);
  }

  void RemoveItem(const Item& item) {
    const uint32_t index = item.grid_handle.index;
    entries_[index] = entries_.back();
    entries_.back().item->grid_handle.index = index;
    entries_.pop_back();
    index_.RemovePosition(index);
  }

  void MoveItem(Item& item, InstanceId instance, Vector3 position) {
    GridHandle& handle = item.grid_handle;
    if (handle.instance == instance && GetLength(handle.position - position) <= tolerance_) return;
    entries_[handle.index].instance = handle.instance = instance;
    entries_[handle.index].position = handle.position = position;
    index_.SetPosition(handle.index, instance, position);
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

  // As VisitItems, without reading the items. Calls `visitor(tag, position, square)`, with the
  // squared distance of the position, which is within the tolerance of the item's.
  template <typename Visitor>
  void VisitTags(InstanceId instance, Vector3 center, float radius, Visitor visitor) const {
    HasEntry(instance, center, radius, [&](const Entry& entry, float square) {
      visitor(entry.tag, entry.position, square);
      return false;
    });
  }
  size_t GetItemCount() const { return entries_.size(); }
  float GetTolerance() const { return tolerance_; }

 private:
  static constexpr float kStepsPerCell = 48;

  struct Entry {
    InstanceId instance{};
    Vector3 position;
    uint32_t tag = 0;
    Item* item = nullptr;
  };

  template <typename Predicate>
  bool HasEntry(InstanceId instance, Vector3 center, float radius, Predicate predicate) const {
    radius += tolerance_;
    return index_.HasCandidate(instance, center, radius, [&](size_t index) {
      const Entry& entry = entries_[index];
      const auto [dx, dy, dz] = entry.position - center;
      const float square = dx * dx + dy * dy + dz * dz;
      return square <= radius * radius && entry.instance == instance && predicate(entry, square);
    });
  }

  std::vector<Entry> entries_;
  PositionIndex index_{100 / kStepsPerCell};  // Of `entries_`.
  float tolerance_;
};

}  // namespace localemix
