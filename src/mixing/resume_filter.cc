#include "mixing/resume_filter.h"

#include <algorithm>

namespace localemix {
namespace {

bool CompareStreams(const SpeakerCursor& a, const SpeakerCursor& b) {
  return std::tie(a.speaker_id, a.stream_id) < std::tie(b.speaker_id, b.stream_id);
}

}  // namespace

ResumeFilter::ResumeFilter(TimePoint now, ResumePoint point)
    : start_time_(std::max(now, point.watermark)), point_(std::move(point)) {
  std::sort(point_.cursors.begin(), point_.cursors.end(), CompareStreams);
}

int64_t ResumeFilter::CountNewFrames(const Voice& voice, const ScheduledFrame& frame) const {
  if (const SpeakerCursor* cursor = FindCursor(voice)) {
    return SubtractSequences(frame.sequence, cursor->sequence);
  }
  const auto& joining = point_.joining_speakers;
  const bool is_superseded = std::find(joining.begin(), joining.end(), voice.id) != joining.end();
  const TimePoint watermark = is_superseded ? start_time_ : point_.watermark;
  return (frame->capture_time - watermark + kFrameDuration - Duration{1}) / kFrameDuration;
}

const SpeakerCursor* ResumeFilter::FindCursor(const Voice& voice) const {
  const SpeakerCursor key{voice.id, voice.stream_id};
  const auto& cursors = point_.cursors;
  const auto cursor = std::lower_bound(cursors.begin(), cursors.end(), key, CompareStreams);
  return cursor == cursors.end() || CompareStreams(key, *cursor) ? nullptr : &*cursor;
}

void ResumeFilter::AdmitFrame(const Voice& voice, uint32_t sequence) {
  const SpeakerCursor* cursor = FindCursor(voice);
  if (cursor != nullptr && cursor->sequence == sequence)
    --point_.cursors[cursor - point_.cursors.data()].sequence;
}

void ResumeFilter::ExpireCursors(TimePoint now) {
  if (!point_.cursors.empty() && now - start_time_ > kMaxFrameAge)
    point_ = {.watermark = start_time_};
}

}  // namespace localemix
