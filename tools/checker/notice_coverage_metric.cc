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

// A frame in range that the listener does not play is lost, although none is required directly
// after its speaker's teleport.
void AppendTeleportLossTimes(const RunFacts& facts, const PlayerFacts& speaker,
                             const PlayerFacts& listener, std::vector<Interval>& times) {
  const auto is_played = [&](Duration time) {
    return std::ranges::any_of(listener.history.GetPair(speaker.GetId()).played_runs,
                               [&](const PlayedRun& run) {
                                 return Interval{run.frames.first_capture, run.frames.last_capture}
                                     .Widen(kFrameDuration / 2)
                                     .Contains(time);
                               });
  };
  for (const Duration teleport_time : speaker.teleport_times) {
    // A frame is sent from the position at its end.
    const Interval captures{teleport_time - kFrameDuration,
                            teleport_time + thresholds::kTeleportGrace};
    for (const CaptureRun& spurt : speaker.history.FindSpurts(captures)) {
      for (int64_t index = 0; index < spurt.frame_count; ++index) {
        const Duration time = spurt.GetCaptureTime(index);
        if (captures.Contains(time) && !is_played(time) &&
            GetDistance(*speaker.trace, *listener.trace, time + kFrameDuration) <=
                facts.GetVoiceRange(speaker, time))
          times.push_back(RoundToSeconds(time, time));
      }
    }
  }
}

// What a speaker says before its join has completed is lost, although it is not required.
void AppendJoinLossTimes(const PlayerFacts& speaker, const PlayerFacts& listener, double radius,
                         std::vector<Interval>& times) {
  // From the end of a mixer's refusals until its first emission.
  constexpr Duration kAdmissionDuration = 1s;
  const auto is_near = [&](Duration time) {
    return GetDistance(*speaker.trace, *listener.trace, time) <= radius;
  };
  for (uint32_t index = 0; index < speaker.sessions.size(); ++index) {
    auto [start, end] = speaker.sessions[index];
    const Duration served_time = std::min(end, speaker.history.FindFirstOutput(index + 1));
    if (served_time <= start) continue;
    if (!is_near(start)) {
      if (served_time == end || !is_near(served_time)) continue;
      start = std::max(start, served_time - kAdmissionDuration);
    }
    for (const CaptureRun& spurt : speaker.history.FindSpurts({start, served_time})) {
      AppendInterval(times, RoundToSeconds(std::max(spurt.first_capture, start),
                                           std::min(spurt.last_capture, served_time)));
    }
  }
}

// A frame that starts before its predecessor has ended cuts off the rest of that one.
void AppendCutTimes(const PairHistory& pair, std::vector<Interval>& times) {
  Duration cut_duration{};
  Duration cut_start{};
  for (size_t index = 1; index < pair.played_runs.size(); ++index) {
    const PlayedRun& previous = pair.played_runs[index - 1];
    const PlayedRun& run = pair.played_runs[index];
    const Duration overlap = previous.GetPlayInterval().end - run.GetPlayInterval().start;
    if (cut_duration == 0us || previous.frames.frame_count > 1) {
      cut_duration = 0us;
      cut_start = previous.frames.last_capture;
    }
    cut_duration = overlap > 0us ? cut_duration + overlap : 0us;
    if (cut_duration >= kMinReportedCut - kSlotDuration)  // The delays are rounded.
      AppendInterval(times, RoundToSeconds(cut_start, run.frames.first_capture));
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
    AppendCutTimes(pair, times);
  }
  for (const PairAudit& pair : audit.channel_pairs) {
    for (const AuditedRun& run : pair.required_runs) {
      if (!run.played && run.outcome != FrameOutcome::kChannelFull)
        add_frames(run.frames.first_capture, run.frames.last_capture);
    }
  }
  const double radius = 2 * facts.GetHearingRange();
  for (const PlayerFacts* speaker :
       facts.FindNearbySpeakers(listener, {0s, facts.GetSetup().end_time}, radius)) {
    for (const Duration time : speaker->history.lost_captures) {
      if (GetDistance(*speaker->trace, *listener.trace, time) <= radius) add_frames(time, time);
    }
    AppendTeleportLossTimes(facts, *speaker, listener, times);
    AppendJoinLossTimes(*speaker, listener, radius, times);
  }
}

NodeId FindHolder(const PlayerFacts& player, Duration time) {
  const EmissionRun* run = player.history.FindEmissionRun(time);
  return run != nullptr ? run->mixer_id : kNoNode;
}

IntervalList FindNoticeTimes(const PlayerFacts& listener) {
  std::vector<Interval> times;
  for (const ReceivedNotice& received : listener.history.notices) {
    const NoticeReason reason = received.notice.reason;
    if (reason == NoticeReason::kLate || reason == NoticeReason::kIncomplete)
      times.push_back({received.start, received.end});
  }
  for (const ReceivedChannelNotice& notice : listener.history.channel_notices) {
    if (!notice.is_full) times.push_back(notice.capture_times);
  }
  return UniteIntervals(std::move(times));
}

class NoticeCoverageMetric : public Metric {
 public:
  explicit NoticeCoverageMetric(const RunFacts& facts) : facts_(facts) {}

  void AddListener(const ListenerAudit& audit) override {
    if (!audit.undisturbed_times.empty())
      listeners_.emplace_back(audit.listener, audit.undisturbed_times);
    for (const PairAudit& pair : audit.pairs) {
      for (const AuditedRun& run : pair.required_runs) {
        // Injected loss of a mix concerns only its own listener.
        if (run.played || run.outcome == FrameOutcome::kRefusedForLoad ||
            run.outcome == FrameOutcome::kInjectedLoss)
          continue;
        const NodeId mixer_id = FindHolder(*audit.listener, run.frames.first_capture);
        for (int64_t second = run.frames.first_capture / 1s; second <= run.frames.last_capture / 1s;
             ++second) {
          lost_speakers_[{mixer_id, second}].insert(pair.speaker);
        }
      }
    }
  }

  void AddViolations(ViolationLog& log) const override {
    const auto [share, worst] = SumCoverage();
    const double percent = share.GetPercent().value_or(0);
    if (percent <= thresholds::kMaxNoticePercent) return;
    log.AddViolation({Violation::kUnjustifiedNotice, "covered_share"},
                     "late and incomplete notices cover {:.2f}% of {:.1f} s of undisturbed "
                     "listener time; the most is {} of listener {}, from {}",
                     percent, share.total / 1000, worst.covered_time, worst.listener_id,
                     worst.first_covered_time);
  }

  void WriteKeys(RunReport& report) const override {
    const WeightedShare share = SumCoverage().first;
    report["notice_covered_percent"] = ToJson(share);
    report["notice_judged_seconds"] = share.total / 1000;
  }

 private:
  struct Coverage {
    PlayerId listener_id{};
    Duration judged_time{};
    Duration covered_time{};
    Duration first_covered_time = kUnboundedTime;
  };

  // A frame from beyond the range is not required, so only another listener of the same mixer shows
  // that it was lost or late.
  IntervalList FindNearbyLossTimes(const PlayerFacts& listener, Interval interval) const {
    std::vector<Interval> times;
    for (int64_t second = interval.start / 1s; second <= interval.end / 1s; ++second) {
      const Duration time = std::max<Duration>(second * 1s, interval.start);
      const auto speakers = lost_speakers_.find({FindHolder(listener, time), second});
      if (speakers != lost_speakers_.end() &&
          std::ranges::any_of(speakers->second, [&](const PlayerFacts* speaker) {
            return GetDistance(*speaker->trace, *listener.trace, time) <=
                   2 * facts_.GetHearingRange();
          })) {
        times.push_back(RoundToSeconds(time, time));
      }
    }
    return UniteIntervals(std::move(times));
  }

  Coverage MeasureCoverage(const PlayerFacts& listener,
                           const IntervalList& undisturbed_times) const {
    const IntervalList covered = FindNoticeTimes(listener);
    Coverage coverage{listener.GetId()};
    for (const Interval interval : undisturbed_times) {
      for (const Interval judged :
           SubtractIntervals(interval, FindNearbyLossTimes(listener, interval))) {
        coverage.judged_time += judged.GetLength();
        for (const Interval part : SubtractIntervals(judged, SubtractIntervals(judged, covered))) {
          coverage.covered_time += part.GetLength();
          coverage.first_covered_time = std::min(coverage.first_covered_time, part.start);
        }
      }
    }
    return coverage;
  }

  // Returns the share in milliseconds, and the listener with the longest covered time.
  std::pair<WeightedShare, Coverage> SumCoverage() const {
    WeightedShare share;
    Coverage worst;
    for (const auto& [listener, undisturbed_times] : listeners_) {
      const Coverage coverage = MeasureCoverage(*listener, undisturbed_times);
      share.part += ToMilliseconds(coverage.covered_time);
      share.total += ToMilliseconds(coverage.judged_time);
      if (coverage.covered_time > worst.covered_time) worst = coverage;
    }
    return {share, worst};
  }

  const RunFacts& facts_;
  std::vector<std::pair<const PlayerFacts*, IntervalList>> listeners_;
  // By mixer and second of capture: the speakers of whom one of its listeners lacks a frame.
  std::map<std::pair<NodeId, int64_t>, std::set<const PlayerFacts*>> lost_speakers_;
};

}  // namespace

IntervalList FindUndisturbedTimes(const RunFacts& facts, const ListenerAudit& audit) {
  const PlayerFacts& listener = *audit.listener;
  std::vector<Interval> disturbed = FindFaultTimes(facts);
  AppendOwnEventTimes(listener, disturbed);
  AppendLossTimes(facts, audit, disturbed);
  disturbed = UniteIntervals(std::move(disturbed));

  IntervalList times;
  for (const Interval session : listener.sessions)
    std::ranges::copy(SubtractIntervals(session, disturbed), std::back_inserter(times));
  return times;
}

std::unique_ptr<Metric> MakeNoticeCoverageMetric(const RunFacts& facts) {
  return std::make_unique<NoticeCoverageMetric>(facts);
}

}  // namespace localemix
