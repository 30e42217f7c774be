#pragma once

#include "checker/run_evidence.h"

namespace localemix {

// A mixer with a thread that is runnable for this share of the time counts as overloaded.
inline constexpr double kOverloadUtilization = 0.7;
// On a slower host, a mixer counts as full at the default capacity divided by the slowdown.
inline constexpr double kMaxNormalSlowdown = 2;

struct ResourceUsage {
  Duration mixer_cpu_time{};
  uint64_t inter_site_bytes = 0;
  LOCALEMIX_FIELDS(mixer_cpu_time, inter_site_bytes)
};

inline ResourceUsage operator+(const ResourceUsage& a, const ResourceUsage& b) {
  return {a.mixer_cpu_time + b.mixer_cpu_time, a.inter_site_bytes + b.inter_site_bytes};
}
inline ResourceUsage operator-(const ResourceUsage& a, const ResourceUsage& b) {
  return {a.mixer_cpu_time - b.mixer_cpu_time, a.inter_site_bytes - b.inter_site_bytes};
}

// `usage` accrued during `duration`.
inline void SetUsageCosts(const ResourceUsage& usage, Duration duration, RunCosts& costs) {
  costs.mixer_cores = ToMilliseconds(usage.mixer_cpu_time) / ToMilliseconds(duration);
  costs.inter_site_mbit_s = 8 * static_cast<double>(usage.inter_site_bytes) / duration.count();
}

}  // namespace localemix
