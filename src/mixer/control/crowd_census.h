#pragma once

#include "mixer/control/core_policy.h"

namespace localemix {

// Finds the regions in which a mixer's listeners have reached its crowd capacity. A crowd is the
// listeners of a region and of the eight around it. Not thread-safe.
class CrowdCensus {
 public:
  // Call about every 100 ms. `listener_count` includes the joins in progress. It reads `records`
  // only if that count has reached `crowd_capacity`, and then once a second unless it grows.
  void UpdateRegions(TimePoint now, std::span<AttachmentRecord* const> records,
                     uint32_t listener_count, uint32_t crowd_capacity);
  const std::vector<CoreRegion>& GetFullRegions() const { return full_regions_; }

 private:
  std::vector<CoreRegion> full_regions_;
  TimePoint next_count_time_ = kDistantPast;
  uint32_t counted_listener_count_ = 0;
};

}  // namespace localemix
