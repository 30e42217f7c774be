#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>

#include "base/random.h"
#include "mixer/region.h"

namespace localemix {

// The regions that any of a multiset of boxes overlaps. A test reads one bit of a table that
// all instances and all squares of 8 km share, so it may also hold other regions.
class RegionSelection {
 public:
  void AddBox(const CellBox& box) {
    VisitRegions(box, [&](const CoreRegion& region) {
      const uint16_t index = GetIndex(region);
      ++box_counts_[index];
      bits_[index] = true;
    });
  }
  // `box` has been added.
  void RemoveBox(const CellBox& box) {
    VisitRegions(box, [&](const CoreRegion& region) {
      const auto entry = box_counts_.find(GetIndex(region));
      if (--entry->second > 0) return;
      bits_[entry->first] = false;
      box_counts_.erase(entry);
    });
  }
  bool MayContain(InstanceId instance, Vector3 position) const {
    return bits_[GetIndex(LocateRegion(instance, position))];
  }

 private:
  static uint16_t GetIndex(const CoreRegion& region) {
    const uint64_t square = uint64_t{ToInteger(region.instance)} << 32 |
                            static_cast<uint32_t>((region.y >> 8) * 65536 + (region.x >> 8));
    return static_cast<uint16_t>(HashInteger(square) + region.x + int64_t{region.y} * 256);
  }

  std::bitset<UINT16_MAX + 1> bits_;
  absl::flat_hash_map<uint16_t, uint32_t> box_counts_;  // For each bit that is set.
};

}  // namespace localemix
