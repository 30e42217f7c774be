#include "checker/report_check.h"

#include "checker/thresholds.h"

namespace localemix {
namespace {

bool IsOverBudgetNotice(const ReceivedNotice* received) {
  return received->notice.reason == NoticeReason::kOverBudget;
}

// Returns when the p99 of the 100 or more frames played so far first exceeds the budget.
Duration FindFirstExcessTime(const PairAudit& pair) {
  LateFrameCount count;
  for (const PlayedRun& run : pair.played_runs) {
    for (int64_t index = 0; index < run.frames.frame_count; ++index) {
      count.AddFrames(1, run.delay > thresholds::kDelayBudget);
      if (count.frame_count >= thresholds::kMinPairFrames && count.IsP99Late())
        return run.frames.GetCaptureTime(index) + run.delay;
    }
  }
  return kUnboundedTime;
}

}  // namespace

DelayDistribution GetPlayedDelays(const PairAudit& pair) {
  DelayDistribution delays;
  for (const PlayedRun& run : pair.played_runs) delays.AddSample(run.delay, run.frames.frame_count);
  return delays;
}

bool IsReportedOverBudget(const PairAudit& pair) {
  return std::ranges::any_of(pair.notices, IsOverBudgetNotice);
}

void CheckOverBudgetReport(const PairAudit& pair, ViolationLog& log) {
  const DelayDistribution delays = GetPlayedDelays(pair);
  if (delays.GetTotalWeight() < thresholds::kMinPairFrames) return;
  const Duration p99 = *delays.GetP99();
  if (p99 <= thresholds::kDelayBudget) return;

  Duration first_report = kUnboundedTime;
  Duration best_estimate = kUnboundedTime;
  for (const ReceivedNotice* received : pair.notices) {
    if (!IsOverBudgetNotice(received)) continue;
    first_report = std::min(first_report, received->receive_time);
    const Duration estimate = received->notice.estimated_delay;
    if (abs(estimate - p99) < abs(best_estimate - p99)) best_estimate = estimate;
  }
  const Duration excess_time = FindFirstExcessTime(pair);
  if (first_report > excess_time + thresholds::kReportDeadline) {
    log.AddViolation(
        {Violation::kUnreportedPair, first_report == kUnboundedTime ? "no_notice" : "late_notice"},
        "listener {}, speaker {}: p99 of {} over {} frames, over budget since {}",
        pair.listener->GetId(), pair.speaker->GetId(), p99, delays.GetTotalWeight(), excess_time);
  } else if (abs(best_estimate - p99) > thresholds::kMaxEstimateError) {
    log.AddViolation({Violation::kUnreportedPair, "wrong_estimate"},
                     "listener {}, speaker {}: p99 of {} over {} frames, over budget since {}; the "
                     "closest estimate is {}",
                     pair.listener->GetId(), pair.speaker->GetId(), p99, delays.GetTotalWeight(),
                     excess_time, best_estimate);
  }
}

}  // namespace localemix
