#include "mixing/skipped_frames.h"

#include "mixing/omission_notices.h"
#include "mixing/refusal.h"

namespace localemix {

namespace {

// Finding the nearest of more for every listener would take an overloaded mixer longer than a
// lease.
constexpr size_t kMaxRankedSpeakers = 512;

float BoundTravel(const JitterBuffer& buffer, size_t first_index) {
  float travel = 0;
  for (size_t index = first_index; index < buffer.GetReleasedCount(); ++index) {
    const BufferedFrame& frame = buffer.GetFrames()[index];
    travel = std::max(travel, GetDistance(frame.pose, buffer.GetLastReleased().pose) +
                                  GetMaxTravel(frame.pose, frame.pose.time - frame.GetGapStart()));
  }
  return travel;
}

}  // namespace

SkippedFrames::SkippedFrames(const MixContext& context, Slot passed_slot) : context_(context) {
  for (const Speaker* speaker : context.speakers.GetActiveSpeakers()) {
    const JitterBuffer& buffer = speaker->buffer;
    const size_t index = buffer.CountFramesDueBy(passed_slot);
    if (index == buffer.GetReleasedCount()) continue;
    const BufferedFrame& first = buffer.GetFrames()[index];
    const BufferedFrame& last = buffer.GetLastReleased();
    entries_.push_back({speaker, last.pose, first.GetGapStart(), last.capture_time,
                        BoundTravel(buffer, index), last.spurt_index, last.is_performer});
    start_ = std::min(start_, std::max(first.GetGapStart(), first.capture_time - kMaxRefusedGap));
    end_ = std::max(end_, last.capture_time);
  }
}

void SkippedFrames::ReportFrames(const MixListener& listener) const {
  if (!listener.HasPose()) return;
  if (context_.limits.range_share == 0 && listener.crowd_ages &&
      entries_.size() > kMaxRankedSpeakers)
    return context_.output.EmitNotice(listener.index,
                                      {NoticeReason::kRefusedForLoad, start_, end_});
  Refusal refusal(context_, listener, start_, end_);
  for (const Entry& entry : entries_) {
    if (!IsWithinDistance(entry.pose, listener.pose, context_.world.hearing_range)) continue;
    refusal.CountVoice(GetDistance(entry.pose, listener.pose), entry.end, entry.spurt_index);
  }
  if (refusal.ChooseDistance()) refusal.EmitNotice();
  for (const Entry& entry : entries_) {
    if (!IsWithinDistance(entry.pose, listener.pose, context_.GetSearchRadius())) continue;
    const float distance = GetDistance(entry.pose, listener.pose) - entry.travel;
    if (entry.is_performer || entry.start < start_ || distance <= refusal.GetKeptDistance()) {
      ReportSkippedFrames(context_, listener, *entry.speaker);
    }
  }
}

}  // namespace localemix
