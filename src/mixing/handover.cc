#include "mixing/handover.h"

#include <algorithm>

namespace localemix {
namespace {

// The successor plays a spurt whose first frames are on their way for up to this long.
constexpr Duration kWatermarkAge = 500ms;

// True if the listener can have heard, or is about to hear, a frame captured after `watermark`.
bool NeedsCursor(const MixContext& context, const MixListener& listener, const Speaker& speaker,
                 TimePoint watermark) {
  const auto is_near = [&](const BufferedFrame& frame) {
    const float margin =
        GetMaxTravel(frame.pose, kWatermarkAge) + GetMaxTravel(listener.pose, kWatermarkAge);
    return IsWithinDistance(frame.pose, listener.pose, context.GetSearchRadius() + margin);
  };
  const auto& frames = speaker.buffer.GetFrames();
  // The successor's estimate of a capture time differs from this mixer's.
  watermark -= kFrameDuration;
  if (frames.back().capture_time <= watermark) return false;
  if (speaker.teleport_time <= watermark) return is_near(speaker.buffer.GetLastReleased());
  return std::any_of(frames.begin(), frames.end(), is_near);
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

// The frames of the spurt of `oldest` that have left the history, less those mixed before a pause.
int CountEvictedFrames(const MixListener& listener, const BufferedFrame& oldest) {
  const Slot pause_length = oldest.due_slot - listener.paused_slot.value_or(kDistantPastSlot);
  return static_cast<int>(std::clamp<Slot>((pause_length - 1) / kSlotsPerFrame,
                                           oldest.missing_count, oldest.spurt_index));
}

}  // namespace

ResumePoint MakeResumePoint(const MixContext& context, const MixListener& listener, TimePoint now) {
  const ResumeFilter& filter = listener.resume_filter;
  if (listener.paused_slot) {
    now = GetSlotTime(*listener.paused_slot);
  } else if (listener.state == MixListener::State::kStopped) {
    return filter.GetPoint();
  }

  ResumePoint point{
      std::max({now - kWatermarkAge, listener.teleport_time, filter.GetPoint().watermark})};
  const bool inherits_cursors = filter.GetHorizon() > point.watermark;
  if (inherits_cursors) {
    for (const SpeakerCursor& cursor : filter.GetPoint().cursors) {
      point.cursors.push_back(AdvanceCursor(context, listener, cursor));
    }
  }
  for (const Speaker* speaker : context.speakers.GetActiveSpeakers()) {
    if (inherits_cursors && filter.FindCursor(*speaker) != nullptr) continue;
    if (!NeedsCursor(context, listener, *speaker, point.watermark)) continue;
    point.cursors.push_back(
        {speaker->id, speaker->stream_id, FindPassedSequence(context, listener, *speaker)});
  }
  return point;
}

Backlog CollectBacklog(const MixContext& context, const MixListener& listener, Slot first_slot) {
  Backlog backlog;
  const auto collect_frames = [&](Speaker& speaker) {
    const JitterBuffer& buffer = speaker.buffer;
    for (size_t index = CountPassedFrames(listener, speaker); index < buffer.GetReleasedCount();
         ++index) {
      const BufferedFrame& frame = buffer.GetFrames()[index];
      const Delivery delivery{listener, speaker, frame};
      if (!IsWithinReach(context, delivery)) continue;
      if (index == 0) ReportGap(context, delivery, CountEvictedFrames(listener, frame));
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
