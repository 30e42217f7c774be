#include "mixing/handover.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "mixing/loss_notices.h"

namespace localemix {
namespace {

// The successor plays a spurt whose first frames are on their way for up to this long.
constexpr Duration kMaxTransitTime = 500ms;

// True if the listener can have heard, or is about to hear, `frame` or an earlier one of its spurt
// that was captured after `watermark`.
bool NeedsCursor(const MixContext& context, const MixListener& listener, const BufferedFrame& frame,
                 TimePoint watermark) {
  const float margin =
      GetMaxTravel(frame.pose, kMaxTransitTime) + GetMaxTravel(listener.pose, kMaxTransitTime);
  const auto is_near = [&](const VerifiedPose& pose) {
    // The successor may extrapolate from before or after a turn.
    const float speed = GetLength(frame.pose.pose.velocity) + GetLength(pose.pose.velocity);
    return IsWithinDistance(
        frame.pose, pose,
        context.GetSearchRadius() + margin + speed * ToSeconds(context.now - watermark));
  };
  // The successor's estimate of a capture time differs from this mixer's.
  return frame.capture_time > watermark - kFrameDuration &&
         (is_near(listener.pose) || (listener.teleport_time > watermark - kMaxTransitTime &&
                                     is_near(listener.departure_pose)));
}

// The last frame that the listener has passed, here or at its predecessor. `speaker` is active.
uint32_t FindPassedSequence(const MixContext& context, const MixListener& listener,
                            const Speaker& speaker) {
  const size_t due_count = speaker.buffer.CountFramesDueBy(listener.GetPassedSlot(context.slot));
  const auto& frames = speaker.buffer.GetFrames();
  const uint32_t sequence = due_count > 0 ? frames[due_count - 1].sequence
                                          : frames[0].sequence - frames[0].missing_count - 1;
  // The predecessor may have played frames that have not yet reached this mixer.
  const BufferedFrame& last = speaker.buffer.GetLastReleased();
  return last.sequence - std::min<int64_t>(SubtractSequences(last.sequence, sequence),
                                           listener.resume_filter.CountNewFrames(speaker, last));
}

// A long gap is reported when its end falls due, which can precede the listener's next mix. The
// successor must not play its frames then, so this reports it and returns its length.
uint32_t SkipPendingGap(const MixContext& context, const MixListener& listener,
                        const Speaker& speaker, uint32_t passed_sequence) {
  const size_t index = speaker.buffer.CountFramesDueBy(listener.GetPassedSlot(context.slot));
  if (index == speaker.buffer.GetReleasedCount()) return 0;
  const BufferedFrame& frame = speaker.buffer.GetFrames()[index];
  const int32_t length = SubtractSequences(frame.sequence - 1, passed_sequence);
  if (!HasLongGap(frame) || length <= 0) return 0;
  ReportGap(context, {listener, speaker, frame}, frame.missing_count);
  return length;
}

// Moves a predecessor's `cursor` past the frames that this mixer has played since.
SpeakerCursor AdvanceCursor(const MixContext& context, const MixListener& listener,
                            SpeakerCursor cursor) {
  const Speaker* speaker = context.speakers.FindSpeaker(cursor.speaker_id, cursor.stream_id);
  if (speaker == nullptr) return cursor;
  const uint32_t sequence = speaker->buffer.GetReleasedCount() > 0
                                ? FindPassedSequence(context, listener, *speaker)
                                : speaker->buffer.GetLastSequence().value_or(cursor.sequence);
  if (SubtractSequences(sequence, cursor.sequence) > 0) cursor.sequence = sequence;
  return cursor;
}

// False if the listener has yet to hear a frame that is not newer than `spurt`.
bool HasPassedBufferedFrames(const MixContext& context, const MixListener& listener,
                             const PastSpurt& spurt) {
  const JitterBuffer& buffer = spurt.speaker->buffer;
  const size_t due_count = buffer.CountFramesDueBy(listener.GetPassedSlot(context.slot));
  return due_count == buffer.GetFrames().size() ||
         SubtractSequences(buffer.GetFrames()[due_count].sequence, spurt.last_frame.sequence) > 0;
}

// The successor must not play frames that were reported as lost, so it skips the earlier ones too.
void ReportFramesBeforeLoss(const MixContext& context, const MixListener& listener,
                            const PastSpurt& spurt) {
  const Speaker& speaker = *spurt.speaker;
  int count = spurt.last_frame.spurt_index + 1;
  if (speaker.buffer.GetReleasedCount() > 0) {
    count = std::min(count, SubtractSequences(spurt.last_frame.sequence,
                                              FindPassedSequence(context, listener, speaker)));
  }
  ReportLoss(context, {listener, speaker, spurt.last_frame}, count);
}

// The last frame of `spurt` that this mixer or its predecessor knew of, if another spurt follows.
std::optional<uint32_t> FindOpenSpurtEnd(const MixListener& listener, const PastSpurt& spurt) {
  const FrameLedger& ledger = spurt.speaker->ledger;
  const uint32_t sequence = spurt.last_frame.sequence;
  if (!ledger.EndsEarlierSpurt(sequence)) return std::nullopt;
  const int64_t new_count = listener.resume_filter.CountNewFrames(*spurt.speaker, spurt.last_frame);
  if (new_count >= 0) return sequence;
  const auto resumed_sequence = static_cast<uint32_t>(sequence - new_count);
  return ledger.IsKnown(resumed_sequence) ? std::nullopt : std::optional(resumed_sequence);
}

void KeepNewestCursors(std::vector<SpeakerCursor>& cursors) {
  absl::flat_hash_map<std::pair<PlayerId, uint16_t>, size_t> indices;
  for (const SpeakerCursor& cursor : cursors) {
    const auto [entry, is_new] =
        indices.try_emplace({cursor.speaker_id, cursor.stream_id}, indices.size());
    SpeakerCursor& kept = cursors[entry->second];
    if (is_new || SubtractSequences(cursor.sequence, kept.sequence) > 0) kept = cursor;
  }
  cursors.resize(indices.size());
}

// True if a buffered frame of `spurt` will report the part of the spurt that precedes it.
bool HasReportingFrame(const MixContext& context, const MixListener& listener,
                       const PastSpurt& spurt) {
  const BufferedFrame& last = spurt.last_frame;
  const JitterBuffer& buffer = spurt.speaker->buffer;
  const bool has_left =
      buffer.GetReleasedCount() > 0 &&
      !IsWithinDistance(buffer.GetLastReleased().pose, listener.pose, context.GetSearchRadius());
  return !has_left && std::any_of(buffer.GetFrames().begin(), buffer.GetFrames().end(),
                                  [&](const BufferedFrame& frame) {
                                    return last.sequence - frame.sequence <= last.spurt_index;
                                  });
}

// Reports the spurts that follow the listener's resume point or pause, and that it cannot hear.
void ReportPastSpurts(const MixContext& context, const MixListener& listener) {
  for (const PastSpurt& spurt : context.speakers.GetPastSpurts()) {
    const Delivery delivery{listener, *spurt.speaker, spurt.last_frame};

    if (listener.resume_filter.CountSkippedFrames(delivery.speaker, delivery.frame) == 0 &&
        listener.GetVolume(delivery.speaker, delivery.frame) == 0)
      continue;
    const bool is_covered = listener.paused_slot || HasReportingFrame(context, listener, spurt);
    ReportLoss(context, delivery, is_covered ? spurt.lost_count : delivery.frame.spurt_index + 1);
  }
}

// The released frames that precede the listener's resume point or pause.
size_t CountPassedFrames(const MixListener& listener, const Speaker& speaker) {
  const auto is_new = [&](const BufferedFrame& frame) {
    return frame.due_slot > listener.paused_slot.value_or(kDistantPastSlot) &&
           listener.resume_filter.CountNewFrames(speaker, frame) > 0;
  };
  size_t count = speaker.buffer.GetReleasedCount();
  while (count > 0 && is_new(speaker.buffer.GetFrames()[count - 1])) --count;
  return count;
}

// Reports the frames of the spurt that precede the oldest one in the history.
void ReportEvictedFrames(const MixContext& context, const Delivery& delivery) {
  const auto& [listener, speaker, oldest] = delivery;
  if (!listener.paused_slot) return ReportGap(context, delivery, oldest.spurt_index);
  const int interval = oldest.has_new_delay ? kMinSlotsBetweenFrames : kSlotsPerFrame;
  const Slot count =
      std::min<Slot>((oldest.due_slot - *listener.paused_slot - 1) / interval, oldest.spurt_index);
  if (count <= oldest.missing_count) return ReportGap(context, delivery, oldest.missing_count);
  // Their delay may have changed, so which of them were mixed before the pause is only an estimate.
  context.output.EmitNotice(listener.index, {NoticeReason::kIncomplete,
                                             oldest.capture_time - (count + 2) * kFrameDuration,
                                             oldest.capture_time - kFrameDuration, speaker.id});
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
  if (filter.GetHorizon() > point.watermark) cursors = filter.GetPoint().cursors;
  for (const PastSpurt& spurt : context.speakers.GetPastSpurts()) {
    if (!NeedsCursor(context, listener, spurt.last_frame, point.watermark)) continue;
    const SpeakerCursor cursor{spurt.speaker->id, spurt.speaker->stream_id,
                               spurt.last_frame.sequence};
    const bool has_passed = HasPassedBufferedFrames(context, listener, spurt);
    if (has_passed || spurt.lost_count > 0) cursors.push_back(cursor);
    if (!has_passed && spurt.lost_count > 0) ReportFramesBeforeLoss(context, listener, spurt);
    if (const auto end = FindOpenSpurtEnd(listener, spurt))
      point.spurt_ends.push_back({cursor.speaker_id, cursor.stream_id, *end});
  }
  for (SpeakerCursor& cursor : cursors) cursor = AdvanceCursor(context, listener, cursor);
  for (const Speaker* speaker : context.speakers.GetActiveSpeakers()) {
    const auto& frames = speaker->buffer.GetFrames();
    if (!NeedsCursor(context, listener, frames.back(), point.watermark) &&
        !NeedsCursor(context, listener, frames.front(), point.watermark))
      continue;
    if (frames.front().is_joining) point.joining_speakers.push_back(speaker->id);
    const uint32_t sequence = FindPassedSequence(context, listener, *speaker);
    cursors.push_back({speaker->id, speaker->stream_id,
                       sequence + SkipPendingGap(context, listener, *speaker, sequence)});
  }
  KeepNewestCursors(cursors);
  return point;
}

Backlog CollectBacklog(const MixContext& context, const MixListener& listener, Slot first_slot) {
  ReportPastSpurts(context, listener);
  Backlog backlog;
  const auto collect_frames = [&](Speaker& speaker) {
    const JitterBuffer& buffer = speaker.buffer;
    for (size_t index = CountPassedFrames(listener, speaker); index < buffer.GetReleasedCount();
         ++index) {
      const BufferedFrame& frame = buffer.GetFrames()[index];
      const Delivery delivery{listener, speaker, frame};
      if (!IsWithinReach(context, delivery)) continue;
      if (index == 0) ReportEvictedFrames(context, delivery);
      if (frame.due_slot < first_slot) {
        if (index > 0) ReportGap(context, delivery, frame.missing_count);
        ReportDrop(context, delivery);
        continue;
      }
      if (!speaker.decoder.IsUpToDate() ||
          speaker.decoder.FindFrame(buffer, index).samples == nullptr) {
        backlog.undecoded_frames.emplace_back(&speaker, buffer.GetReleasedCount() - index);
      }
      if (backlog.IsEmpty() || frame.due_slot < backlog.first_frame->due_slot) {
        backlog.first_speaker = &speaker;
        backlog.first_frame = &frame;
      }
      return;
    }
  };
  context.speakers.GetGrid().VisitItems(listener.pose.instance, listener.pose.pose.position,
                                        context.GetSearchRadius(), collect_frames);
  return backlog;
}

}  // namespace localemix
