#include "client/isolation_reporter.h"

#include <algorithm>
#include <bit>

namespace localemix {
namespace {

constexpr Duration kNoticeInterval = 200ms;
// From the start of an isolation until the holder states it.
constexpr Duration kDetectionTime = 300ms;
// Long enough for a lost probe and its repeat.
constexpr Duration kMaxAnswerAge = 1s;

}  // namespace

void IsolationReporter::ObserveReadiness(TimePoint now, Readiness readiness) {
  const int site_count = std::popcount(readiness.GetPartitionSites());
  if (site_count == 0) {
    isolation_time_ = kDistantFuture;
    return;
  }
  // A client that is cut off together with its holder gets only this first notice.
  const bool is_first = isolation_time_ == kDistantFuture;
  isolation_time_ = std::min(isolation_time_, now);
  prober_.ProbeAllTargets(now);
  if (now < reported_until_ + kNoticeInterval) return;
  if (!is_first &&
      prober_.CountAnsweringSites(std::max(isolation_time_, now - kMaxAnswerAge)) <= site_count)
    return;
  reported_until_ = now;
  observer_.OnNotice({NoticeReason::kIncomplete, now - kDetectionTime, now});
}

}  // namespace localemix
