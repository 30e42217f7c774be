#include "checker/recovery_times.h"

#include "checker/thresholds.h"

namespace localemix {
namespace {

using thresholds::kMaxGap;

constexpr Duration kScanStep = 2500us;
// A speaker who is absent for longer is a matter for the other checks.
constexpr Duration kMaxScanLength = 10s;

enum class MixState : uint8_t { kNobodyTalks, kComplete, kIncomplete };

// Returns the first run with output that starts after the fault, if the run that the fault hit ends
// within 2 s. Otherwise the player stays on its mixer, and the result is null.
const EmissionRun* FindSuccessorRun(const PlayerFacts& player, Duration fault_time) {
  const EmissionRun* run = player.history.FindEmissionRun(fault_time);
  if (run->send_times.end > fault_time + kMaxGap) return nullptr;
  for (const EmissionRun& next :
       std::span(run + 1, std::to_address(player.history.emission_runs.end()))) {
    if (next.login == run->login && next.first_output != kUnboundedTime) return &next;
  }
  return nullptr;
}

bool IsFailingOver(const PlayerFacts& speaker, Interval capture_times) {
  return std::ranges::any_of(speaker.holder_fault_times, [&](Duration fault_time) {
    const EmissionRun* successor = FindSuccessorRun(speaker, fault_time);
    const Duration end =
        std::min(successor ? successor->send_times.start : kUnboundedTime, fault_time + kMaxGap);
    return capture_times.Overlaps({fault_time - thresholds::kFailoverLookBack, end});
  });
}

bool IsAdmitted(const PlayerFacts& player, Duration time) {
  const Interval* session = player.FindLatestSession(time);
  return session && session->Contains(time);
}

bool IsPlaying(const PairHistory& pair, Duration time) {
  const auto run = std::ranges::partition_point(pair.played_runs, [&](const PlayedRun& played) {
    return played.GetPlayInterval().end < time;
  });
  return run != pair.played_runs.end() && run->GetPlayInterval().Contains(time);
}

// Follows the state of a listener's mix from one event until its next teleport or leave. All times
// are play times.
class RecoveryScan {
 public:
  RecoveryScan(const RunFacts& facts, const PlayerFacts& listener, Duration event_time)
      : facts_(facts), listener_(listener), event_time_(event_time) {
    const Interval* session = listener.FindLatestSession(event_time);
    end_time_ = session ? std::min(session->end, event_time + kMaxScanLength) : event_time;
    const auto teleports = FindTimes(listener.teleport_times, {event_time + 1us, end_time_});
    if (!teleports.empty()) end_time_ = teleports.front();
  }

  // Measures from `start` until the mix is complete, if somebody talks at `service_time`, when the
  // listener has a lease holder.
  void MeasureRecovery(Duration start, Duration service_time, std::vector<RecoveryTime>& results) {
    if (service_time >= end_time_ || GetState(service_time) == MixState::kNobodyTalks) return;
    results.push_back({SkipIncompleteMixes(service_time) - start, listener_.GetId(), start});
  }

  // Returns when the mix last was complete, in [event time, `time`].
  Duration RewindIncompleteMixes(Duration time) {
    while (time > event_time_ && GetState(time) == MixState::kIncomplete) time -= kScanStep;
    return time;
  }

  // Measures the longest period with incomplete mixes that starts within 2 s of the event.
  void MeasureInterruption(std::vector<RecoveryTime>& results) {
    RecoveryTime longest{.player_id = listener_.GetId()};
    for (Duration time = event_time_; time < event_time_ + kMaxGap; time += kScanStep) {
      const Duration start = std::exchange(time, SkipIncompleteMixes(time));
      if (time - start > longest.duration) longest = {time - start, listener_.GetId(), start};
    }
    if (longest.duration > 0s) results.push_back(longest);
  }

 private:
  Duration SkipIncompleteMixes(Duration time) {
    while (time < end_time_ && GetState(time) == MixState::kIncomplete) time += kScanStep;
    return time;
  }

  MixState GetState(Duration time) {
    const Duration mix_time = std::max(event_time_, time - facts_.GetHolderDelay(listener_, time));
    if (std::exchange(speakers_second_, mix_time / 1s) != mix_time / 1s) {
      speakers_ = facts_.FindSpeakers(listener_, {mix_time, mix_time});
    }
    MixState state = MixState::kNobodyTalks;
    for (const PlayerFacts* speaker : speakers_) {
      if (GetDistance(*speaker->trace, *listener_.trace, mix_time) > GetDueRange(*speaker, time) ||
          !IsDue(*speaker, time)) {
        continue;
      }
      if (!IsPlaying(listener_.history.GetPair(speaker->GetId()), time) &&
          IsAlwaysInRange(*speaker, mix_time, GetDueRange(*speaker, time)) &&
          !IsSpurtInFlight(*speaker, time))
        return MixState::kIncomplete;
      state = MixState::kComplete;
    }
    return state;
  }

  // A mix may use any fresh positions, so it may lack a speaker who is out of range at some.
  bool IsAlwaysInRange(const PlayerFacts& speaker, Duration mix_time, double range) const {
    const Interval window{mix_time - thresholds::kPositionAge, mix_time};
    // The time after a teleport is what `teleport_p99_ms` measures.
    const auto teleports = FindTimes(listener_.teleport_times, window);
    const Interval positions{teleports.empty() ? window.start : teleports.back(), mix_time};
    return GetMaxDistance(GetTrajectory(*speaker.trace, positions),
                          GetTrajectory(*listener_.trace, positions)) <= range;
  }

  // Whether the spurt that is due starts later and loses no frame, because its route is longer than
  // the best one. That is delay, which other metrics measure. IsDue must be true.
  bool IsSpurtInFlight(const PlayerFacts& speaker, Duration time) const {
    const Duration start =
        speaker.history.FindSpurts(GetDueCaptures(speaker, time))[0].first_capture;
    const std::vector<PlayedRun>& runs = listener_.history.GetPair(speaker.GetId()).played_runs;
    const auto run = std::ranges::partition_point(runs, [&](const PlayedRun& played) {
      return played.frames.first_capture < start - kCaptureTolerance;
    });
    if (run == runs.end() || run->frames.first_capture > start + kCaptureTolerance) return false;
    const Duration route = facts_.GetRouteTaken(speaker, listener_, run->path, start);
    return time <
           run->frames.first_capture + std::min(run->delay, route + thresholds::kRouteMargin);
  }

  Interval GetDueCaptures(const PlayerFacts& speaker, Duration time) const {
    const Duration newest = time - facts_.GetBestRoute(speaker, listener_, time);
    return {newest - thresholds::kRouteMargin, newest - kFrameDuration};
  }

  double GetDueRange(const PlayerFacts& speaker, Duration time) const {
    if (speaker.trace->targets.empty()) return facts_.GetHearingRange();
    return facts_.GetVoiceRange(speaker, GetDueCaptures(speaker, time).end);
  }

  // Whether one of the speaker's frames plays at `time` for every delay from the best route to
  // 100 ms above it.
  bool IsDue(const PlayerFacts& speaker, Duration time) const {
    const Interval captures = GetDueCaptures(speaker, time);
    const std::span<const CaptureRun> spurts = speaker.history.FindSpurts(captures);
    return !spurts.empty() && spurts[0].first_capture <= captures.start &&
           spurts[0].last_capture >= captures.end && !IsFailingOver(speaker, captures) &&
           IsAdmitted(speaker, captures.start) && !facts_.MayBeMuted(speaker, listener_, captures);
  }

  const RunFacts& facts_;
  const PlayerFacts& listener_;
  Duration event_time_;
  Duration end_time_;
  int64_t speakers_second_ = -1;
  std::vector<const PlayerFacts*> speakers_;
};

}  // namespace

RecoveryTimes MeasureRecoveryTimes(const RunFacts& facts, const PlayerFacts& listener) {
  RecoveryTimes times;
  for (uint32_t index = 0; index < listener.sessions.size(); ++index) {
    const Duration time = listener.sessions[index].start;
    if (time == 0s) continue;  // These players connect before the trace starts.
    RecoveryScan(facts, listener, time)
        .MeasureRecovery(listener.join_times[index], listener.history.FindFirstOutput(index + 1),
                         times.joins);
  }
  for (const Duration time : listener.teleport_times) {
    RecoveryScan(facts, listener, time).MeasureRecovery(time, time, times.teleports);
  }
  for (const Duration time : listener.holder_fault_times) {
    RecoveryScan scan(facts, listener, time);
    const Duration last_output = listener.history.FindEmissionRun(time)->last_output;
    const EmissionRun* successor = FindSuccessorRun(listener, time);
    if (successor && last_output != -kUnboundedTime) {
      scan.MeasureRecovery(scan.RewindIncompleteMixes(last_output), successor->first_output,
                           times.failovers);
    } else {
      scan.MeasureInterruption(times.failovers);
    }
  }
  return times;
}

}  // namespace localemix
