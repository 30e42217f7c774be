// What became of the required frames, and how many pairs are feasible.

#include <numeric>

#include "checker/metric.h"

namespace localemix {
namespace {

class DeliveryMetric : public Metric {
 public:
  explicit DeliveryMetric(const RunFacts& facts)
      : late_by_second_(
            std::chrono::ceil<std::chrono::seconds>(facts.GetSetup().end_time).count()) {}

  void AddListener(const ListenerAudit& audit) override {
    WeightedShare feasible_pairs;
    for (const PairAudit& pair : audit.pairs) {
      WeightedShare feasible_frames;
      for (const AuditedRun& run : pair.required_runs) {
        const bool is_feasible = pair.GetBestRoute(run) <= thresholds::kFeasibleRoute;
        feasible_frames.AddSample(is_feasible ? 1 : 0, run.frames.frame_count);
        AddRun(run, is_feasible);
      }
      feasible_pairs.AddShare(feasible_frames);
    }
    feasible_.AddShare(feasible_pairs);
    for (const PairAudit& pair : audit.channel_pairs) {
      for (const AuditedRun& run : pair.required_runs) {
        channel_frame_counts_[ToInteger(run.outcome)] += run.frames.frame_count;
        if (!IsExcluded(run.outcome))
          channel_delivered_.AddSample(run.played ? 1 : 0, run.frames.frame_count);
      }
    }
  }

  void WriteKeys(RunReport& report) const override {
    report["feasible_percent"] = ToJson(feasible_);
    report["delivered_percent"] = ToJson(delivered_);
    report["channel_delivered_percent"] = ToJson(channel_delivered_);
    report["refused_percent"] = refused_.GetPercent().value_or(0);
    report["required_frame_count"] = std::reduce(frame_counts_.begin(), frame_counts_.end());
    for (size_t index = 0; index < frame_counts_.size(); ++index) {
      report["required_frames_by_outcome"][kFrameOutcomeNames[index]] = frame_counts_[index];
      if (channel_frame_counts_[index] > 0)
        report["channel_frames_by_outcome"][kFrameOutcomeNames[index]] =
            channel_frame_counts_[index];
    }
    for (const WeightedShare& late : late_by_second_)
      report["late_percent_by_second"].push_back(ToJson(late));
  }

 private:
  void AddRun(const AuditedRun& run, bool is_feasible) {
    const int64_t count = run.frames.frame_count;
    frame_counts_[ToInteger(run.outcome)] += count;
    if (IsExcluded(run.outcome)) return;
    delivered_.AddSample(run.played ? 1 : 0, count);
    refused_.AddSample(run.outcome == FrameOutcome::kRefusedForLoad ? 1 : 0, count);
    if (!is_feasible) return;
    for (int64_t index = 0; index < count; ++index) {
      late_by_second_[run.frames.GetCaptureTime(index) / 1s].AddSample(run.IsLate() ? 1 : 0);
    }
  }

  std::array<int64_t, kFrameOutcomeNames.size()> frame_counts_{};
  std::array<int64_t, kFrameOutcomeNames.size()> channel_frame_counts_{};
  WeightedShare channel_delivered_;
  WeightedShare feasible_;
  WeightedShare delivered_;
  WeightedShare refused_;
  std::vector<WeightedShare> late_by_second_;
};

}  // namespace

std::unique_ptr<Metric> MakeDeliveryMetric(const RunFacts& facts) {
  return std::make_unique<DeliveryMetric>(facts);
}

}  // namespace localemix
