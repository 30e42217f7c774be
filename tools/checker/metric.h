#pragma once

#include <nlohmann/json.hpp>

#include "checker/judge.h"
#include "checker/pair_audit.h"
#include "checker/recovery_times.h"
#include "checker/statistics.h"

namespace localemix {

// The findings about one listener. The pairs, `recovery_times` and `undisturbed_times` are empty
// unless it is checked.
struct ListenerAudit {
  const PlayerFacts* listener = nullptr;
  std::vector<PairAudit> pairs;
  std::vector<PairAudit> channel_pairs;
  RecoveryTimes recovery_times;
  IntervalList undisturbed_times;
  double crowd_size = 0;   // The mean number of other players in range. At most 1 if unchecked.
  WeightedShare on_owner;  // Of the seconds with another player in range.
  ViolationLog violations;
  uint64_t indeterminate_count = 0;
  uint64_t teleport_in_flight_count = 0;
  uint64_t stalled_gap_count = 0;      // See CheckPairGaps.
  uint64_t stalled_playout_count = 0;  // See CheckPlayoutAges.
};

// The online time that no fault, and no loss or event of the listener's own, disturbs. `audit` has
// its pairs.
IntervalList FindUndisturbedTimes(const RunFacts& facts, const ListenerAudit& audit);

// A group of the report's keys, accumulated over all listeners.
class Metric {
 public:
  virtual ~Metric() = default;

  virtual void AddListener(const ListenerAudit& audit) = 0;
  // For a limit on the whole run.
  virtual void AddViolations(ViolationLog& /*log*/) const {}
  virtual void WriteKeys(RunReport& report) const = 0;
};

// `facts` outlives the result.
std::unique_ptr<Metric> MakePairMissMetric(const RunFacts& facts);
std::unique_ptr<Metric> MakeMissTimelineMetric(const RunFacts& facts);
std::unique_ptr<Metric> MakeDelayMetric(const RunFacts& facts);
std::unique_ptr<Metric> MakeDeliveryMetric(const RunFacts& facts);
std::unique_ptr<Metric> MakeAdmissionMetric(const RunFacts& facts);
std::unique_ptr<Metric> MakeLossMetric();
std::unique_ptr<Metric> MakeGlitchMetric();
std::unique_ptr<Metric> MakeNoticeCoverageMetric(const RunFacts& facts);
std::unique_ptr<Metric> MakeRecoveryMetric();
std::unique_ptr<Metric> MakeStabilityMetric(const RunFacts& facts);
std::unique_ptr<Metric> MakeCostMetric(const RunFacts& facts);
std::unique_ptr<Metric> MakeCityPairMetric();

// A figure without samples is null. Durations are in milliseconds, and shares in percent.
inline RunReport ToJson(std::optional<double> value) {
  return value ? RunReport(*value) : RunReport();
}
inline RunReport ToJson(std::optional<Duration> value) {
  return value ? RunReport(ToMilliseconds(*value)) : RunReport();
}
inline RunReport ToJson(const WeightedShare& share) { return ToJson(share.GetPercent()); }

}  // namespace localemix
