#include "checker/content_check.h"

#include "base/prefetch.h"
#include "checker/audibility.h"
#include "checker/gain_check.h"
#include "checker/range_check.h"
#include "checker/reference_mix_check.h"
#include "checker/thresholds.h"
#include "codec/tagged_codec.h"
#include "workload/trace_lookup.h"

namespace localemix {

ContentCheck::ContentCheck(const RunSetup& setup, const TracePlayer& listener, ShardResult& result)
    : setup_(setup), listener_(listener), result_(result), opus_sampler_(ToInteger(listener.id)) {}

template <typename Visitor>
void ContentCheck::VisitPermittedFrames(std::span<const MixedFrame> frames, Duration mix_time,
                                        const Visitor& visitor) {
  constexpr size_t kPrefetchDistance = 8;
  for (const MixedFrame& frame : frames) pair_indices_.prefetch(frame.entry.speaker_id);
  absl::InlinedVector<uint32_t, 64> indices(frames.size());
  std::ranges::transform(frames, indices.begin(), [&](const MixedFrame& frame) {
    return GetPairIndex(frame.entry.speaker_id);
  });
  for (size_t index = 0; index < frames.size(); ++index) {
    PrefetchObject(pairs_[indices[std::min(index + kPrefetchDistance, frames.size() - 1)]]);
    Pair& pair = pairs_[indices[index]];
    const auto forbids_frame = [&](Interval muted) {
      return frames[index].capture_time > muted.start + thresholds::kMuteGrace &&
             mix_time < muted.end;
    };
    if (pair.speaker && std::ranges::none_of(pair.inaudible_times, forbids_frame)) {
      const float range = GetVoiceRange(setup_, *pair.speaker, frames[index].capture_time);
      if (range > 0) {
        visitor(pair, frames[index], range);
      } else {
        result_.violations.AddViolation({Violation::kOutOfRange, "channel_only_frame"},
                                        "listener {}: the mix of {} holds speaker {}'s frame of "
                                        "{}, which addresses only channels",
                                        listener_.id, mix_time, pair.speaker->id,
                                        frames[index].capture_time);
      }
      continue;
    }
    result_.violations.AddViolation({Violation::kOutOfRange, "inaudible_speaker"},
                                    "listener {}: the mix of {} holds speaker {}, who is the "
                                    "listener itself, muted, blocked, masked, in "
                                    "another instance or unknown",
                                    listener_.id, mix_time, frames[index].entry.speaker_id);
  }
}

void ContentCheck::AddMix(const PlayedMix& mix) {
  constexpr size_t kMaxLoggedMixesPerPair = 64;
  if (run_log_.GetMixCount() > kMaxLoggedMixesPerPair * pairs_.size()) FlushRuns();
  run_log_.AddMix(mix);
  CheckSamples(mix);
  if (!listener_motion_.Contains(mix.mix_time)) {
    listener_motion_ = FindMotion(listener_, mix.mix_time);
    right_axis_ = FindRightAxis(listener_, mix.mix_time);
  }
  const ExactPoint position = listener_motion_.GetPosition(mix.mix_time);
  const GainCheck gain_check(setup_.world, listener_, mix, right_axis_);
  VisitPermittedFrames(
      mix.frames, mix.mix_time, [&](Pair& pair, const MixedFrame& frame, float range) {
        if (!pair.motion.Contains(mix.mix_time))
          pair.motion = FindMotion(*pair.speaker, mix.mix_time);
        const ExactPoint offset = pair.motion.GetPosition(mix.mix_time) - position;
        const bool is_in_range =
            GetDistance(offset, {}) <= range || CheckFrameRange(pair, frame, mix.mix_time, range);
        // The volume ramps when a mute starts or ends.
        const Interval recent{frame.capture_time - thresholds::kMuteGrace, mix.mix_time};
        if (is_in_range && !OverlapsAny(pair.inaudible_times, recent)) {
          gain_check.CheckFrame(*pair.speaker, offset, frame, range, result_.violations);
        }
        if (pair.order.CheckFrame(mix, frame, result_.violations) && frame.entry.part_index == 0) {
          run_log_.AppendFrame(frame, *pair.history, pair.open_run);
        }
      });
}

void ContentCheck::AddMix(const DroppedMix& mix) {
  VisitPermittedFrames(mix.frames, mix.mix_time,
                       [&](Pair& pair, const MixedFrame& frame, float range) {
                         CheckFrameRange(pair, frame, mix.mix_time, range);
                         if (frame.entry.part_index == 0)
                           pair.history->dropped_captures.push_back(frame.capture_time);
                       });
}

void ContentCheck::FinishChecks(PlayerHistory& history) {
  const std::vector<StoredMix>& excerpt = opus_sampler_.GetExcerpt();
  if (!excerpt.empty()) CheckAgainstReferenceMix(*setup_.speech, excerpt, result_.violations);
  result_.verified_mix_count += excerpt.size();
  FlushRuns();
  for (Pair& pair : pairs_) {
    std::ranges::sort(pair.history->dropped_captures);
    if (pair.speaker) history.pairs.push_back(std::move(*pair.history));
  }
  std::ranges::sort(history.pairs, {}, &PairHistory::speaker_id);
  history.teleport_conflicts = std::move(teleport_conflicts_);
}

void ContentCheck::FlushRuns() {
  for (Pair& pair : pairs_) run_log_.CloseRun(pair.open_run);
  run_log_.FlushRuns();
}

uint32_t ContentCheck::GetPairIndex(PlayerId speaker_id) {
  const auto [entry, is_new] = pair_indices_.try_emplace(speaker_id, pairs_.size());
  if (is_new) {
    Pair& pair = pairs_.emplace_back();
    pair.history->speaker_id = speaker_id;
    const std::optional<size_t> index = FindPlayerIndex(*setup_.trace, speaker_id);
    if (index && !setup_.trace->players[*index].waypoints.empty() &&
        setup_.CanHear(listener_.id, speaker_id)) {
      pair.speaker = &setup_.trace->players[*index];
      pair.inaudible_times = FindInaudibleTimes(setup_, listener_, *pair.speaker);
    }
  }
  return entry->second;
}

bool ContentCheck::CheckFrameRange(const Pair& pair, const MixedFrame& frame, Duration mix_time,
                                   float range) {
  return CheckRange(listener_, *pair.speaker, frame, mix_time, range, teleport_conflicts_,
                    result_.violations);
}

void ContentCheck::CheckSamples(const PlayedMix& mix) {
  if (!mix.matches_manifest_digest) {
    result_.violations.AddViolation({Violation::kWrongSamples, "manifest_digest"},
                                    "listener {}: the mix of {} with {} manifest entries",
                                    listener_.id, mix.mix_time, mix.frames.size());
  } else if (setup_.codec == Codec::kOpus) {
    opus_sampler_.AddMix(mix);
  } else if (setup_.codec == Codec::kTagged) {
    absl::InlinedVector<ManifestEntry, 64> manifest;
    for (const MixedFrame& frame : mix.frames) manifest.push_back(frame.entry);
    ++result_.verified_mix_count;
    if (VerifyTaggedMix(mix.payload, mix.duration / kSlotDuration, manifest)) return;
    result_.violations.AddViolation(
        {Violation::kWrongSamples, "fingerprint"},
        "listener {}: the mix of {} with {} manifest entries and length {}", listener_.id,
        mix.mix_time, mix.frames.size(), mix.duration);
  }
}

}  // namespace localemix
