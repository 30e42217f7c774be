#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "base/prefetch.h"
#include "base/random.h"
#include "routing/grid.h"

namespace localemix {

// The cells of a multiset of boxes. A test reads one word of a table in which blocks with equal
// hashes share their cells, so it may also hold other cells.
class CellSelection {
 public:
  void AddBox(const CellBox& box) {
    if (++box_counts_[box] == 1) InsertCells(box);
  }
  // `box` has been added. Its cells stay until the next RemoveUnusedCells.
  void RemoveBox(const CellBox& box) {
    const auto entry = box_counts_.find(box);
    if (entry == box_counts_.end() || --entry->second > 0) return;
    box_counts_.erase(entry);
    has_unused_cells_ = true;
  }
  // Takes time in proportion to the number of boxes.
  void RemoveUnusedCells() {
    if (!std::exchange(has_unused_cells_, false)) return;
    std::ranges::fill(masks_, 0);
    for (const auto& [box, count] : box_counts_) InsertCells(box);
  }
  bool MayContain(InstanceId instance, Vector3 position) const {
    const CellAddress cell = LocateCell(instance, position);
    return (masks_[GetIndex(cell.tile, cell.block)] & cell.mask) != 0;
  }
  void PrefetchPosition(InstanceId instance, Vector3 position) const {
    const CellAddress cell = LocateCell(instance, position);
    PrefetchObject(masks_[GetIndex(cell.tile, cell.block)]);
  }

 private:
  static constexpr size_t kMaskCount = 8192;

  // The blocks of a tile are adjacent.
  static size_t GetIndex(const TileKey& tile, BlockIndex block) {
    const uint64_t position =
        uint64_t{static_cast<uint32_t>(tile.x)} << 32 | static_cast<uint32_t>(tile.y);
    const uint64_t hash = HashInteger(position ^ uint64_t{ToInteger(tile.instance)} * 0x10001000);
    return (hash + ToInteger(block)) % kMaskCount;
  }
  void InsertCells(const CellBox& box) {
    VisitTiles(box, [&](const TileKey& tile) {
      VisitBlocks(box, tile, [&](BlockIndex block, CellMask cells) {
        masks_[GetIndex(tile, block)] |= cells;
      });
    });
  }

  std::vector<CellMask> masks_ = std::vector<CellMask>(kMaskCount);
  absl::flat_hash_map<CellBox, uint32_t> box_counts_;  // None is 0.
  bool has_unused_cells_ = false;
};

}  // namespace localemix
