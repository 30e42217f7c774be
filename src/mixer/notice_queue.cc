#include "mixer/notice_queue.h"

#include <algorithm>

#include "protocol/media.h"

namespace localemix {
namespace {

constexpr Duration kMergeDistance = kFrameDuration + kNoticeTimeTolerance;

}  // namespace

void NoticeQueue::AddNotice(const Notice& notice) {
  const auto [entry, is_new] = last_indices_.try_emplace({notice.reason, notice.speaker_id});
  Notice* last = is_new ? nullptr : &notices_[entry->second];
  if (is_new || notice.start > last->end + kMergeDistance ||
      last->start > notice.end + kMergeDistance) {
    entry->second = notices_.size();
    return notices_.push_back(notice);
  }
  last->start = std::min(last->start, notice.start);
  last->end = std::max(last->end, notice.end);
  last->beyond_distance = std::min(last->beyond_distance, notice.beyond_distance);
}

void NoticeQueue::ClearNotices() {
  notices_.clear();
  last_indices_.clear();
}

}  // namespace localemix
