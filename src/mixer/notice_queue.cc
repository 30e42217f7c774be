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

void NoticeQueue::SummarizeLosses() {
  constexpr int kMaxNamedLosses = 32;
  const auto is_loss = [](const Notice& notice) { return notice.reason == NoticeReason::kLate; };
  if (std::count_if(notices_.begin(), notices_.end(), is_loss) <= kMaxNamedLosses) return;
  const std::vector<Notice> notices(notices_.begin(), notices_.end());
  ClearNotices();
  Notice summary{NoticeReason::kRefusedForLoad, kDistantFuture, kDistantPast};
  for (const Notice& notice : notices) {
    if (is_loss(notice)) {
      summary.start = std::min(summary.start, notice.start);
      summary.end = std::max(summary.end, notice.end);
    } else {
      AddNotice(notice);
    }
  }
  AddNotice(summary);
}

}  // namespace localemix
