#pragma once

#include <limits>

#include "map/reports.h"

namespace localemix {

inline constexpr float kUnlimitedCount = std::numeric_limits<float>::infinity();

// Finds how many listeners one mixer should have, from the utilization that it reports. The result
// stays between the counts for a low and a high utilization, so that noise moves nobody.
class MeasuredCapacity {
 public:
  // Call once in each solve, and then UpdateLimit.
  void AddReport(const MixerReport& report);
  // `typical_cost` is the cores that a listener takes on the busy mixers, or 0 if there is none.
  // Without `can_shed`, the limit does not fall.
  void UpdateLimit(const MixerReport& report, float typical_cost, bool can_shed);

  // kUnlimitedCount while no mixer is busy enough for an estimate.
  float GetLimit() const { return limit_; }
  // Both are averages over a few seconds.
  float GetUtilization() const { return utilization_; }
  float GetListenerCount() const { return listener_count_; }
  // Whether its fixed costs are a small part of its utilization.
  bool IsBusy() const;

 private:
  // The counts for the low and the high utilization.
  std::pair<float, float> EstimateBounds(const MixerReport& report, float typical_cost) const;

  bool has_report_ = false;
  float utilization_ = 0;
  float listener_count_ = 0;
  float limit_ = kUnlimitedCount;
  // A mixer that must shed again after its limit has risen waits longer for each further rise.
  bool has_shed_ = false;
  bool has_risen_ = false;  // Since it last shed.
  int backoff_solve_count_ = 0;
  int solve_count_since_shedding_ = 0;
};

// Whether the listeners fill so much of the report's capacity that it is more than a lower bound.
bool HasAccurateCapacity(const MixerReport& report);

}  // namespace localemix
