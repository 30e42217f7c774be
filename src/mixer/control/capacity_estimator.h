#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>

namespace localemix {

// Measures how many listeners a mixer can serve, from the time that its present ones take.
class CapacityEstimator {
 public:
  explicit CapacityEstimator(size_t core_count = 1);

  // `utilization` is the busy share of the time since the previous call, about 100 ms ago.
  // `speed` is the share of its reserved work that the mixer did in that time. `cost_scale` is the
  // busy time divided by the modeled cost of that work.
  void AddSample(double utilization, uint32_t listener_count, double speed = 1,
                 double cost_scale = 1);

  // The listeners that fit with a reserve for bursts. Fixed costs count as the listeners', so this
  // is too low under a light load, and exact at the capacity. UINT32_MAX at first.
  uint32_t GetCapacity() const { return std::min(capacity_, std::ranges::min(shortage_limits_)); }
  // The capacity of which joins leave `failover_share` free. Under a light load, they may reach the
  // modeled capacity of this host at once, and exceed it only as fast as listeners are measured.
  uint32_t GetJoinCapacity(double failover_share) const;
  // Whether the present listeners have taken all of the mixer's time in most recent samples, or
  // more than that in any.
  bool IsSaturated() const { return is_saturated_ || HasShortage(); }

 private:
  // The median of this many ignores a stall and the catching up after it.
  static constexpr size_t kSampleCount = 15;

  bool HasShortage() const { return std::ranges::min(shortage_limits_) < UINT32_MAX; }

  size_t core_count_;
  std::array<double, kSampleCount> capacities_{};
  std::array<double, kSampleCount> modeled_capacities_{};
  std::array<double, kSampleCount> listener_counts_{};
  std::array<double, kSampleCount> utilizations_{};
  std::array<uint32_t, kSampleCount> shortage_limits_{};  // UINT32_MAX without a shortage.
  size_t sample_count_ = 0;
  uint32_t capacity_ = UINT32_MAX;
  uint32_t modeled_capacity_;    // For average listeners, at the measured cost scale.
  uint32_t listener_count_ = 0;  // The median, on which `capacity_` is based.
  bool is_accurate_ = false;     // `capacity_` is more than a lower bound.
  bool is_saturated_ = false;
};

}  // namespace localemix
