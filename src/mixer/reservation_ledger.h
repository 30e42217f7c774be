#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

namespace localemix {

// Divides a mixer's capacity among listeners, however they arrive. Joins stop first, then
// handovers. A failover is never refused, and what exceeds the capacity is shed afterwards.
// Thread-safe.
class ReservationLedger {
 public:
  struct Limits {
    uint32_t capacity = 0;
    uint32_t join_capacity = 0;   // Higher while `capacity` is only a lower bound.
    double failover_share = 0;    // Of `join_capacity`. Joins leave it free.
    uint32_t withheld_count = 0;  // Joins also leave this free, for the excess of other mixers.
    uint32_t min_join_limit = 0;  // Overrides `withheld_count` and the earlier evacuations.
    uint32_t move_quota = 0;  // The redirects and evacuations that may start until the next call.
    bool allows_shedding = true;
    bool is_shortage_cluster_wide = false;

    // Without `withheld_count`.
    uint32_t GetJoinLimit() const {
      return join_capacity - static_cast<uint32_t>(failover_share * join_capacity);
    }
  };

  void SetLimits(const Limits& limits) {
    capacity_ = limits.capacity;
    join_limit_ = SubtractSaturating(limits.GetJoinLimit(), limits.withheld_count);
    min_join_limit_ = limits.min_join_limit;
    move_quota_ = limits.move_quota;
    move_count_ = 0;
    allows_shedding_ = limits.allows_shedding;
    is_shortage_cluster_wide_ = limits.is_shortage_cluster_wide;
  }

  // The first two return false if there is no room.
  bool ReserveForJoin() { return IncrementBelow(reserved_count_, GetJoinLimit()); }
  bool ReserveForHandover() { return IncrementBelow(reserved_count_, capacity_); }
  void ReserveForFailover() { ++reserved_count_; }
  void RemoveReservation() { --reserved_count_; }

  // A listener has left this isolated mixer for one whose advertisements it lacks. Joins leave that
  // listener's room free until it is removed or cleared.
  void AddEvacuation() {
    ++evacuation_count_;
    has_new_evacuation_ = true;
  }
  // Returns whether AddEvacuation was called since the last call.
  bool TakeNewEvacuation() { return has_new_evacuation_.exchange(false); }
  // A listener who came from such a mixer has disconnected.
  void RemoveEvacuation() { --evacuation_count_; }
  void ClearEvacuations() { evacuation_count_ = 0; }
  // By how many calls RemoveEvacuation exceeds AddEvacuation.
  uint32_t CountSurplusRemovals() const { return std::max(-evacuation_count_, 0); }

  // Returns whether one more listener may start to move to another mixer.
  bool AcquireMoveQuota() { return IncrementBelow(move_count_, move_quota_); }
  // Returns whether one more listener should move to its standby, and if so counts it as leaving.
  bool AcquireSheddingQuota() {
    return allows_shedding_ && IncrementBelow(leaving_count_, CountExcess());
  }
  // Replaces one core's part of the listeners that are being evacuated.
  void ReplaceLeavingCount(uint32_t previous_count, uint32_t count) {
    leaving_count_ += count - previous_count;
  }

  bool IsShortageClusterWide() const { return is_shortage_cluster_wide_; }
  uint32_t GetCapacity() const { return capacity_; }
  // Listeners, and the joins and handovers in progress.
  uint32_t CountReserved() const { return reserved_count_; }
  // The room for handovers and failovers.
  uint32_t CountFree() const { return SubtractSaturating(capacity_, reserved_count_); }
  uint32_t CountFreeForJoins() const { return SubtractSaturating(GetJoinLimit(), reserved_count_); }
  uint32_t CountExcess() const { return SubtractSaturating(reserved_count_, capacity_); }

 private:
  uint32_t GetJoinLimit() const {
    return std::max(SubtractSaturating(join_limit_, std::max(evacuation_count_.load(), 0)),
                    has_new_evacuation_ ? 0 : min_join_limit_.load());
  }
  static uint32_t SubtractSaturating(uint32_t left, uint32_t right) {
    return left - std::min(left, right);
  }
  static bool IncrementBelow(std::atomic<uint32_t>& counter, uint32_t limit) {
    for (uint32_t count = counter; count < limit;) {
      if (counter.compare_exchange_weak(count, count + 1)) return true;
    }
    return false;
  }

  std::atomic<uint32_t> capacity_ = 0;
  std::atomic<uint32_t> join_limit_ = 0;
  std::atomic<uint32_t> reserved_count_ = 0;
  std::atomic<uint32_t> leaving_count_ = 0;
  std::atomic<uint32_t> move_quota_ = 0;
  std::atomic<uint32_t> move_count_ = 0;
  std::atomic<int32_t> evacuation_count_ = 0;
  std::atomic<uint32_t> min_join_limit_ = 0;
  std::atomic<bool> allows_shedding_ = true;
  std::atomic<bool> is_shortage_cluster_wide_ = false;
  std::atomic<bool> has_new_evacuation_ = false;
};

}  // namespace localemix
