#include "mixing/omission_notices.h"

#include <algorithm>

namespace localemix {
namespace {

// Routes are measured with jitter, so the true best route may be shorter by this much.
constexpr Duration kRouteError = 10ms;
constexpr Duration kTeleportWindow = 80ms;

const VerifiedPose& GetSpeakerPose(const MixContext& context, const Delivery& delivery) {
  return GetSpeakerPose(delivery.speaker.buffer, delivery.frame, context.now);
}

void EmitNotice(const MixContext& context, const Delivery& delivery, NoticeReason reason,
                TimePoint start, TimePoint end) {
  if (delivery.listener.GetVolume(delivery.speaker, delivery.frame) == 0) return;
  context.output.EmitNotice(delivery.listener.index, {reason, start, end, delivery.speaker.id});
}

// Reports the frames captured from `start` to `end`, if the pair can have been in range until a
// frame on its best route was heard.
void ReportLate(const MixContext& context, const Delivery& delivery, TimePoint start,
                TimePoint end) {
  const Duration best_route = delivery.listener.FindBestRoute(delivery.speaker);
  const bool is_measured = best_route < FromCompactDelay(kUnreachable);
  const TimePoint deadline =
      start + kDeliveryAllowance + (is_measured ? best_route : Duration{}) - kRouteError;
  const VerifiedPose& speaker_pose = GetSpeakerPose(context, delivery);
  const VerifiedPose& listener_pose = delivery.listener.pose;
  const float margin = GetMaxTravel(speaker_pose, speaker_pose.time - deadline) +
                       GetMaxTravel(listener_pose, listener_pose.time - deadline);
  if (IsWithinDistance(speaker_pose, listener_pose, context.world.hearing_range + margin)) {
    EmitNotice(context, delivery, NoticeReason::kLate, start, end);
  }
}

}  // namespace

bool IsWithinReach(const MixContext& context, const Delivery& delivery, float margin) {
  if (!delivery.listener.HasPose()) return false;
  const VerifiedPose& speaker_pose = GetSpeakerPose(context, delivery);
  const VerifiedPose& listener_pose = delivery.listener.pose;
  const float speed = speaker_pose.max_speed + listener_pose.max_speed;
  margin += GetNoticeMargin(delivery.frame.GetGapStart(), speed, context.now) +
            GetStaleMargin(listener_pose, context.now);
  return IsWithinDistance(speaker_pose, listener_pose, context.world.hearing_range + margin) &&
         delivery.listener.GetVolume(delivery.speaker, delivery.frame) > 0;
}

void ReportGap(const MixContext& context, const Delivery& delivery, int missing_count) {
  const MixListener& listener = delivery.listener;
  const TimePoint capture_time = delivery.frame.capture_time;
  // The listener has not missed what preceded its lease, or its arrival at this position.
  const auto count = std::min<int64_t>(
      {missing_count, listener.resume_filter.CountNewFrames(delivery.speaker, delivery.frame) - 1,
       (capture_time - listener.listening_since) / kFrameDuration});
  if (count <= 0) return;
  const TimePoint end = delivery.frame.gap_end;
  const TimePoint start = end - (count - 1) * kFrameDuration;
  // The speaker's mixer discards a frame that its teleport overtakes. Such a frame is not late.
  const TimePoint departure_time = delivery.speaker.departure_time;
  if (start >= departure_time - kTeleportWindow && end <= departure_time + kTeleportWindow) return;
  ReportLate(context, delivery, start, end);
}

void ReportDrop(const MixContext& context, const Delivery& delivery) {
  ReportLate(context, delivery, delivery.frame.capture_time, delivery.frame.capture_time);
}

void ReportRangeExclusion(const MixContext& context, const Delivery& delivery) {
  const VerifiedPose& listener_pose = delivery.listener.pose;
  const VerifiedPose& speaker_pose = GetSpeakerPose(context, delivery);
  const TimePoint capture_time = delivery.frame.capture_time;
  const bool is_stale = context.now - std::min(listener_pose.time, speaker_pose.time) > kStaleAge;
  // A listener whose position was already stale at the capture may have entered the range unseen.
  const float range = context.world.hearing_range + GetStaleMargin(listener_pose, capture_time);
  if (is_stale && IsWithinDistance(speaker_pose, listener_pose, range)) {
    EmitNotice(context, delivery, NoticeReason::kStalePosition, capture_time, capture_time);
  } else {
    ReportDrop(context, delivery);
  }
}

void ReportSkippedFrames(const MixContext& context, const MixListener& listener) {
  const auto report_frames = [&](const Speaker& speaker) {
    const JitterBuffer& buffer = speaker.buffer;
    for (size_t index = buffer.CountFramesDueBy(listener.GetPassedSlot(context.slot));
         index < buffer.GetReleasedCount(); ++index) {
      const BufferedFrame& frame = buffer.GetFrames()[index];
      if (listener.GetVolume(speaker, frame) == 0) continue;
      const Delivery delivery{listener, speaker, frame};
      ReportGap(context, delivery, frame.missing_count);
      return ReportLate(context, delivery, frame.capture_time,
                        buffer.GetLastReleased().capture_time);
    }
  };
  if (!listener.HasPose()) return;
  context.speakers.GetGrid().VisitItems(listener.pose.instance, listener.pose.pose.position,
                                        context.GetSearchRadius(), report_frames);
}

}  // namespace localemix
