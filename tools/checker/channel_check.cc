#include "checker/channel_check.h"

#include "checker/audibility.h"
#include "checker/thresholds.h"
#include "workload/trace_lookup.h"

namespace localemix {
namespace {

// Whether `predicate` holds for a role that `player` has during `times`.
template <typename Predicate>
bool HasRole(const TracePlayer& player, Interval times, const Predicate& predicate) {
  return predicate(FindChange(player.roles, std::max(times.start, Duration{}))) ||
         std::ranges::any_of(player.roles, [&](const TraceRole& role) {
           return times.Contains(role.time) && predicate(role);
         });
}

}  // namespace

const char* ChannelCheck::FindLeakClause(const SentChannelFrame& frame) const {
  const std::optional<size_t> index = FindPlayerIndex(*setup_.trace, frame.speaker_id);
  if (!index || frame.speaker_id == listener_.id) return "unknown_or_own_voice";
  const TracePlayer& speaker = setup_.trace->players[*index];
  const Interval times{frame.capture_time - thresholds::kMuteGrace, frame.send_time};
  if (!HasRole(listener_, times,
               [&](const TraceRole& role) { return role.FindMembership(frame.channel_id); }))
    return "non_member";
  if (!HasRole(speaker, times, [&](const TraceRole& role) {
        const TraceMembership* membership = role.FindMembership(frame.channel_id);
        return membership != nullptr && membership->may_speak;
      }))
    return "may_not_speak";
  const TraceTargets& targets = FindChange(speaker.targets, frame.capture_time);
  if (std::ranges::count(targets.channel_ids, frame.channel_id) == 0) return "not_addressed";
  for (const Interval muted : FindMutedTimes(setup_, listener_.id, speaker.id)) {
    if (muted.start < times.start && times.end < muted.end) return "muted_speaker";
  }
  return nullptr;
}

void ChannelCheck::AddFrame(const SentChannelFrame& frame) {
  if (const char* clause = FindLeakClause(frame)) {
    log_.AddViolation({Violation::kChannelLeak, clause},
                      "listener {}: speaker {}'s frame of {} was sent at {} for channel {}",
                      listener_.id, frame.speaker_id, frame.capture_time, frame.send_time,
                      frame.channel_id);
  }
  if (!frame.has_original_payload) {
    log_.AddViolation({Violation::kWrongSamples, "channel_payload"},
                      "listener {}: speaker {}'s frame of {} differs from the captured one",
                      listener_.id, frame.speaker_id, frame.capture_time);
  }
  if (frame.is_dropped) pairs_[frame.speaker_id].dropped_captures.push_back(frame.capture_time);
}

void ChannelCheck::AddFrame(const PlayedChannelFrame& frame) {
  PairHistory& pair = pairs_[frame.speaker_id];
  std::vector<PlayedRun>& runs = pair.played_runs;
  const Duration time = frame.capture_time;
  const Duration exact_delay = frame.play_time - time;
  if (!runs.empty()) {
    const Duration previous_time = runs.back().frames.last_capture;
    if (time <= previous_time || frame.play_time <= previous_time + pair.last_exact_delay) {
      return log_.AddViolation(
          {Violation::kOutOfOrder, "channel_frame"},
          "listener {} played speaker {}'s frame of {} at {}, after the frame of {} at {}",
          listener_.id, frame.speaker_id, time, frame.play_time, previous_time,
          previous_time + pair.last_exact_delay);
    }
  }
  pair.last_exact_delay = exact_delay;
  const Duration delay = RoundUpDelay(exact_delay);
  if (runs.empty() || runs.back().delay != delay || !runs.back().frames.TryAppendFrame(time))
    runs.push_back({.frames = {time, time}, .delay = delay});
}

// A voice that ends overlaps its successor by the difference of their buffers.
void ChannelCheck::CheckVoiceCount() {
  std::vector<std::pair<Duration, int>> steps;
  for (const auto& [speaker_id, pair] : pairs_) {
    IntervalList times;
    for (const PlayedRun& run : pair.played_runs)
      AppendInterval(times, run.GetPlayInterval(), kFrameDuration);
    for (const Interval voice : UniteIntervals(std::move(times))) {
      if (voice.GetLength() <= thresholds::kMaxVoiceOverlap) continue;
      steps.emplace_back(voice.start + thresholds::kMaxVoiceOverlap, 1);
      steps.emplace_back(voice.end, -1);
    }
  }
  std::ranges::sort(steps);
  int voice_count = 0;
  for (const auto& [time, step] : steps) {
    if ((voice_count += step) <= thresholds::kMaxChannelVoices || step < 0) continue;
    log_.AddViolation({Violation::kChannelLeak, "too_many_voices"},
                      "listener {} plays {} channel voices at {}", listener_.id, voice_count, time);
  }
}

void ChannelCheck::FinishChecks(PlayerHistory& history) {
  CheckVoiceCount();
  for (auto& [speaker_id, pair] : pairs_) {
    if (!FindPlayerIndex(*setup_.trace, speaker_id)) continue;
    pair.speaker_id = speaker_id;
    std::ranges::sort(pair.dropped_captures);
    history.channel_pairs.push_back(std::move(pair));
  }
}

}  // namespace localemix
