#include "client/playout/refusal_reporter.h"

#include <algorithm>
#include <utility>

namespace localemix {
namespace {

constexpr int kFramesPerNotice = 5;
// A notice states the lowest radius of its mixes. With unlike radii, as at either end of a cheer,
// it would report speakers as refused who were among the nearest and were played.
constexpr float kMaxRadiusRatio = 1.1F;

}  // namespace

void RefusalReporter::ObserveMix(TimePoint now, TimePoint mix_start, const Mix& mix) {
  ReportDueNotice(mix.refusal ? now : kDistantFuture);
  if (!mix.refusal) return;
  const Notice notice{
      .reason = NoticeReason::kRefusedForLoad,
      .start = mix_start - FromCompactDelay(mix.refusal->oldest_age) - kNoticeTimeTolerance,
      .end = mix_start - FromCompactDelay(mix.refusal->newest_age) + kNoticeTimeTolerance,
      .beyond_distance = std::max(0.0F, mix.refusal->hearing_radius)};
  max_radius_ = std::max(max_radius_, notice.beyond_distance);
  if (pending_ &&
      max_radius_ > kMaxRadiusRatio * std::min(pending_->beyond_distance, notice.beyond_distance))
    ReportDueNotice(kDistantFuture);
  if (!pending_) {
    pending_ = notice;
    max_radius_ = notice.beyond_distance;
    due_time_ = now + kFramesPerNotice * kFrameDuration;
  }
  pending_->start = std::min(pending_->start, notice.start);
  pending_->end = std::max(pending_->end, notice.end);
  pending_->beyond_distance = std::min(pending_->beyond_distance, notice.beyond_distance);
}

void RefusalReporter::ReportDueNotice(TimePoint now) {
  if (pending_ && now >= due_time_) observer_.OnNotice(*std::exchange(pending_, std::nullopt));
}

}  // namespace localemix
