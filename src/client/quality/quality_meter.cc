#include "client/quality/quality_meter.h"

#include <utility>

#include "base/saturating.h"

namespace localemix {
namespace {

constexpr Duration kMaxDelayStep = 500us;
constexpr Duration kGlitchWindow = 100ms;  // A pair's glitches within it count once.

uint16_t ToWholeMilliseconds(Duration duration) {
  return static_cast<uint16_t>(std::clamp<int64_t>(duration / 1ms, 0, UINT16_MAX));
}

}  // namespace

QualityMeter::QualityMeter(TimePoint now, double phase, ClientObserver& observer)
    : observer_(observer),
      interval_end_(now +
                    std::chrono::duration_cast<Duration>((0.5 + phase) * kQualityReportInterval)) {}

std::optional<QualityReport> QualityMeter::TakeDueReport(TimePoint now, Duration round_trip) {
  round_trip_ = round_trip;
  if (now < interval_end_ && !failover_) return std::nullopt;
  QualityReport report{.playout = std::exchange(counts_, {}),
                       .failover = std::exchange(failover_, std::nullopt)};
  report.playout.round_trip_ms = ToWholeMilliseconds(round_trip);
  report.playout.mean_delay_ms =
      ToWholeMilliseconds(std::exchange(delay_sum_, {}) / std::max(report.playout.frame_count, 1U));
  if (now >= interval_end_) {
    interval_end_ += ((now - interval_end_) / kQualityReportInterval + 1) * kQualityReportInterval;
    report.pairs = pairs_.EndInterval();
  }
  const auto is_zero = [](uint16_t count) { return count == 0; };
  const bool is_empty = !report.failover && report.playout.mix_count == 0 &&
                        report.pairs.feasible_count + report.pairs.infeasible_count == 0 &&
                        std::ranges::all_of(report.playout.notice_counts, is_zero);
  if (is_empty && ++skipped_count_ < 1min / kQualityReportInterval) return std::nullopt;
  skipped_count_ = 0;
  return report;
}

void QualityMeter::PlayMix(const ScheduledMix& mix) {
  AddSaturating(counts_.mix_count, 1);
  if (mix.fencing_token == fencing_token_ && !mix.starts_spurt) {
    AddSaturating(counts_.lost_mix_count,
                  std::max(SubtractSequences(mix.mix_sequence, mix_sequence_) - 1, 0));
  }
  fencing_token_ = mix.fencing_token;
  mix_sequence_ = mix.mix_sequence;
  play_time_ = mix.play_time;
  observer_.PlayMix(mix);
}

void QualityMeter::OnFrame(const FrameTiming& frame) {
  pairs_.AddFrame(frame, round_trip_ / 2);
  counts_.frame_count += frame.weight;
  counts_.over_budget_frame_count += frame.delay > kDelayBudget ? frame.weight : 0;
  counts_.missing_frame_count += frame.missing_count;
  counts_.max_delay_ms = std::max(counts_.max_delay_ms, ToWholeMilliseconds(frame.delay));
  delay_sum_ += frame.weight * frame.delay;
  if ((frame.missing_count > 0 || std::chrono::abs(frame.delay_step) > kMaxDelayStep) &&
      (last_glitch_.first != frame.speaker_id ||
       play_time_ > last_glitch_.second + kGlitchWindow)) {
    AddSaturating(counts_.glitch_count, 1);
    last_glitch_ = {frame.speaker_id, play_time_};
  }
  observer_.OnFrame(frame);
}

void QualityMeter::OnNotice(const Notice& notice) {
  AddSaturating(counts_.notice_counts[ToInteger(notice.reason)], 1);
  if (notice.reason == NoticeReason::kRefusedForLoad) pairs_.AddRefusal();
  observer_.OnNotice(notice);
}

void QualityMeter::OnFailover(NodeId failed_mixer_id) {
  if (failed_mixer_id != kNoNode) failed_mixer_id_ = failed_mixer_id;
  observer_.OnFailover(failed_mixer_id);
}

}  // namespace localemix
