// Handovers, what they lose, and how closely listeners follow the map.

#include "checker/lease_changes.h"
#include "checker/metric.h"

namespace localemix {
namespace {

int64_t CountMissingFrames(const PairAudit& pair, Interval capture_times) {
  int64_t count = 0;
  for (const AuditedRun& run : pair.required_runs) {
    if (!IsMissing(run.outcome)) continue;
    for (int64_t index = 0; index < run.frames.frame_count; ++index) {
      if (capture_times.Contains(run.frames.GetCaptureTime(index))) ++count;
    }
  }
  return count;
}

class StabilityMetric : public Metric {
 public:
  explicit StabilityMetric(const RunFacts& facts) : facts_(facts) {}

  void AddListener(const ListenerAudit& audit) override {
    const PlayerFacts& listener = *audit.listener;
    online_time_ += listener.GetOnlineTime();
    on_owner_.part += audit.on_owner.part;
    on_owner_.total += audit.on_owner.total;
    for (const PairAudit& pair : audit.pairs) {
      for (const AuditedRun& run : pair.required_runs) {
        if (!IsExcluded(run.outcome)) lost_frames_.total += run.frames.frame_count;
      }
    }
    for (const ObservedHandover& handover : FindHandovers(facts_, listener))
      AddHandover(audit, handover);
    for (const Duration time : listener.holder_fault_times) AddDisplacement(listener, time);

    for (const Duration time : FindTimes(listener.history.failover_times, {0s, kUnboundedTime})) {
      ++failover_count_;
      const auto is_holder_faulty = [&](Duration age) {
        return IsMixerFaulty(facts_, listener.history.FindLeaseHolder(time - age), time);
      };
      if (!is_holder_faulty(0s) && !is_holder_faulty(1s)) ++spurious_failover_count_;
    }
  }

  void WriteKeys(RunReport& report) const override {
    const auto get_rate = [&](uint64_t count, Duration unit) {
      return count == 0 ? 0 : count * ToMilliseconds(unit) / ToMilliseconds(online_time_);
    };
    report["handover_count"] = handover_count_;
    report["handovers_by_second"] = {{"inside_site", counts_by_second_[1]},
                                     {"across_sites", counts_by_second_[0]}};
    report["handover_gap_p99_ms"] = ToMilliseconds(gaps_inside_site_.GetP99().value_or(0s));
    report["cross_site_handover_gap_p99_ms"] =
        ToMilliseconds(gaps_across_sites_.GetP99().value_or(0s));
    report["handover_lost_percent"] = lost_frames_.GetPercent().value_or(0);
    report["handovers_per_listener_minute"] = get_rate(handover_count_, 1min);
    report["on_owner_percent"] = ToJson(on_owner_);
    report["failover_count"] = failover_count_;
    report["displaced_listener_count"] = displaced_count_;
    report["displacement_max_ms"] = ToMilliseconds(max_displacement_time_);
    report["spurious_failovers_per_listener_hour"] = get_rate(spurious_failover_count_, 1h);
  }

 private:
  void AddHandover(const ListenerAudit& audit, const ObservedHandover& handover) {
    ++handover_count_;
    std::vector<uint64_t>& counts = counts_by_second_[handover.is_inside_site ? 1 : 0];
    const size_t second = std::max(handover.capture_times.end, Duration{}) / 1s;
    counts.resize(std::max(counts.size(), second + 1));
    ++counts[second];
    const auto is_affected = [&](const AuditedRun& run) {
      return handover.capture_times.Overlaps({run.frames.first_capture, run.frames.last_capture});
    };
    std::optional<Duration> gap;  // Stays absent for a move in silence.
    for (const PairAudit& pair : audit.pairs) {
      if (std::ranges::none_of(pair.required_runs, is_affected)) continue;
      const int64_t count = CountMissingFrames(pair, handover.capture_times);
      lost_frames_.part += count;
      gap = std::max(gap.value_or(0s), count * kFrameDuration);
    }
    if (gap) (handover.is_inside_site ? gaps_inside_site_ : gaps_across_sites_).AddSample(*gap);
  }

  // Unlike the failover gap, this needs no check of the contents, so it covers every listener.
  void AddDisplacement(const PlayerFacts& listener, Duration fault_time) {
    const Interval* session = listener.FindLatestSession(fault_time);
    if (session == nullptr || fault_time >= session->end) return;
    const std::span runs = listener.history.emission_runs;
    const EmissionRun* failed_run = listener.history.FindEmissionRun(fault_time);
    Duration output_time = session->end;
    for (const EmissionRun& run : runs.subspan(failed_run - runs.data() + 1))
      output_time = std::min(output_time, run.first_output);
    if (output_time < session->end) ++displaced_count_;
    max_displacement_time_ = std::max(max_displacement_time_, output_time - fault_time);
  }

  const RunFacts& facts_;
  Duration online_time_{};
  uint64_t handover_count_ = 0;
  std::array<std::vector<uint64_t>, 2> counts_by_second_;  // Across sites, and inside one.
  uint64_t failover_count_ = 0;
  uint64_t spurious_failover_count_ = 0;
  uint64_t displaced_count_ = 0;
  Duration max_displacement_time_{};
  DelayDistribution gaps_inside_site_;
  DelayDistribution gaps_across_sites_;
  WeightedShare lost_frames_;
  WeightedShare on_owner_;
};

}  // namespace

std::unique_ptr<Metric> MakeStabilityMetric(const RunFacts& facts) {
  return std::make_unique<StabilityMetric>(facts);
}

}  // namespace localemix
