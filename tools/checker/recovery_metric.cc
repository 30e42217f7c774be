// Join, teleport and failover times.

#include "checker/metric.h"

namespace localemix {
namespace {

constexpr size_t kListedRecoveryCount = 5;

// Around the faults on one speaker's lease holder: when its required frames were captured.
struct SpeakerCoverage {
  std::vector<Interval> absent_times;
  std::vector<Interval> played_times;
};

Interval GetSpeechInterval(const CaptureRun& frames) {
  return {frames.first_capture, frames.last_capture + kFrameDuration};
}

void WriteRecoveryTimes(const std::string& key, std::vector<RecoveryTime> times,
                        RunReport& report) {
  DelayDistribution distribution;
  for (const RecoveryTime& time : times) distribution.AddSample(time.duration);
  report[key + "_p99_ms"] = ToMilliseconds(distribution.GetP99().value_or(0s));
  report[key + "_max_ms"] = ToMilliseconds(distribution.GetQuantile(1).value_or(0s));
  RunReport& details =
      report["recoveries"][key] = {{"count", times.size()},
                                   {"p50_ms", ToJson(distribution.GetQuantile(0.5))},
                                   {"slowest", RunReport::array()}};
  std::ranges::stable_sort(times, std::greater{}, &RecoveryTime::duration);
  for (const RecoveryTime& time :
       std::span(times).first(std::min(times.size(), kListedRecoveryCount))) {
    details["slowest"].push_back({{"player_id", ToInteger(time.player_id)},
                                  {"role", time.is_speaker ? "speaker" : "listener"},
                                  {"start_ms", ToMilliseconds(time.start)},
                                  {"duration_ms", ToMilliseconds(time.duration)}});
  }
}

class RecoveryMetric : public Metric {
 public:
  void AddListener(const ListenerAudit& audit) override {
    for (auto member :
         {&RecoveryTimes::joins, &RecoveryTimes::teleports, &RecoveryTimes::failovers}) {
      std::ranges::copy(audit.recovery_times.*member, std::back_inserter(times_.*member));
    }
    for (const PairAudit& pair : audit.pairs) {
      for (const Duration fault_time : pair.speaker->holder_fault_times)
        AddCoverage(pair, fault_time);
    }
  }

  void WriteKeys(RunReport& report) const override {
    std::vector<RecoveryTime> failovers = FindSpeakerGaps();
    std::ranges::copy(times_.failovers, std::back_inserter(failovers));
    WriteRecoveryTimes("failover_gap", std::move(failovers), report);
    WriteRecoveryTimes("join", times_.joins, report);
    WriteRecoveryTimes("teleport", times_.teleports, report);
  }

 private:
  void AddCoverage(const PairAudit& pair, Duration fault_time) {
    const Interval window{fault_time - thresholds::kFailoverLookBack,
                          fault_time + 2 * thresholds::kMaxGap};
    for (const AuditedRun& run : pair.required_runs) {
      const Interval speech = GetSpeechInterval(run.frames);
      if (!speech.Overlaps(window) || run.outcome == FrameOutcome::kInjectedLoss) continue;
      SpeakerCoverage& coverage = coverages_[{pair.speaker->GetId(), fault_time}];
      (run.played ? coverage.played_times : coverage.absent_times).push_back(speech);
    }
  }

  // For each speaker and fault: the longest time from one frame that somebody played to the next,
  // across frames that were required and that nobody played.
  std::vector<RecoveryTime> FindSpeakerGaps() const {
    std::vector<RecoveryTime> gaps;
    for (const auto& [key, coverage] : coverages_) {
      const IntervalList played_times = UniteIntervals(coverage.played_times, kCaptureTolerance);
      Interval longest;
      for (const Interval absent :
           UniteIntervals(coverage.absent_times, thresholds::kPacketPeriod + kCaptureTolerance)) {
        for (const Interval gap : SubtractIntervals(absent, played_times)) {
          longest = std::ranges::max(longest, gap, {}, &Interval::GetLength);
        }
      }
      if (longest.GetLength() <= kCaptureTolerance) continue;
      gaps.push_back({longest.GetLength() + kFrameDuration, key.first, longest.start, true});
    }
    return gaps;
  }

  RecoveryTimes times_;
  std::map<std::pair<PlayerId, Duration>, SpeakerCoverage> coverages_;
};

}  // namespace

std::unique_ptr<Metric> MakeRecoveryMetric() { return std::make_unique<RecoveryMetric>(); }

}  // namespace localemix
