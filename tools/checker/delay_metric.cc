// Distributions of mouth-to-ear delay, overhead and excess, and the accuracy of over-budget
// reports.

#include "checker/metric.h"
#include "checker/report_check.h"

namespace localemix {
namespace {

constexpr Duration kHistogramBinWidth = 5ms;

struct TimedRun {
  int64_t frame_count = 0;
  Duration delay{};
  Duration route{};
  Duration best_route{};
};
using TimedPair = std::vector<TimedRun>;

// One quantity's distribution over played frames, under both weightings.
class FrameDistribution {
 public:
  // Returns nullopt for frames that do not count.
  using Selector = std::optional<Duration> (*)(const TimedRun&);

  explicit FrameDistribution(Selector select_value) : select_value_(select_value) {}

  void AddListener(const std::vector<TimedPair>& pairs) {
    const auto pair_count =
        std::ranges::count_if(pairs, [&](const TimedPair& pair) { return CountFrames(pair) > 0; });
    for (const TimedPair& pair : pairs) {
      const auto divisor = static_cast<double>(pair_count * CountFrames(pair));
      for (const TimedRun& run : pair) {
        const std::optional<Duration> value = select_value_(run);
        if (!value) continue;
        by_listener_.AddSample(*value, run.frame_count / divisor);
        by_frame_.AddSample(*value, run.frame_count);
      }
    }
  }

  const DelayDistribution& GetListenerWeighted() const { return by_listener_; }
  std::optional<Duration> GetWorseP99() const {
    return std::max(by_listener_.GetP99(), by_frame_.GetP99());
  }

 private:
  int64_t CountFrames(const TimedPair& pair) const {
    int64_t count = 0;
    for (const TimedRun& run : pair) count += select_value_(run) ? run.frame_count : 0;
    return count;
  }

  Selector select_value_;
  DelayDistribution by_listener_;
  DelayDistribution by_frame_;
};

std::optional<Duration> SelectDelay(const TimedRun& run) { return run.delay; }
std::optional<Duration> SelectOverhead(const TimedRun& run) { return run.delay - run.route; }
std::optional<Duration> SelectExcess(const TimedRun& run) { return run.route - run.best_route; }

std::optional<Duration> SelectFeasibleDelay(const TimedRun& run) {
  return run.best_route <= thresholds::kFeasibleRoute ? SelectDelay(run) : std::nullopt;
}

std::optional<Duration> SelectMarginalOverhead(const TimedRun& run) {
  const Interval marginal{thresholds::kFeasibleRoute, thresholds::kMaxMarginalRoute};
  return marginal.Contains(run.route) ? SelectOverhead(run) : std::nullopt;
}

// Returns the non-empty bins as pairs of an inclusive upper bound and a percentage.
RunReport BuildHistogram(const DelayDistribution& distribution) {
  std::map<int64_t, double> percent_by_bound_ms;
  for (const auto& [delay, weight] : distribution.GetWeights()) {
    const int64_t bin = (delay + kHistogramBinWidth - 1us) / kHistogramBinWidth;
    percent_by_bound_ms[bin * kHistogramBinWidth / 1ms] +=
        100 * weight / distribution.GetTotalWeight();
  }
  return percent_by_bound_ms;
}

class DelayMetric : public Metric {
 public:
  explicit DelayMetric(const RunFacts& facts) : facts_(facts) {}

  void AddListener(const ListenerAudit& audit) override {
    std::vector<TimedPair> pairs;
    for (const PairAudit& pair : audit.pairs) {
      pairs.push_back(TimePair(pair));
      if (!IsReportedOverBudget(pair)) continue;
      const std::optional<Duration> p99 = GetPlayedDelays(pair).GetP99();
      false_reports_.AddSample(p99 && *p99 <= thresholds::kFalseReportDelay ? 1 : 0);
    }
    for (FrameDistribution* distribution :
         {&delay_, &feasible_delay_, &overhead_, &marginal_overhead_, &excess_}) {
      distribution->AddListener(pairs);
    }
  }

  void WriteKeys(RunReport& report) const override {
    report["mouth_to_ear_p50_ms"] = ToJson(feasible_delay_.GetListenerWeighted().GetQuantile(0.5));
    report["mouth_to_ear_p99_ms"] = ToJson(feasible_delay_.GetListenerWeighted().GetP99());
    report["overhead_p50_ms"] = ToJson(overhead_.GetListenerWeighted().GetQuantile(0.5));
    report["overhead_p99_ms"] = ToJson(overhead_.GetWorseP99());
    report["marginal_overhead_p99_ms"] = ToJson(marginal_overhead_.GetWorseP99());
    report["excess_p99_ms"] = ToJson(excess_.GetListenerWeighted().GetP99());
    report["false_report_percent"] = false_reports_.GetPercent().value_or(0);
    report["reported_pair_count"] = static_cast<uint64_t>(false_reports_.total);
    report["delay_histogram"] = {
        {"feasible_pairs", BuildHistogram(feasible_delay_.GetListenerWeighted())},
        {"all_pairs", BuildHistogram(delay_.GetListenerWeighted())}};
  }

 private:
  TimedPair TimePair(const PairAudit& pair) const {
    TimedPair runs;
    for (const PlayedRun& run : pair.played_runs) {
      const Duration time = run.frames.first_capture;
      runs.push_back({run.frames.frame_count, run.delay,
                      facts_.GetRouteTaken(*pair.speaker, *pair.listener, run.path, time),
                      facts_.GetBestRoute(*pair.speaker, *pair.listener, time)});
    }
    return runs;
  }

  const RunFacts& facts_;
  FrameDistribution delay_{SelectDelay};
  FrameDistribution feasible_delay_{SelectFeasibleDelay};
  FrameDistribution overhead_{SelectOverhead};
  FrameDistribution marginal_overhead_{SelectMarginalOverhead};
  FrameDistribution excess_{SelectExcess};
  WeightedShare false_reports_;
};

}  // namespace

std::unique_ptr<Metric> MakeDelayMetric(const RunFacts& facts) {
  return std::make_unique<DelayMetric>(facts);
}

}  // namespace localemix
