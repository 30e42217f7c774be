// The misses of each second, which show how fast placement follows a change.

#include "checker/metric.h"

namespace localemix {
namespace {

// The required frames that `pair` has while it is feasible, by the second of their capture.
absl::btree_map<size_t, LateFrameCount> CountFramesBySecond(const PairAudit& pair) {
  absl::btree_map<size_t, LateFrameCount> counts;
  for (const AuditedRun& run : pair.required_runs) {
    if (IsExcluded(run.outcome) || pair.GetBestRoute(run) > thresholds::kFeasibleRoute) continue;
    for (int64_t index = 0; index < run.frames.frame_count; ++index)
      counts[run.frames.GetCaptureTime(index) / 1s].AddFrames(1, run.IsLate());
  }
  return counts;
}

class MissTimelineMetric : public Metric {
 public:
  explicit MissTimelineMetric(const RunFacts& facts)
      : missed_by_second_(
            std::chrono::ceil<std::chrono::seconds>(facts.GetSetup().end_time).count()) {}

  void AddListener(const ListenerAudit& audit) override {
    absl::btree_map<size_t, WeightedShare> missed_pairs;
    for (const PairAudit& pair : audit.pairs) {
      for (const auto& [second, count] : CountFramesBySecond(pair))
        missed_pairs[second].AddSample(count.IsP99Late() ? 1 : 0);
    }
    for (const auto& [second, missed] : missed_pairs) missed_by_second_[second].AddShare(missed);
  }

  void WriteKeys(RunReport& report) const override {
    for (const WeightedShare& missed : missed_by_second_)
      report["pair_miss_percent_by_second"].push_back(ToJson(missed));
  }

 private:
  std::vector<WeightedShare> missed_by_second_;
};

}  // namespace

std::unique_ptr<Metric> MakeMissTimelineMetric(const RunFacts& facts) {
  return std::make_unique<MissTimelineMetric>(facts);
}

}  // namespace localemix
