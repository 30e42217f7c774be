#include "client/playout/speaker_monitor.h"

#include <utility>

#include "client/client_timing.h"

namespace localemix {
namespace {

constexpr Duration kSweepInterval = 100ms;
constexpr Duration kCrowdSweepInterval = 500ms;
constexpr Duration kPlayoutTolerance = 1ms;
// A smaller change of the playout delay leaves the reported estimates accurate enough.
constexpr Duration kMaxUncheckedChange = 4ms;
constexpr Duration kHistoryLength = 2s;
// Longer than any lease, so the next update after this much silence starts a new crowd.
constexpr Duration kCrowdTimeout = 5s;

}  // namespace

template <typename Visitor>
void SpeakerMonitor::VisitRuns(uint32_t fencing_token, TimePoint mix_start,
                               const Visitor& visitor) {
  for (const Run& run : closed_runs_) {
    if (run.fencing_token == fencing_token && run.end > mix_start) {
      visitor(run, speakers_.GetEntry(run.summary.speaker_id).events);
    }
  }
  if (!is_crowded_ || fencing_token != crowd_token_) return;
  for (Speaker& speaker : speakers_.GetEntries()) {
    if (speaker.HasOpenRun())
      visitor(Run{speaker.GetRunSummary(), fencing_token, speaker.run_start}, speaker.events);
  }
}

void SpeakerMonitor::StartJoin(TimePoint now) {
  routes_measured_time_ = now + 2 * kClientTiming.probe_interval;
}

inline void SpeakerMonitor::CheckDelay(SpeakerEvents& events, SpeakerSummary summary,
                                       Duration playout_delay, TimePoint time) {
  if (time < routes_measured_time_) summary.best_route_ms = summary.best_route_ms * 4 / 5;
  events.CheckDelay(summary, playout_delay, time, observer_);
}

void SpeakerMonitor::ObserveMix(const ReceivedEmission& emission, TimePoint play_time) {
  if (emission.mix->IsCrowded()) {
    crowd_time_ = play_time;
  } else if (emission.fencing_token > crowd_token_) {
    CloseAllRuns(play_time, emission.fencing_token, emission.mixer_start);
  }
  // A crowded mix does not list consecutive frames, so only its own clock shows a correction.
  const Duration offset = emission.local_start - emission.mixer_start;
  const Duration offset_step = offset - std::exchange(clock_offset_, offset);
  if (emission.mix->IsCrowded() && emission.fencing_token == playout_.fencing_token &&
      std::chrono::abs(offset_step) > kPlayoutTolerance) {
    for (Speaker& speaker : speakers_.GetEntries())
      speaker.events.CorrectEstimates(speaker.id, -offset_step, play_time, observer_);
  }
  speakers_.PrefetchEntries(emission.mix->speakers);
  TrackPlayoutDelay(emission, play_time);
  const Duration delay = play_time - emission.local_start;
  for (const SpeakerSummary& summary : emission.mix->speakers) {
    Speaker& speaker = speakers_.GetEntry(summary.speaker_id);
    SpeakerEvents& events = speaker.events;
    // A CrowdUpdate follows only changes of the age, so its best route can be outdated.
    speaker.run_best_route_ms = summary.best_route_ms;
    const TimePoint capture_time = emission.local_start - FromCompactDelay(summary.age);
    const Duration excess_step = capture_time - std::exchange(speaker.capture_time, capture_time) -
                                 (summary.missing_count + 1) * kFrameDuration;
    // A mixer also lacks the frames before its subscription, so a gap counts only if it starts
    // directly after a frame that was played.
    if (std::chrono::abs(excess_step) <= kNoticeTimeTolerance)
      ReportMissingFrames(summary, capture_time);
    // A longer step may be a pause, and a crowded mix may list a frame again.
    if (excess_step < kFrameDuration - kSlotDuration && !emission.mix->IsCrowded() &&
        summary.missing_count == 0)
      events.CorrectEstimates(speaker.id, -excess_step, play_time, observer_);
    observer_.OnFrame(speaker.frames.AddFrame(summary, *emission.mix, capture_time, play_time));
    events.ReportLevel(summary, delay, play_time, observer_);
    CheckDelay(events, summary, delay, play_time);
  }
}

void SpeakerMonitor::TrackPlayoutDelay(const ReceivedEmission& emission, TimePoint play_time) {
  const Duration delay = play_time - emission.local_start;
  const bool is_same_token = emission.fencing_token == playout_.fencing_token;
  if (is_same_token && std::chrono::abs(delay - playout_.delay) <= kPlayoutTolerance) return;
  Playout past = std::exchange(playout_, {emission.fencing_token, emission.mixer_start, delay});
  if (is_same_token) past.end = emission.mixer_start;
  past.expiry_time = play_time + kHistoryLength;
  past_playouts_.push_back(past);

  // An increase cannot take a further speaker over the budget if every one exceeds it.
  const bool is_harmless = delay < past.delay || checked_delay_ > kDelayBudget - kFrameDuration;
  if (is_same_token && is_harmless &&
      std::chrono::abs(delay - checked_delay_) <= kMaxUncheckedChange)
    return;
  checked_delay_ = delay;
  VisitRuns(emission.fencing_token, emission.mixer_start,
            [&](const Run& run, SpeakerEvents& events) {
              CheckDelay(events, run.summary, delay, play_time);
            });
}

void SpeakerMonitor::ObserveCrowdUpdate(TimePoint now, const CrowdUpdate& update) {
  if (!observer_.NeedsAllCrowdSpeakers()) return;
  if (update.fencing_token < crowd_token_) return ObserveOvertakenUpdate(now, update);
  if (update.is_first) CloseAllRuns(now, update.fencing_token, update.mix_start);
  is_crowded_ |= !update.changes.empty();
  crowd_token_ = update.fencing_token;
  update_start_ = update.mix_start;
  crowd_time_ = std::max(crowd_time_, now);
  speakers_.PrefetchEntries(update.changes);
  for (const SpeakerSummary& change : update.changes) {
    Speaker& speaker = speakers_.GetEntry(change.speaker_id);
    CloseRun(now, speaker, update.mix_start);
    if (change.age == CrowdUpdate::kAbsentAge) continue;
    speaker.run_age = change.age;
    speaker.run_best_route_ms = change.best_route_ms;
    speaker.run_start = update.mix_start;
    CheckNewRun(now, {change, update.fencing_token, update.mix_start}, speaker.events);
  }
}

// A handover leaves only a few such updates, so linear searches suffice.
void SpeakerMonitor::ObserveOvertakenUpdate(TimePoint now, const CrowdUpdate& update) {
  const auto end_runs = [&](std::optional<PlayerId> speaker_id) {
    for (Run& run : closed_runs_) {
      if (run.fencing_token == update.fencing_token &&
          (!speaker_id || run.summary.speaker_id == speaker_id))
        run.end = std::min(run.end, update.mix_start);
    }
  };
  if (update.is_first) end_runs(std::nullopt);
  for (const SpeakerSummary& change : update.changes) {
    end_runs(change.speaker_id);
    if (change.age == CrowdUpdate::kAbsentAge) continue;
    closed_runs_.push_back(
        {change, update.fencing_token, update.mix_start, kDistantFuture, now + kHistoryLength});
    CheckNewRun(now, closed_runs_.back(), speakers_.GetEntry(change.speaker_id).events);
  }
}

void SpeakerMonitor::CheckNewRun(TimePoint now, const Run& run, SpeakerEvents& events) {
  const auto check_delay = [&](const Playout& playout) {
    if (playout.fencing_token == run.fencing_token && playout.end > run.start) {
      CheckDelay(events, run.summary, playout.delay, now);
    }
  };
  events.ReportLevel(run.summary, playout_.delay, now, observer_);
  if (std::pair(run.fencing_token, run.start) <
      std::pair(playout_.fencing_token, playout_.mix_start)) {
    std::for_each(past_playouts_.begin(), past_playouts_.end(), check_delay);
  }
  check_delay(playout_);
}

void SpeakerMonitor::CloseRun(TimePoint now, Speaker& speaker, TimePoint end) {
  if (!speaker.HasOpenRun()) return;
  end = std::max(end, speaker.run_start + 1us);  // Two runs can start in one mix.
  closed_runs_.push_back(
      {speaker.GetRunSummary(), crowd_token_, speaker.run_start, end, now + kHistoryLength});
  speaker.run_start = kDistantFuture;
  speaker.events.ExtendSpeech(crowd_time_);
}

void SpeakerMonitor::CloseAllRuns(TimePoint now, uint32_t fencing_token, TimePoint mix_start) {
  if (!std::exchange(is_crowded_, false)) return;
  for (Speaker& speaker : speakers_.GetEntries()) {
    CloseRun(now, speaker, fencing_token == crowd_token_ ? mix_start : kDistantFuture);
  }
}

void SpeakerMonitor::ReportMissingFrames(const SpeakerSummary& summary, TimePoint capture_time) {
  if (summary.missing_count == 0) return;
  observer_.OnNotice({NoticeReason::kLate,
                      capture_time - summary.missing_count * kFrameDuration - kNoticeTimeTolerance,
                      capture_time - kFrameDuration + kNoticeTimeTolerance, summary.speaker_id});
}

void SpeakerMonitor::EndAllEvents() {
  for (Speaker& speaker : speakers_.GetEntries()) speaker.events.EndEvents(speaker.id, observer_);
}

void SpeakerMonitor::SweepSpeakers(TimePoint now) {
  sweep_time_ = now + (is_crowded_ ? kCrowdSweepInterval : kSweepInterval);
  if (now - crowd_time_ > kCrowdTimeout) CloseAllRuns(now, crowd_token_, update_start_);
  const auto is_expired = [now](const auto& entry) { return now >= entry.expiry_time; };
  std::erase_if(closed_runs_, is_expired);
  std::erase_if(past_playouts_, is_expired);

  const bool is_crowd_playing = now - crowd_time_ < kSweepInterval;
  over_budget_count_ = 0;
  for (Speaker& speaker : speakers_.GetEntries()) {
    if (speaker.HasOpenRun()) speaker.events.ExtendSpeech(crowd_time_);
    if (speaker.HasOpenRun() && is_crowd_playing && playout_.fencing_token == crowd_token_) {
      CheckDelay(speaker.events, speaker.GetRunSummary(), playout_.delay, now);
    }
    speaker.events.ExpireEvents(speaker.id, now, observer_);
    over_budget_count_ += speaker.events.IsOverBudget() ? 1 : 0;
  }
  speakers_.EraseEntries([](const Speaker& speaker) {
    return !speaker.HasOpenRun() && !speaker.events.IsSpeaking() && !speaker.events.IsOverBudget();
  });
}

}  // namespace localemix
