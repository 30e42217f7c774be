#include "mixer/notice_queue.h"

#include <algorithm>

#include "protocol/media.h"

namespace localemix {
namespace {

// Further notices lose their speaker, and so merge into one for each reason.
constexpr size_t kMaxSpeakerNotices = 96;
constexpr Duration kMergeDistance = kFrameDuration + kNoticeTimeTolerance;

}  // namespace

void NoticeQueue::AddNotice(const Notice& notice) {
  const bool is_full = notices_.size() >= kMaxSpeakerNotices;
  Notice added = notice;
  if (is_full) added.speaker_id.reset();
  const auto queued = std::find_if(notices_.rbegin(), notices_.rend(), [&](const Notice& other) {
    return other.reason == added.reason && other.speaker_id == added.speaker_id &&
           (is_full || (added.start <= other.end + kMergeDistance &&
                        other.start <= added.end + kMergeDistance));
  });
  if (queued == notices_.rend()) return notices_.push_back(added);
  queued->start = std::min(queued->start, added.start);
  queued->end = std::max(queued->end, added.end);
  queued->beyond_distance = std::min(queued->beyond_distance, added.beyond_distance);
}

}  // namespace localemix
