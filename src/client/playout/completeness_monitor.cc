#include "client/playout/completeness_monitor.h"

#include <algorithm>
#include <utility>

#include "client/client_timing.h"

namespace localemix {

void CompletenessMonitor::StartJoin(TimePoint now) {
  join_deadline_ = now + kClientTiming.max_join_time - kNoticeTimeTolerance;
}

void CompletenessMonitor::ObserveEmission(const ReceivedEmission& emission,
                                          bool follows_predecessor) {
  const CompletenessReport& report = emission.completeness;
  if (!previous_) {
    ReportPendingTime(emission.send_time.start);
    first_send_time_ = pending_start_ = emission.send_time.start;
  } else if (!follows_predecessor) {
    ReportSkippedMixes(*previous_, emission);
  }
  const bool starts_frame =
      emission.mix && (emission.mix->IsCrowded() || !emission.mix->speakers.empty());
  previous_ = {.fencing_token = emission.fencing_token,
               .mix_sequence = emission.mix_sequence,
               .mix_count = static_cast<uint8_t>(report.mix_count + (starts_frame ? 1 : 0)),
               .send_time = emission.send_time.start};
  if (report.certificate) ApplyCertificate(emission, *report.certificate);
}

void CompletenessMonitor::ApplyRevocation(TimeInterval captures) {
  captures.start = std::max(captures.start, first_send_time_);
  for (const TimeInterval part : reported_times_.ListUncoveredParts(captures))
    ReportTime(part, NoticeReason::kIncomplete);
}

void CompletenessMonitor::ObserveCut(TimePoint now, const ReceivedEmission& emission) {
  constexpr Duration kReportDelay = 200ms;
  // The cuts start two frames earlier, and capture times have the error of the clock offsets.
  constexpr Duration kStartMargin = 3 * kFrameDuration;
  const TimeInterval captures{
      emission.send_time.start - emission.completeness.max_frame_age_ms * 1ms - kStartMargin,
      emission.send_time.end - emission.completeness.min_frame_age_ms * 1ms + kFrameDuration};
  if (!cut_captures_) cut_report_time_ = now + kReportDelay;
  cut_captures_ = cut_captures_.value_or(captures).Unite(captures);
}

void CompletenessMonitor::ReportCuts() {
  if (const auto captures = std::exchange(cut_captures_, std::nullopt)) ApplyRevocation(*captures);
}

void CompletenessMonitor::ReportOverdueTime(TimePoint now) {
  if (now >= cut_report_time_) ReportCuts();
  constexpr int kNoticesPerTimeout = 6;
  const TimePoint deadline = now - kEvidenceTimeout;
  if (pending_start_ < deadline)
    ReportUntil(deadline + kEvidenceTimeout / kNoticesPerTimeout, NoticeReason::kIncomplete);
}

void CompletenessMonitor::ReportPendingTime(TimePoint now) {
  ReportCuts();
  if (!previous_) pending_start_ = join_deadline_;
  ReportUntil(now, NoticeReason::kIncomplete);
}

void CompletenessMonitor::ReportSkippedMixes(const PlayedEmission& previous,
                                             const ReceivedEmission& emission) {
  const CompletenessReport& report = emission.completeness;
  const bool has_skipped_only_keepalives =
      emission.fencing_token == previous.fencing_token && report.mix_count == previous.mix_count &&
      emission.mix_sequence - previous.mix_sequence <= UINT8_MAX;
  if (has_skipped_only_keepalives) return;
  // The mixer's estimate of a capture time has the error of the clock offsets on the frame's route.
  const TimePoint start = previous.send_time - report.max_frame_age_ms * 1ms - kFrameDuration;
  const bool is_age_bounded = emission.fencing_token == previous.fencing_token &&
                              emission.send_time.start <= previous.send_time + kFrameAgePeriod;
  if (!is_age_bounded || start <= pending_start_)
    return ReportUntil(emission.send_time.end, NoticeReason::kIncomplete);
  ReportTime({start, emission.send_time.end - report.min_frame_age_ms * 1ms + kFrameDuration},
             NoticeReason::kIncomplete);
}

void CompletenessMonitor::ApplyCertificate(const ReceivedEmission& emission,
                                           const Certificate& certificate) {
  const std::pair id(emission.fencing_token, certificate.interval_number);
  const TimePoint start = emission.send_time.end - certificate.start_age_ms * 1ms;
  if (std::exchange(interval_id_, id) != id && start > pending_start_) {
    // A successor states the same start slightly later, which must not cause a second notice.
    ReportUntil(start + kNoticeTimeTolerance, certificate.follows_stale_position
                                                  ? NoticeReason::kStalePosition
                                                  : NoticeReason::kIncomplete);
  }
  pending_start_ =
      std::max(pending_start_, emission.send_time.start - certificate.end_age_ms * 1ms);
}

void CompletenessMonitor::ReportUntil(TimePoint end, NoticeReason reason) {
  if (end > pending_start_) ReportTime({std::exchange(pending_start_, end), end}, reason);
}

void CompletenessMonitor::ReportTime(TimeInterval captures, NoticeReason reason) {
  constexpr ptrdiff_t kMaxIntervalCount = 64;
  if (reason == NoticeReason::kIncomplete) reported_times_.AddInterval(captures);
  reported_times_.KeepLatest(kMaxIntervalCount);
  observer_.OnNotice({reason, captures.start, captures.end});
}

}  // namespace localemix
