#pragma once

#include <algorithm>
#include <cstdint>

namespace localemix {

// Divides a mixer's capacity among listeners, however they arrive. Joins stop first, then
// handovers. A failover is never refused, and what exceeds the capacity is shed afterwards.
class ReservationLedger {
 public:
  struct Counts {
    uint32_t capacity = 0;
    uint32_t join_capacity = 0;   // Higher while `capacity` is only a lower bound.
    uint32_t reserved_count = 0;  // Listeners, and the joins and handovers in progress.
    double failover_share = 0;    // Of `join_capacity`. Joins leave it free.
  };

  void SetCounts(const Counts& counts) {
    capacity_ = counts.capacity;
    reserved_count_ = counts.reserved_count;
    join_limit_ =
        counts.join_capacity - static_cast<uint32_t>(counts.failover_share * counts.join_capacity);
  }

  void AddReservation() { ++reserved_count_; }
  void RemoveReservation() { --reserved_count_; }

  uint32_t GetCapacity() const { return capacity_; }
  // The room for handovers and failovers.
  uint32_t CountFree() const { return capacity_ - std::min(reserved_count_, capacity_); }
  uint32_t CountFreeForJoins() const {
    return join_limit_ - std::min(reserved_count_, join_limit_);
  }
  uint32_t CountExcess() const { return reserved_count_ - std::min(reserved_count_, capacity_); }

 private:
  uint32_t capacity_ = 0;
  uint32_t reserved_count_ = 0;
  uint32_t join_limit_ = 0;
};

}  // namespace localemix
