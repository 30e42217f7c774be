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

int64_t ResumeFilter::CountNewFrames(const Speaker& speaker, const BufferedFrame& frame) const {
  if (const SpeakerCursor* cursor = FindCursor(speaker)) {
    return SubtractSequences(frame.sequence, cursor->sequence);
  }
  const auto& joining = point_.joining_speakers;
  const bool is_superseded = std::find(joining.begin(), joining.end(), speaker.id) != joining.end();
  const TimePoint watermark = is_superseded ? start_time_ : point_.watermark;
  return (frame.capture_time - watermark + kFrameDuration - Duration{1}) / kFrameDuration;
}

const SpeakerCursor* ResumeFilter::FindCursor(const Speaker& speaker) const {
  const SpeakerCursor key{speaker.id, speaker.stream_id};
  const auto& cursors = point_.cursors;
  const auto cursor = std::lower_bound(cursors.begin(), cursors.end(), key, CompareStreams);
  return cursor == cursors.end() || CompareStreams(key, *cursor) ? nullptr : &*cursor;
}

void ResumeFilter::AdmitFrame(const Speaker& speaker, uint32_t sequence) {
  const SpeakerCursor* cursor = FindCursor(speaker);
  if (cursor != nullptr && cursor->sequence == sequence)
    --point_.cursors[cursor - point_.cursors.data()].sequence;
}

void ResumeFilter::ExpireCursors(TimePoint now) {
  if (!point_.cursors.empty() && now - start_time_ > kMaxFrameAge)
    point_ = {.watermark = start_time_};
}

}  // namespace localemix
