// The share of undisturbed listener time that `late` and `incomplete` notices cover, and its limit.

#include "checker/metric.h"

namespace localemix {
namespace {

using thresholds::kNoticeEventMargin;

// Returns the whole seconds of the trace's clock that contain `first` to `last`.
Interval RoundToSeconds(Duration first, Duration last) {
  using std::chrono::seconds;
  return {std::chrono::floor<seconds>(first), std::chrono::floor<seconds>(last) + 1s};
}

std::vector<Interval> FindFaultTimes(const RunFacts& facts) {
  std::vector<Interval> times;
  for (const FaultSpan& span : facts.GetFaults()) {
    const FiredFault& fault = span.fault;
    if (!facts.AffectsVoice(span)) continue;
    Interval& interval = times.emplace_back(span.times.Widen(kNoticeEventMargin));
    if (fault.action == FaultAction::kKill || fault.action == FaultAction::kWipe)
      interval.end = std::min(interval.end, fault.time + thresholds::kNoticeKillMargin);
  }
  return times;
}

void AppendOwnEventTimes(const PlayerFacts& listener, std::vector<Interval>& times) {
  const auto add_event = [&](Duration time) {
    times.push_back(Interval{time, time}.Widen(kNoticeEventMargin));
  };
  for (const Interval session : listener.sessions) {
    add_event(session.start);
    add_event(session.end);
  }
  std::ranges::for_each(listener.teleport_times, add_event);
  const std::vector<EmissionRun>& runs = listener.history.emission_runs;
  for (size_t index = 1; index < runs.size(); ++index) {
    if (runs[index].mixer_id != runs[index - 1].mixer_id) add_event(runs[index].send_times.start);
  }
}

void AppendLossTimes(const RunFacts& facts, const ListenerAudit& audit,
                     std::vector<Interval>& times) {
  const PlayerFacts& listener = *audit.listener;
  const auto add_frames = [&](Duration first, Duration last) {
    AppendInterval(times, RoundToSeconds(first, last));
  };
  for (const PairAudit& pair : audit.pairs) {
    for (const AuditedRun& run : pair.required_runs) {
      if (!run.played && run.outcome != FrameOutcome::kRefusedForLoad)
        add_frames(run.frames.first_capture, run.frames.last_capture);
    }
  }
  for (const PairHistory& pair : listener.history.pairs) {
    for (const Duration time : pair.dropped_captures) add_frames(time, time);
  }
  const double radius = 2 * facts.GetHearingRange();
  for (const PlayerFacts* speaker :
       facts.FindNearbySpeakers(listener, {0s, facts.GetSetup().end_time}, radius)) {
    for (const Duration time : speaker->history.lost_captures) {
      if (GetDistance(*speaker->trace, *listener.trace, time) <= radius) add_frames(time, time);
    }
  }
}

class NoticeCoverageMetric : public Metric {
 public:
  void AddListener(const ListenerAudit& audit) override {
    const NoticeCoverage& coverage = audit.notice_coverage;
    share_.part += ToMilliseconds(coverage.covered_time);
    share_.total += ToMilliseconds(coverage.judged_time);
    if (coverage.covered_time <= worst_coverage_.covered_time) return;
    worst_coverage_ = coverage;
    worst_listener_id_ = audit.listener->GetId();
  }

  void AddViolations(ViolationLog& log) const override {
    const double percent = share_.GetPercent().value_or(0);
    if (percent <= thresholds::kMaxNoticePercent) return;
    log.AddViolation({Violation::kUnjustifiedNotice, "covered_share"},
                     "late and incomplete notices cover {:.2f}% of {:.1f} s of undisturbed "
                     "listener time; the most is {} of listener {}, from {}",
                     percent, share_.total / 1000, worst_coverage_.covered_time, worst_listener_id_,
                     worst_coverage_.first_covered_time);
  }

  void WriteKeys(RunReport& report) const override {
    report["notice_covered_percent"] = ToJson(share_);
    report["notice_judged_seconds"] = share_.total / 1000;
  }

 private:
  WeightedShare share_;  // In milliseconds.
  NoticeCoverage worst_coverage_;
  PlayerId worst_listener_id_{};
};

}  // namespace

NoticeCoverage MeasureNoticeCoverage(const RunFacts& facts, const ListenerAudit& audit) {
  const PlayerFacts& listener = *audit.listener;
  std::vector<Interval> disturbed = FindFaultTimes(facts);
  AppendOwnEventTimes(listener, disturbed);
  AppendLossTimes(facts, audit, disturbed);
  disturbed = UniteIntervals(std::move(disturbed));

  std::vector<Interval> covered;
  for (const ReceivedNotice& received : listener.history.notices) {
    const NoticeReason reason = received.notice.reason;
    if (reason == NoticeReason::kLate || reason == NoticeReason::kIncomplete)
      covered.push_back({received.start, received.end});
  }
  covered = UniteIntervals(std::move(covered));

  NoticeCoverage coverage;
  for (const Interval session : listener.sessions) {
    for (const Interval judged : SubtractIntervals(session, disturbed)) {
      coverage.judged_time += judged.GetLength();
      for (const Interval part : SubtractIntervals(judged, SubtractIntervals(judged, covered))) {
        coverage.covered_time += part.GetLength();
        coverage.first_covered_time = std::min(coverage.first_covered_time, part.start);
      }
    }
  }
  return coverage;
}

std::unique_ptr<Metric> MakeNoticeCoverageMetric() {
  return std::make_unique<NoticeCoverageMetric>();
}

}  // namespace localemix
