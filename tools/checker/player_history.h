#pragma once

// What a shard keeps of its evidence. It grows with talk spurts, losses and lease changes, not
// with frames or packets.

#include "checker/evidence.h"
#include "checker/interval.h"
#include "checker/violation_log.h"

namespace localemix {

// Two capture times of one speaker that differ by at most this much denote the same frame.
inline constexpr Duration kCaptureTolerance = 1ms;
// Delays are rounded up to a multiple of this. Every threshold is such a multiple.
inline constexpr Duration kDelayResolution = 250us;

constexpr Duration RoundUpDelay(Duration delay) {
  const Duration truncated = delay - delay % kDelayResolution;
  return truncated < delay ? truncated + kDelayResolution : truncated;
}

inline bool ContainsFrame(std::span<const Duration> capture_times, Duration capture_time) {
  return !FindTimes(capture_times, Interval{capture_time, capture_time}.Widen(kCaptureTolerance))
              .empty();
}

// Consecutive frames of one speaker. Its clock's rate is constant, so they are evenly spaced.
struct CaptureRun {
  Duration first_capture{};
  Duration last_capture{};
  int64_t frame_count = 1;
  LOCALEMIX_FIELDS(first_capture, last_capture, frame_count)

  Duration GetCaptureTime(int64_t index) const {
    if (index == 0) return first_capture;
    return first_capture + (last_capture - first_capture) * index / (frame_count - 1);
  }

  CaptureRun GetSlice(int64_t index, int64_t count) const {
    return {GetCaptureTime(index), GetCaptureTime(index + count - 1), count};
  }

  // Appends the frame captured at `capture_time` and returns true, if it is the next one.
  bool TryAppendFrame(Duration capture_time) {
    if (abs(capture_time - last_capture - kFrameDuration) > kCaptureTolerance) return false;
    last_capture = capture_time;
    ++frame_count;
    return true;
  }
};

// Frames that were played over one path with one rounded mouth-to-ear delay.
struct PlayedRun {
  CaptureRun frames;
  uint32_t path = 0;
  Duration delay{};
  Duration last_mix_time{};
  bool starts_with_delay_step = false;  // Of a glitch, from the previous frame of the spurt.
  LOCALEMIX_FIELDS(frames, path, delay, last_mix_time, starts_with_delay_step)

  Interval GetPlayInterval() const {
    return {frames.first_capture + delay, frames.last_capture + delay + kFrameDuration};
  }
};

struct PairHistory {
  PlayerId speaker_id{};
  std::vector<PlayedRun> played_runs;
  std::vector<Duration> dropped_captures;  // Of frames that start in a dropped mix.
  Duration last_exact_delay{};             // Of the last played frame. Only its shard needs it.
  LOCALEMIX_FIELDS(speaker_id, played_runs, dropped_captures)
};

// Emissions of one mixer under one fencing token, without a long pause.
struct EmissionRun {
  NodeId mixer_id{};
  uint32_t login = 0;
  uint32_t fencing_token = 0;
  Interval send_times;
  // Keepalives count when they arrive, and mixes when they are played.
  Duration first_output = kUnboundedTime;
  Duration last_output = -kUnboundedTime;
  LOCALEMIX_FIELDS(mixer_id, login, fencing_token, send_times, first_output, last_output)
};

// A forbidden frame that a teleport in flight may explain.
struct TeleportConflict {
  PlayerId speaker_id{};
  PlayerId teleported_id{};
  Duration teleport_time{};
  Duration mix_time{};
  uint32_t path = 0;
  std::optional<Duration> other_teleport_time;  // An earlier one, of the pair's other player.
  LOCALEMIX_FIELDS(speaker_id, teleported_id, teleport_time, mix_time, path, other_teleport_time)
};

enum class OwnerState : uint8_t { kUnknown, kOnOwner, kOffOwner, kMaxValue = kOffOwner };

// Every list is ordered by time, except the pairs, which are ordered by ID.
struct PlayerHistory {
  PlayerId id{};

  // Of the frames that address proximity, and of those that address channels. The frames of a run
  // have the same targets.
  std::vector<CaptureRun> spurts;
  std::vector<CaptureRun> channel_spurts;
  int64_t captured_frame_count = 0;
  std::vector<Duration> lost_captures;  // Every uplink copy was dropped.
  std::vector<Duration> dropped_uplink_times;
  uint64_t uplink_copy_count = 0;
  std::vector<Duration> copy_reduction_times;  // Of frames with fewer copies than the previous one.
  uint8_t last_copy_count = 0;                 // Only its shard needs it.

  std::vector<EmissionRun> emission_runs;
  IntervalList output_times;  // Of keepalives and mixes.
  IntervalList play_times;    // Of mixes.
  Duration played_duration{};
  std::vector<Interval> delayed_mixes;     // From mix to playout, where that exceeds 500 ms.
  std::vector<PairHistory> pairs;          // Empty unless the listener is checked.
  std::vector<ReceivedNotice> notices;     // With kOverBudget only if the listener is checked.
  std::vector<PairHistory> channel_pairs;  // Their runs have no path and no mix time.
  std::vector<ReceivedChannelNotice> channel_notices;
  std::vector<TeleportConflict> teleport_conflicts;
  std::vector<OwnerState> owner_states;  // Indexed by second.
  std::vector<Duration> failover_times;
  std::vector<NodeId> failed_holders;  // For each of `failover_times`.
  std::vector<JoinRefusal> join_refusals;
  std::vector<PlannedUplinks> uplink_changes;
  std::vector<SentRelease> releases;

  LOCALEMIX_FIELDS(id, spurts, channel_spurts, captured_frame_count, lost_captures,
                   dropped_uplink_times, uplink_copy_count, emission_runs, output_times, play_times,
                   played_duration, pairs, notices, teleport_conflicts, owner_states,
                   failover_times, failed_holders, join_refusals, delayed_mixes, uplink_changes,
                   releases, copy_reduction_times, channel_pairs, channel_notices)

  // Returns an empty history for a speaker who was never in a mix.
  const PairHistory& GetPair(PlayerId speaker_id) const;
  // The last run that started at or before `time`, or null. Its mixer is the lease holder.
  const EmissionRun* FindEmissionRun(Duration time) const;
  NodeId FindLeaseHolder(Duration time) const;
  // The mixers that, at some time of `interval`, had been released the lease but had yet to emit.
  std::vector<NodeId> FindSuccessors(Interval interval) const;
  // When the login first had a mix or a keepalive, or kUnboundedTime.
  Duration FindFirstOutput(uint32_t login) const;
  // The spurts whose first to last capture times overlap `interval`.
  std::span<const CaptureRun> FindSpurts(Interval interval) const;
};

struct ShardResult {
  std::vector<PlayerHistory> players;
  ViolationLog violations;
  uint64_t verified_mix_count = 0;  // Mixes whose samples were compared with their manifest.
  std::vector<EpochEvent> epoch_events;
  std::vector<ServedEpoch> served_epochs;
  LOCALEMIX_FIELDS(players, violations, verified_mix_count, epoch_events, served_epochs)
};

}  // namespace localemix
