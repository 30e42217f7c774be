#include "mixer/control/crowd_census.h"

#include <absl/container/flat_hash_map.h>

namespace localemix {
namespace {

constexpr Duration kCountInterval = 1s;
// Growth by this fraction of the crowd capacity brings the next count forward.
constexpr uint32_t kGrowthDivisor = 32;

}  // namespace

void CrowdCensus::UpdateRegions(TimePoint now, std::span<AttachmentRecord* const> records,
                                uint32_t listener_count, uint32_t crowd_capacity) {
  if (listener_count < crowd_capacity) {
    *this = {};
    return;
  }
  if (now < next_count_time_ &&
      listener_count <= counted_listener_count_ + crowd_capacity / kGrowthDivisor)
    return;
  next_count_time_ = now + kCountInterval;
  counted_listener_count_ = listener_count;

  absl::flat_hash_map<CoreRegion, uint32_t> region_counts;
  for (const AttachmentRecord* record : records) {
    if (record->role == AttachmentRole::kListener) ++region_counts[record->region];
  }
  absl::flat_hash_map<CoreRegion, uint32_t> crowd_counts;
  for (const auto& [region, count] : region_counts) {
    // Nine smaller counts make no full crowd, and an open world has few larger ones.
    if (9 * count < crowd_capacity) continue;
    VisitNeighborhood(region, [&](const CoreRegion& center) { crowd_counts[center] = 0; });
  }
  full_regions_.clear();
  for (auto& [center, crowd_count] : crowd_counts) {
    VisitNeighborhood(center, [&, &sum = crowd_count](const CoreRegion& region) {
      if (const auto entry = region_counts.find(region); entry != region_counts.end())
        sum += entry->second;
    });
    if (crowd_count >= crowd_capacity) full_regions_.push_back(center);
  }
  std::ranges::sort(full_regions_);
}

}  // namespace localemix
