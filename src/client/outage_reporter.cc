#include "client/outage_reporter.h"

#include <algorithm>

namespace localemix {
namespace {

// From the capture of a frame until its loss is reported, if another fault has lost it.
constexpr Duration kQueryLookBack = 1200ms;
// A crowd has too many speakers for a query, so this much before the outage is incomplete too.
constexpr Duration kCrowdLookBack = 600ms;
// From the capture of the first frame that a path loses until the holder states its failure.
constexpr Duration kPathFailureLookBack = 350ms;
// By then the speakers have failed over too, and their spurt records have arrived.
constexpr Duration kQueryRepeatDelay = 1500ms;
// A shorter step between two capture times may be a correction of a clock offset.
constexpr Duration kMinGap = 50ms;
// A longer gap may hold the lost end of a spurt, whose notice can follow those of later gaps.
constexpr Duration kMinRetainedGap = 100ms;
// A longer outage is reported as ConnectionState::kReconnecting.
constexpr Duration kMaxOutageNotice = 1900ms;

}  // namespace

void OutageReporter::ObserveEmission(const ReceivedEmission& emission, const ClockSync& clock) {
  may_misdate_ |= clock.IsLatestSampleSlow();
  newest_start_ = std::max(newest_start_, emission.local_start);
  lease_start_ = std::min(lease_start_, emission.local_start);
}

void OutageReporter::ObservePlayedMix(const ReceivedEmission& emission) {
  if (emission.mix->IsCrowded()) {
    crowded_time_ = newest_start_;
    return;
  }
  std::erase_if(heard_speakers_, [&](const auto& heard) {
    return newest_start_ - heard.newest > kQueryLookBack + kFrameDuration;
  });
  for (const SpeakerSummary& summary : emission.mix->speakers)
    ObserveFrame(summary.speaker_id, emission.local_start - FromCompactDelay(summary.age),
                 emission.mixer_start);
}

void OutageReporter::ObserveFrame(PlayerId speaker_id, TimePoint capture_time,
                                  TimePoint mix_start) {
  const auto heard =
      std::find_if(heard_speakers_.rbegin(), heard_speakers_.rend(),
                   [&](const auto& other) { return other.speaker_id == speaker_id; });
  if (heard == heard_speakers_.rend()) {
    if (heard_speakers_.size() < kMaxUncrowdedVoices) {
      heard_speakers_.push_back({speaker_id, capture_time, mix_start, capture_time});
    } else {
      crowded_time_ = newest_start_;
    }
    return;
  }
  const HeardSpeaker resumed{speaker_id, capture_time, mix_start, capture_time, heard->newest};
  // Between two consecutive mixes, a step of any size is more likely a correction than a loss.
  const bool is_consecutive =
      std::chrono::abs(mix_start - std::exchange(heard->mix_start, mix_start)) <= kFrameDuration;
  if (is_consecutive || capture_time - heard->newest <= kMinGap) {
    heard->newest = std::max(heard->newest, capture_time);
  } else if (heard->after_gap - heard->before_gap > kMinRetainedGap &&
             heard_speakers_.size() < kMaxUncrowdedVoices / 2) {
    heard_speakers_.push_back(resumed);
  } else {
    *heard = resumed;
  }
}

void OutageReporter::ObserveHolderReadiness(TimePoint now, Readiness readiness) {
  if (readiness.GetPartitionSites() == 0) {
    unreported_since_ = readiness.MayLackFrames()
                            ? std::min(unreported_since_, newest_start_ - kPathFailureLookBack)
                            : kDistantFuture;
    return;
  }
  unreported_since_ = kDistantPast;
  // Its successor may have only new links.
  settled_time_ = now + kClockSettlingTime;
  may_misdate_ = true;
}

void OutageReporter::ReportOutage(TimePoint now, TimePoint end) {
  LossQuery query{std::max(newest_start_ - kQueryLookBack, std::exchange(lease_start_, end)),
                  newest_start_};
  settled_time_ = end + kClockSettlingTime;
  may_misdate_ = false;
  const bool is_crowded = crowded_time_ >= query.start;
  TimePoint start = newest_start_ - (is_crowded ? kCrowdLookBack : kNoticeTimeTolerance);
  if (is_crowded) start = std::min(start, std::max(query.start, unreported_since_));
  observer_.OnNotice({NoticeReason::kIncomplete, std::clamp(start, end - kMaxOutageNotice, end),
                      end + kFrameDuration});
  if (is_crowded) return;
  for (const HeardSpeaker& heard : heard_speakers_) {
    query.heard_speakers.push_back({heard.speaker_id, ToCompactDelay(query.end - heard.newest),
                                    ToCompactDelay(query.end - heard.after_gap),
                                    ToCompactDelay(query.end - heard.before_gap)});
  }
  for (const TimePoint due_time : {now, now + kQueryRepeatDelay}) queries_.emplace(due_time, query);
}

void OutageReporter::ReportLoss(PlayerId speaker_id, TimePoint start, TimePoint end) {
  constexpr Duration kMaxError = kFrameDuration + kNoticeTimeTolerance;
  const auto report = [&](NoticeReason reason, TimePoint first, TimePoint last) {
    observer_.OnNotice({reason, first, last, speaker_id});
  };
  if (!may_misdate_ || end >= settled_time_)
    return report(NoticeReason::kLate, start - kNoticeTimeTolerance, end + kNoticeTimeTolerance);
  if (end - start <= 2 * kMaxError)
    return report(NoticeReason::kIncomplete, start - kMaxError, end + kMaxError);
  report(NoticeReason::kIncomplete, start - kMaxError, start + kMaxError);
  report(NoticeReason::kLate, start + kMaxError, end - kMaxError);
  report(NoticeReason::kIncomplete, end - kMaxError, end + kMaxError);
}

std::optional<LossQuery> OutageReporter::TakeQuery(TimePoint now) {
  if (queries_.empty() || now < queries_.begin()->first) return std::nullopt;
  return queries_.extract(queries_.begin()).mapped();
}

void OutageReporter::AbandonQueries() {
  TimePoint reported_end = kDistantPast;
  while (const auto query = TakeQuery(kDistantFuture)) {
    if (std::exchange(reported_end, query->end) == query->end) continue;  // A repeat.
    for (const LossQuery::HeardSpeaker& heard : query->heard_speakers) {
      const TimePoint newest = query->end - FromCompactDelay(heard.newest_age);
      if (newest >= std::max(query->start, lease_start_ - kMaxOutageNotice))
        observer_.OnNotice({NoticeReason::kIncomplete, newest, query->end, heard.speaker_id});
    }
  }
}

}  // namespace localemix
