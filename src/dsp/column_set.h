#pragma once

#include <bit>
#include <cstdint>
#include <vector>

#include "dsp/kernel.h"

namespace localemix {

inline constexpr size_t kBlockColumns = 64;

constexpr size_t CountBlocks(size_t column_count) {
  return RoundUp(column_count, kBlockColumns) / kBlockColumns;
}

// Calls `visitor(first_column + bit)` for each set bit of `mask`, ascending.
template <typename Visitor>
void VisitMask(uint64_t mask, size_t first_column, const Visitor& visitor) {
  for (; mask != 0; mask &= mask - 1)
    visitor(static_cast<uint32_t>(first_column + std::countr_zero(mask)));
}

// A set of a scene's columns.
struct ColumnSet {
  std::vector<uint64_t> masks;  // By block.

  // Empties the set, which can then hold the columns below `column_count`.
  void Reset(size_t column_count) { masks.assign(CountBlocks(column_count), 0); }
  void InsertColumn(size_t column) { masks[column / kBlockColumns] |= GetBit(column); }
  void EraseColumn(size_t column) { masks[column / kBlockColumns] &= ~GetBit(column); }
  void ToggleColumn(size_t column) { masks[column / kBlockColumns] ^= GetBit(column); }
  bool ContainsColumn(size_t column) const {
    return (masks[column / kBlockColumns] & GetBit(column)) != 0;
  }
  // `visitor` may erase the column that it gets.
  template <typename Visitor>
  void VisitColumns(const Visitor& visitor) const {
    for (size_t block = 0; block < masks.size(); ++block)
      VisitMask(masks[block], block * kBlockColumns, visitor);
  }
  size_t CountColumns() const;
  // Returns the column that `rank` others precede. `rank` is below CountColumns.
  uint32_t FindRankedColumn(size_t rank) const;

 private:
  static uint64_t GetBit(size_t column) { return uint64_t{1} << column % kBlockColumns; }
};

}  // namespace localemix
