#include "mixing/loss_notices.h"

#include "mixing/omission_notices.h"

namespace localemix {
namespace {

// Metres. It bounds the search, and is 2 s of two vehicles that drive apart at 90 km/h each.
constexpr float kMaxSeparation = 100;

}  // namespace

void BroadcastLoss(const MixContext& context, const ListenerScheduler& scheduler,
                   const Speaker& speaker, const BufferedFrame& frame, int lost_count) {
  scheduler.VisitListeners(frame.pose, kMaxSeparation, [&](const MixListener& listener) {
    ReportLoss(context, {listener, speaker, frame}, lost_count);
  });
}

void AnswerLossQuery(const MixContext& context, const MixListener& listener,
                     const LossQuery& query) {
  const auto report_spurt = [&](const Speaker& speaker, const BufferedFrame& last_frame) {
    const Delivery delivery{listener, speaker, last_frame};
    const auto get_time_after = [&](CompactDelay age) {
      return std::max(query.start, query.end - FromCompactDelay(age) + kFrameDuration / 2);
    };
    TimePoint start = query.start;
    for (const LossQuery::HeardSpeaker& heard : query.heard_speakers) {
      if (heard.speaker_id != speaker.id) continue;
      ReportSpurtPart(context, delivery, get_time_after(heard.age_before_gap),
                      get_time_after(heard.age_after_gap) - kFrameDuration);
      start = get_time_after(heard.newest_age);
    }
    ReportSpurtPart(context, delivery, start, query.end);
  };
  for (const PastSpurt& spurt : context.speakers.GetPastSpurts())
    report_spurt(*spurt.speaker, spurt.last_frame);
  for (const Speaker* speaker : context.speakers.GetActiveSpeakers())
    report_spurt(*speaker, speaker->buffer.GetLastReleased());
}

void BroadcastGap(const MixContext& context, const ListenerScheduler& scheduler,
                  const Speaker& speaker) {
  const BufferedFrame& frame = speaker.buffer.GetLastReleased();
  if (!HasLongGap(frame)) return;
  scheduler.VisitListeners(frame.pose, kMaxSeparation, [&](const MixListener& listener) {
    ReportGapBeyondReach(context, {listener, speaker, frame});
  });
}

}  // namespace localemix
