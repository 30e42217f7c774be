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

// The last frame that was due by `slot`, or else the last that precedes any due later.
uint32_t FindPassedSequence(const JitterBuffer& buffer, Slot slot) {
  const size_t due_count = buffer.CountFramesDueBy(slot);
  if (due_count > 0) return buffer.GetFrames()[due_count - 1].sequence;
  const BufferedFrame& first = buffer.GetFrames().front();
  return first.sequence - first.missing_count - 1;
}

}  // namespace

ResumePoint MakeResumePoint(const MixContext& context, const MixListener& listener, TimePoint now) {
  const ResumeFilter& filter = listener.resume_filter;
  if (listener.state == MixListener::State::kStopped) return filter.GetPoint();

  ResumePoint point{
      std::max({now - kWatermarkAge, listener.teleport_time, filter.GetPoint().watermark})};
  const bool inherits_cursors = filter.GetHorizon() > point.watermark;
  if (inherits_cursors) point.cursors = filter.GetPoint().cursors;

  const Slot passed_slot = listener.state == MixListener::State::kScheduled
                               ? listener.window.slot - listener.window.width
                               : context.slot;
  for (const Speaker* speaker : context.speakers.GetActiveSpeakers()) {
    if (!NeedsCursor(context, listener, *speaker, point.watermark)) continue;
    uint32_t sequence = FindPassedSequence(speaker->buffer, passed_slot);
    // The predecessor may have played frames that have not yet reached this mixer.
    const BufferedFrame& last = speaker->buffer.GetLastReleased();
    const int64_t new_count = filter.CountNewFrames(*speaker, last);
    if (new_count < SubtractSequences(last.sequence, sequence))
      sequence = last.sequence - new_count;

    if (const SpeakerCursor* old = filter.FindCursor(*speaker);
        old != nullptr && inherits_cursors) {
      point.cursors[old - filter.GetPoint().cursors.data()].sequence = sequence;
    } else {
      point.cursors.push_back({speaker->id, speaker->stream_id, sequence});
    }
  }
  return point;
}

std::optional<Delivery> CollectBacklog(const MixContext& context, const MixListener& listener,
                                       Slot first_slot, DecodeQueue& decode_queue) {
  std::optional<Delivery> earliest;
  const auto collect_frames = [&](Speaker& speaker) {
    const size_t released_count = speaker.buffer.GetReleasedCount();
    for (size_t index = 0; index < released_count; ++index) {
      const BufferedFrame& frame = speaker.buffer.GetFrames()[index];
      const Delivery delivery{listener, speaker, frame};
      if (!IsWithinReach(context, delivery)) continue;
      // The earlier frames of the spurt have left the history.
      if (index == 0) ReportGap(context, delivery, frame.spurt_index);
      if (frame.due_slot >= first_slot) {
        decode_queue.RequestFrames(speaker, released_count - index);
        if (!earliest || frame.due_slot < earliest->frame.due_slot) earliest.emplace(delivery);
        return;
      }
      if (index > 0) ReportGap(context, delivery, frame.missing_count);
      ReportDrop(context, delivery);
    }
  };
  context.speakers.GetGrid().VisitItems(listener.pose.instance, listener.pose.pose.position,
                                        context.GetSearchRadius(), collect_frames);
  return earliest;
}

}  // namespace localemix
