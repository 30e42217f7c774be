#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

#include "base/geometry.h"
#include "base/ids.h"

namespace localemix {

// Finds the indices of the positions that may be near a point. It keeps 16 bits of each horizontal
// coordinate and compares 16 or 32 of them at once. For the few thousand items of one core, that is
// faster than the cache misses of a hash table of cells.
class PositionIndex {
 public:
  // `resolution` is in metres. Positions that are 65,536 times as far apart look alike.
  explicit PositionIndex(float resolution) : cells_per_metre_(1 / resolution) {}

  void AppendPosition(InstanceId instance, Vector3 position);
  void SetPosition(size_t index, InstanceId instance, Vector3 position);
  // The last position takes over `index`.
  void RemovePosition(size_t index);

  // Calls `predicate(index)` in ascending order until it returns true, for the positions of
  // `instance` within `radius` of `center`, and for some others.
  template <typename Predicate>
  bool HasCandidate(InstanceId instance, Vector3 center, float radius, Predicate predicate) const {
    const Square square = MakeSquare(instance, center, radius);
    uint64_t masks[kChunkSize / kMaskBits];
    for (size_t start = 0; start < size_; start += kChunkSize) {
      for (uint64_t words = MatchChunk(square, start, masks); words != 0; words &= words - 1) {
        const size_t word = std::countr_zero(words);
        for (uint64_t mask = masks[word]; mask != 0; mask &= mask - 1) {
          const size_t index = start + word * kMaskBits + std::countr_zero(mask);
          if (index < size_ && predicate(index)) return true;
        }
      }
    }
    return false;
  }

  // The cells whose differences from `x` and `y` are at most `extent`, modulo 65,536.
  struct Square {
    uint16_t x = 0;
    uint16_t y = 0;
    uint16_t extent = 0;
  };
  static constexpr size_t kMaskBits = 64;
  struct alignas(64) Block {
    uint16_t x[kMaskBits]{};
    uint16_t y[kMaskBits]{};
  };

 private:
  static constexpr size_t kChunkSize = kMaskBits * kMaskBits;

  Square MakeSquare(InstanceId instance, Vector3 center, float radius) const;
  // Sets a bit of `masks` for each match from `start` on. Returns a bit for each nonzero mask.
  uint64_t MatchChunk(Square square, size_t start, uint64_t* masks) const;

  float cells_per_metre_;
  size_t size_ = 0;
  std::vector<Block> blocks_;
};

}  // namespace localemix
