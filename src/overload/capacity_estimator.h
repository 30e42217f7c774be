#pragma once

#include "overload/load_sample.h"
#include "overload/sample_window.h"

namespace localemix {

// Which mixers are at OverloadLevel::kSaturated or above.
enum class Shortage : uint8_t {
  kNone,
  kLocal,        // This one, but not most of the cluster.
  kClusterWide,  // Most of the cluster, with or without this one.
};

// Measures how many listeners a mixer can serve, from the time that its present ones take.
// Handshakes, catching up and other hosts' trouble only ever add time, so the steady cost is the
// lowest recent one. Only a local shortage shows that the listeners have become more expensive.
class CapacityEstimator {
 public:
  // `modeled_capacity` is that of `core_count` cores at a cost scale of 1.
  CapacityEstimator(size_t core_count, uint32_t modeled_capacity)
      : core_count_(core_count), modeled_capacity_(modeled_capacity) {}

  // Call about every 100 ms.
  void AddSample(const LoadSample& sample, Shortage shortage);

  // The listeners that fit with a reserve for bursts. Fixed costs count as the listeners', so this
  // is too low under a light load, and exact at the capacity. UINT32_MAX at first.
  uint32_t GetCapacity() const;
  // The same at the present cost, steady or not.
  uint32_t GetPresentCapacity() const { return capacities_.FindMedian(); }
  // The capacity of which joins leave `failover_share` free. Under a light load, they may reach the
  // modeled capacity of this host at once, and exceed it only as fast as listeners are measured.
  uint32_t GetJoinCapacity(double failover_share) const;

 private:
  static constexpr size_t kSteadySampleCount = 100;
  using SteadyWindow = SampleWindow<uint32_t, kSteadySampleCount>;

  double ExtrapolateCapacity(uint32_t listener_count, double utilization) const;

  size_t core_count_;
  uint32_t modeled_capacity_;
  size_t sample_count_ = 0;
  uint32_t listener_count_ = 0;      // Of the last sample.
  size_t local_shortage_count_ = 0;  // Consecutive samples.
  SampleWindow<uint32_t, kLoadSampleCount> capacities_{UINT32_MAX};
  SampleWindow<uint32_t, kLoadSampleCount> host_capacities_{
      modeled_capacity_};  // For average listeners.
  SampleWindow<uint32_t, kLoadSampleCount> listener_counts_;
  SampleWindow<double, kLoadSampleCount> utilizations_;
  // The medians of the first two. They do not advance during a cluster-wide shortage.
  SteadyWindow steady_capacities_;
  SteadyWindow steady_host_capacities_;
};

}  // namespace localemix
