#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "protocol/site_delays.h"

namespace localemix {

// Divides a mixer's capacity among listeners, however they arrive. Joins stop first, then
// handovers. A failover is never refused, and what exceeds the capacity is shed afterwards.
class ReservationLedger {
 public:
  struct Counts {
    uint32_t capacity = 0;
    uint32_t reserved_count = 0;  // Listeners, and the joins and handovers in progress.
    // The standbys, by the site of their lease holder. Those of the mixer's own site are left out.
    std::array<uint32_t, kMaxSites> standby_counts{};
    double largest_site_share = 0;  // Of the cluster's configured capacity.
  };

  void SetCounts(const Counts& counts) {
    capacity_ = counts.capacity;
    reserved_count_ = counts.reserved_count;
    // Standbys move to free capacity, so no mixer keeps more than its share of a lost site free.
    failover_reserve_ = std::min(std::ranges::max(counts.standby_counts),
                                 static_cast<uint32_t>(counts.largest_site_share * capacity_));
  }

  void AddReservation() { ++reserved_count_; }
  void RemoveReservation() { --reserved_count_; }

  uint32_t GetCapacity() const { return capacity_; }
  // The room for handovers and failovers.
  uint32_t CountFree() const { return capacity_ - std::min(reserved_count_, capacity_); }
  uint32_t CountFreeForJoins() const {
    return CountFree() - std::min(failover_reserve_, CountFree());
  }
  uint32_t CountExcess() const { return reserved_count_ - std::min(reserved_count_, capacity_); }

 private:
  uint32_t capacity_ = 0;
  uint32_t reserved_count_ = 0;
  uint32_t failover_reserve_ = 0;
};

}  // namespace localemix
