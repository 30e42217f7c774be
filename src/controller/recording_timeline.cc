#include "controller/recording_timeline.h"

#include <algorithm>
#include <map>

#include "protocol/media.h"

namespace localemix {
namespace {

// Sequences order the frames of a login, because each mixer dates them with its own error.
std::vector<const RecordedFrame*> OrderRecordedFrames(std::span<const RecordedFrame> frames) {
  std::map<StreamId, const RecordedFrame*> first_frames;
  std::vector<const RecordedFrame*> ordered;
  for (const RecordedFrame& frame : frames) {
    const RecordedFrame*& first = first_frames[frame.stream_id];
    if (first == nullptr || frame.capture_time < first->capture_time) first = &frame;
    ordered.push_back(&frame);
  }
  // A modified client must not hide speech behind another frame with the same sequence.
  const auto get_key = [&](const RecordedFrame* frame) {
    const RecordedFrame& first = *first_frames.at(frame->stream_id);
    return std::make_tuple(first.capture_time, frame->stream_id,
                           SubtractSequences(frame->sequence, first.sequence),
                           std::cref(frame->payload));
  };
  std::ranges::sort(ordered, {}, get_key);
  const auto is_copy = [&](auto* first, auto* second) { return get_key(first) == get_key(second); };
  ordered.erase(std::unique(ordered.begin(), ordered.end(), is_copy), ordered.end());
  return ordered;
}

}  // namespace

std::vector<RecordingSegment> BuildRecordingTimeline(std::span<const RecordedFrame> frames) {
  const std::vector<const RecordedFrame*> ordered = OrderRecordedFrames(frames);
  std::vector<RecordingSegment> segments;
  const RecordedFrame* previous = nullptr;
  int64_t end_index = 0;
  for (const RecordedFrame* frame : ordered) {
    const bool is_same_stream = previous != nullptr && previous->stream_id == frame->stream_id;
    const uint32_t skipped_count =
        is_same_stream ? std::max(frame->sequence - previous->sequence, 1U) - 1 : UINT32_MAX;
    if (skipped_count > 0 || frame->spurt_index == 0) {
      const Duration offset = frame->capture_time - ordered.front()->capture_time;
      end_index = std::max(end_index, (offset + kFrameDuration / 2) / kFrameDuration);
      segments.push_back({end_index, std::min<uint32_t>(frame->spurt_index, skipped_count)});
    }
    segments.back().frames.push_back(frame);
    previous = frame;
    ++end_index;
  }
  return segments;
}

}  // namespace localemix
