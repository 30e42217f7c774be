#include "mixing/handover.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/prefetch.h"

namespace localemix {
namespace {

// The successor plays a spurt whose first frames are on their way for up to this long.
constexpr Duration kMaxTransitTime = 500ms;
constexpr size_t kVoicesPerPass = 16;

// Each loop starts loading what the next one reads, so that the voices' cache misses overlap.
void PrefetchEndFrames(std::span<Voice* const> voices) {
  for (const Voice* voice : voices) voice->Prefetch();
  for (const Voice* voice : voices) {
    PrefetchObject(voice->frames.front());
    PrefetchObject(voice->frames.back());
    PrefetchObject(voice->evidence->departure_time);
  }
  for (const Voice* voice : voices) {
    for (const ScheduledFrame* frame : {&voice->frames.front(), &voice->frames.back()}) {
      PrefetchObject((*frame)->capture_time);
      PrefetchObject((*frame)->pose);
    }
  }
}

// True if the listener can have heard, or is about to hear, the frame with `capture_time` and
// `speaker_pose`, or an earlier one of its spurt that was captured after `watermark`.
bool NeedsCursor(const MixContext& context, const MixListener& listener, TimePoint capture_time,
                 const VerifiedPose& speaker_pose, TimePoint watermark) {
  const float margin =
      GetMaxTravel(speaker_pose, kMaxTransitTime) + GetMaxTravel(listener.pose, kMaxTransitTime);
  const auto is_near = [&](const VerifiedPose& pose) {
    // The successor may extrapolate from before or after a turn.
    const float speed = GetLength(speaker_pose.pose.velocity) + GetLength(pose.pose.velocity);
    return IsWithinDistance(
        speaker_pose, pose,
        context.GetSearchRadius() + margin + speed * ToSeconds(context.now - watermark));
  };
  // The successor's estimate of a capture time differs from this mixer's.
  return capture_time > watermark - kFrameDuration &&
         (is_near(listener.pose) || (listener.teleport_time > watermark - kMaxTransitTime &&
                                     is_near(listener.departure_pose)));
}

// The last frame that the listener has passed, here or at its predecessor. `voice` is active.
uint32_t FindPassedSequence(const MixContext& context, const MixListener& listener,
                            const Voice& voice) {
  const size_t due_count = voice.CountFramesDueBy(listener.GetPassedSlot(context.slot, voice.id));
  const auto& frames = voice.frames;
  const uint32_t sequence = due_count > 0 ? frames[due_count - 1].sequence
                                          : frames[0].sequence - frames[0].missing_count - 1;
  // The predecessor may have played frames that have not yet reached this mixer.
  const ScheduledFrame& last = voice.GetLastDueFrame();
  return last.sequence - std::min<int64_t>(SubtractSequences(last.sequence, sequence),
                                           listener.resume_filter.CountNewFrames(voice, last));
}

// Moves a predecessor's `cursor` past the frames that this mixer has played since.
SpeakerCursor AdvanceCursor(const MixContext& context, const MixListener& listener,
                            SpeakerCursor cursor) {
  const Voice* voice = context.voices.FindVoice(cursor.speaker_id, cursor.stream_id);
  if (voice == nullptr) return cursor;
  const uint32_t sequence = voice->due_count > 0 ? FindPassedSequence(context, listener, *voice)
                                                 : voice->last_sequence.value_or(cursor.sequence);
  if (SubtractSequences(sequence, cursor.sequence) > 0) cursor.sequence = sequence;
  return cursor;
}

// False if the listener has yet to hear a frame that is not newer than `spurt`.
bool HasPassedBufferedFrames(const MixContext& context, const MixListener& listener,
                             const PastSpurt& spurt) {
  const Voice& voice = *spurt.voice;
  const size_t due_count = voice.CountFramesDueBy(listener.GetPassedSlot(context.slot, voice.id));
  return due_count == voice.frames.size() ||
         SubtractSequences(voice.frames[due_count].sequence, spurt.sequence) > 0;
}

void KeepNewestCursors(std::vector<SpeakerCursor>& cursors) {
  absl::flat_hash_map<std::pair<PlayerId, StreamId>, size_t> indices;
  for (const SpeakerCursor& cursor : cursors) {
    const auto [entry, is_new] =
        indices.try_emplace({cursor.speaker_id, cursor.stream_id}, indices.size());
    SpeakerCursor& kept = cursors[entry->second];
    if (is_new || SubtractSequences(cursor.sequence, kept.sequence) > 0) kept = cursor;
  }
  cursors.resize(indices.size());
}

// The released frames that precede the listener's resume point or pause.
size_t CountPassedFrames(const MixListener& listener, const Voice& voice) {
  const auto is_new = [&](const ScheduledFrame& frame) {
    return frame.due_slot > listener.paused_slot.value_or(kDistantPastSlot) &&
           listener.resume_filter.CountNewFrames(voice, frame) > 0;
  };
  size_t count = voice.due_count;
  while (count > 0 && is_new(voice.frames[count - 1])) --count;
  return count;
}

// Reports the frames of the spurt that precede the oldest one in the history.
void ReportEvictedFrames(const MixContext& context, const Delivery& delivery) {
  const auto& [listener, voice, oldest] = delivery;
  const int64_t count = std::min<int64_t>(oldest->spurt_index,
                                          listener.resume_filter.CountNewFrames(voice, oldest) - 1);
  if (count <= 0 || oldest->is_joining) return;
  context.output.ReportOmission(
      listener.index, {oldest->capture_time - count * kFrameDuration, oldest->capture_time},
      NoticeReason::kIncomplete);
}

// The grid has only the position of a speaker's last released frame, so no mix finds the frames
// from before its teleport, which has ended their spurt.
void ReportDepartedFrames(const MixContext& context, const MixListener& listener) {
  const auto is_near = [&](const VerifiedPose& pose) {
    return IsWithinDistance(pose, listener.pose, context.GetSearchRadius());
  };
  for (const PastSpurt& spurt : context.voices.GetPastSpurts()) {
    const Voice& voice = *spurt.voice;
    if (!is_near(spurt.pose) || voice.due_count == 0 || is_near(voice.GetLastDueFrame()->pose))
      continue;
    for (size_t index = CountPassedFrames(listener, voice); index < voice.due_count; ++index)
      ReportRangeExclusion(context, {listener, voice, voice.frames[index]});
  }
}

}  // namespace

ResumePoint MakeResumePoint(const MixContext& context, const MixListener& listener, TimePoint now) {
  const ResumeFilter& filter = listener.resume_filter;
  if (listener.paused_slot) {
    now = GetSlotTime(*listener.paused_slot);
  } else if (listener.state == MixListener::State::kStopped) {
    return filter.GetPoint();
  }

  // Cursors cover only the listener's last two positions.
  const TimePoint uncovered_time = std::min(listener.previous_teleport_time + kMaxTransitTime, now);
  ResumePoint point{std::max({uncovered_time, now - kAccountingPeriod,
                              std::min(listener.listening_since, now - kMaxTransitTime),
                              filter.GetPoint().watermark})};
  std::vector<SpeakerCursor>& cursors = point.cursors;
  if (filter.GetStartTime() > point.watermark) cursors = filter.GetPoint().cursors;
  for (const PastSpurt& spurt : context.voices.GetPastSpurts()) {
    if (NeedsCursor(context, listener, spurt.capture_time, spurt.pose, point.watermark) &&
        HasPassedBufferedFrames(context, listener, spurt))
      cursors.push_back({spurt.voice->id, spurt.voice->stream_id, spurt.sequence});
  }
  for (SpeakerCursor& cursor : cursors) cursor = AdvanceCursor(context, listener, cursor);
  std::vector<const Voice*> joining_speakers;
  const std::span voices = context.voices.GetActiveVoices();
  for (size_t index = 0; index < voices.size(); ++index) {
    if (index % kVoicesPerPass == 0)
      PrefetchEndFrames(voices.subspan(index, std::min(kVoicesPerPass, voices.size() - index)));
    const Voice* voice = voices[index];
    const auto& frames = voice->frames;
    const auto needs_cursor = [&](const ScheduledFrame& frame) {
      return NeedsCursor(context, listener, frame->capture_time, frame->pose, point.watermark);
    };
    // Without a teleport, the first and the last frame bound the positions of the others.
    const bool has_teleported = voice->evidence->departure_time > frames.front()->pose.time;
    if (!needs_cursor(frames.back()) && !needs_cursor(frames.front()) &&
        !(has_teleported && std::ranges::any_of(frames, needs_cursor)))
      continue;
    if (frames.front()->is_joining) joining_speakers.push_back(voice);
    cursors.push_back({voice->id, voice->stream_id, FindPassedSequence(context, listener, *voice)});
  }
  for (const Voice* voice : joining_speakers) {
    point.joining_speakers.push_back(voice->id);
    // The successor may have frames of the previous login that never reached this mixer.
    std::erase_if(cursors, [&](const SpeakerCursor& cursor) {
      return cursor.speaker_id == voice->id && cursor.stream_id != voice->stream_id;
    });
  }
  KeepNewestCursors(cursors);
  point.release_time = now;
  listener.ExportFilters(point);
  return point;
}

int FindResumedWait(const MixContext& context, const Delivery& delivery, int length) {
  const auto& [listener, voice, frame] = delivery;
  const SpeakerCursor* own_cursor = listener.resume_filter.FindCursor(voice);
  if (own_cursor == nullptr || own_cursor->sequence + 1 != frame.sequence) return 0;
  Slot max_wait = 0;
  for (const SpeakerCursor& cursor : listener.resume_filter.GetPoint().cursors) {
    const Voice* other = context.voices.FindVoice(cursor.speaker_id, cursor.stream_id);
    if (other == nullptr || other->due_count == 0) continue;
    const ScheduledFrame& last = other->GetLastDueFrame();
    const Slot wait = last.due_slot - frame.due_slot +
                      Slot{SubtractSequences(cursor.sequence + 1, last.sequence)} * kSlotsPerFrame;
    if (wait < length && listener.GetSpeakerVolume(*other, last) > 0 &&
        IsWithinDistance(last->pose, listener.pose, context.GetRange(last)))
      max_wait = std::max(max_wait, wait);
  }
  return static_cast<int>(max_wait);
}

Backlog CollectBacklog(const MixContext& context, const MixListener& listener, Slot first_slot) {
  Backlog backlog;
  const auto collect_frames = [&](Voice& voice) {
    for (size_t index = CountPassedFrames(listener, voice); index < voice.due_count; ++index) {
      const ScheduledFrame& frame = voice.frames[index];
      const Delivery delivery{listener, voice, frame};
      if (!IsWithinReach(context, delivery)) continue;
      if (index == 0) ReportEvictedFrames(context, delivery);
      if (frame.due_slot < first_slot) {
        ReportOmission(context, delivery);
        continue;
      }
      backlog.pending_frames.emplace_back(&voice, voice.due_count - index);
      if (backlog.IsEmpty() || frame.due_slot < backlog.first_frame->due_slot) {
        backlog.first_voice = &voice;
        backlog.first_frame = &frame;
      }
      return;
    }
  };
  context.voices.GetGrid().VisitItems(listener.pose.instance, listener.pose.pose.position,
                                      GetSearchRadius(context, listener), collect_frames);
  ReportDepartedFrames(context, listener);
  return backlog;
}

}  // namespace localemix
