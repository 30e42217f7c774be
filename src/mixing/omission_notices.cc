#include "mixing/omission_notices.h"

#include <algorithm>

namespace localemix {
namespace {

// Routes are measured with jitter, so the true best route may be shorter by this much.
constexpr Duration kRouteError = 10ms;
// Metres. Covers the players' turns since a loss, and is less than the margin of a subscription.
constexpr float kExtrapolationMargin = 7;

const VerifiedPose& GetSpeakerPose(const MixContext& context, const Delivery& delivery) {
  return delivery.speaker.GetPose(delivery.frame, context.now);
}

void EmitNotice(const MixContext& context, const Delivery& delivery, NoticeReason reason,
                TimePoint start, TimePoint end) {
  if (delivery.frame.is_joining ||
      delivery.listener.GetSpeakerVolume(delivery.speaker, delivery.frame) == 0)
    return;
  context.output.EmitNotice(delivery.listener.index, {reason, start, end, delivery.speaker.id});
}

// A listener is owed a frame only if the pair stays in range until then.
TimePoint GetDeliveryDeadline(const Delivery& delivery, TimePoint capture_time) {
  const Duration route = delivery.listener.FindBestRoute(delivery.speaker);
  const bool is_measured = route < FromCompactDelay(kUnreachable);
  return capture_time + kDeliveryAllowance + (is_measured ? route : Duration{}) - kRouteError;
}

// The frame's own pose, or that of a frame nearer to `time`, because the speaker may have turned.
const VerifiedPose& FindSpeakerPose(const Delivery& delivery, TimePoint time) {
  const VerifiedPose& pose = delivery.frame.pose;
  if (pose.time < delivery.speaker.departure_time) return pose;
  const auto& frames = delivery.speaker.buffer.GetFrames();
  const auto last = std::find_if(frames.rbegin(), frames.rend(), [&](const BufferedFrame& frame) {
    return frame.pose.time <= time;
  });
  return last != frames.rend() && last->pose.time >= delivery.speaker.departure_time &&
                 time - last->pose.time <= std::chrono::abs(time - pose.time)
             ? last->pose
             : pose;
}

// False for a pair that travels along the edge of the range, whose frames may go either way.
bool WasInRangeUntilDeadline(const MixContext& context, const Delivery& delivery) {
  const BufferedFrame& frame = delivery.frame;
  const VerifiedPose& listener_pose = delivery.listener.pose;
  const TimePoint deadline = GetDeliveryDeadline(delivery, frame.capture_time);
  const Vector3 position =
      ExtrapolatePosition(listener_pose, std::min(listener_pose.time, deadline));
  const auto is_in_range_at = [&](TimePoint time) {
    return GetLength(ExtrapolatePosition(FindSpeakerPose(delivery, time), time) - position) <=
           context.world.hearing_range;
  };
  // A frame that later packets have overtaken carries their pose.
  VerifiedPose capture_pose = frame.pose;
  capture_pose.pose.position = ExtrapolatePosition(frame.pose, frame.capture_time + kFrameDuration);
  const auto was_out_of_range = [&](const VerifiedPose& pose) {
    return pose.time <= deadline && pose.time >= frame.capture_time - kStaleAge &&
           !IsWithinDistance(capture_pose, pose, context.world.hearing_range);
  };
  return !was_out_of_range(delivery.listener.earlier_poses[1]) &&
         !was_out_of_range(listener_pose) &&
         is_in_range_at(GetEarliestRangeTime(frame.capture_time)) && is_in_range_at(deadline);
}

// Reports the frames captured from `start` to `end`, if the pair can have been in range until a
// frame on its best route was heard.
void ReportLate(const MixContext& context, const Delivery& delivery, TimePoint start,
                TimePoint end) {
  const TimePoint deadline = GetDeliveryDeadline(delivery, start);
  const VerifiedPose& speaker_pose = GetSpeakerPose(context, delivery);
  const VerifiedPose& listener_pose = delivery.listener.pose;
  const float margin = GetMaxTravel(speaker_pose, speaker_pose.time - deadline) +
                       GetMaxTravel(listener_pose, listener_pose.time - deadline);
  if (IsWithinDistance(speaker_pose, listener_pose, context.world.hearing_range + margin)) {
    EmitNotice(context, delivery, NoticeReason::kLate, start, end);
  }
}

// How many of `count` missing frames, which end `offset` frames before the delivered one, concern
// the listener.
int64_t CountOwedFrames(const MixContext& context, const Delivery& delivery, int count,
                        int offset) {
  const auto& [listener, speaker, frame] = delivery;
  // Such frames may be missing only because the subscription of a teleport had not begun.
  const bool may_precede_subscription =
      frame.capture_time - (count + offset - 1) * kFrameDuration > listener.teleport_time ||
      !IsWithinDistance(frame.pose, listener.departure_pose, context.GetSearchRadius());
  const TimePoint since = std::max(listener.listening_since,
                                   may_precede_subscription ? listener.arrival_time : kDistantPast);
  return std::min<int64_t>({count + offset, listener.resume_filter.CountNewFrames(speaker, frame),
                            (frame.capture_time + kFrameDuration - since) / kFrameDuration}) -
         offset;
}

// Metres. A loss may be confirmed long after `end`, and the player may have turned meanwhile.
float GetTurnMargin(const VerifiedPose& pose, TimePoint end) {
  return GetLength(pose.pose.velocity) *
         ToSeconds(std::clamp<Duration>(pose.time - end, 0s, kAccountingPeriod));
}

// Reports the `count` frames up to the one captured at `end`, if the pair was in range then.
void ReportPastFrames(const MixContext& context, const Delivery& delivery, int64_t count,
                      TimePoint end, float margin = 0) {
  if (count <= 0 || !delivery.listener.HasPose()) return;
  const TimePoint start = end - (count - 1) * kFrameDuration;
  const MixListener& listener = delivery.listener;
  const VerifiedPose& pose =
      end < listener.teleport_time - kDeliveryAllowance ? listener.departure_pose : listener.pose;
  if (PassesWithinDistance(delivery.frame.pose, pose, start, end,
                           context.world.hearing_range + kExtrapolationMargin + margin)) {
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
  const int64_t count = CountOwedFrames(context, delivery, missing_count, 1);
  const TimePoint end = delivery.frame.capture_time - kFrameDuration;
  if (count > 0) ReportLate(context, delivery, end - (count - 1) * kFrameDuration, end);
}

void ReportGapBeyondReach(const MixContext& context, const Delivery& delivery) {
  const BufferedFrame& frame = delivery.frame;
  if (IsWithinDistance(GetSpeakerPose(context, delivery), delivery.listener.pose,
                       context.world.hearing_range))
    return;
  ReportPastFrames(context, delivery, CountOwedFrames(context, delivery, frame.missing_count, 1),
                   frame.capture_time - kFrameDuration);
}

void ReportLoss(const MixContext& context, const Delivery& delivery, int lost_count) {
  const int64_t skipped_count =
      delivery.listener.resume_filter.CountSkippedFrames(delivery.speaker, delivery.frame);
  ReportPastFrames(context, delivery,
                   std::max(skipped_count, CountOwedFrames(context, delivery, lost_count, 0)),
                   delivery.frame.capture_time,
                   GetTurnMargin(delivery.listener.pose, delivery.frame.capture_time));
}

void ReportSpurtPart(const MixContext& context, const Delivery& delivery, TimePoint start,
                     TimePoint end) {
  const BufferedFrame& frame = delivery.frame;
  if (frame.capture_time < start) return;
  const auto first_offset =
      std::min<int64_t>((frame.capture_time - start) / kFrameDuration, frame.spurt_index);
  const auto last_offset =
      std::max<int64_t>((frame.capture_time - end + kFrameDuration - 1us) / kFrameDuration, 0);
  ReportPastFrames(context, delivery, first_offset - last_offset + 1,
                   frame.capture_time - last_offset * kFrameDuration,
                   GetTurnMargin(frame.pose, end) + GetTurnMargin(delivery.listener.pose, end));
}

void ReportDrop(const MixContext& context, const Delivery& delivery) {
  if (delivery.listener.GetVolume(delivery.speaker, delivery.frame) == 0) return;
  ReportLate(context, delivery, delivery.frame.capture_time, delivery.frame.capture_time);
}

bool HasJustLeftRange(const MixContext& context, const Delivery& delivery) {
  // So faint a frame may end a run of mixes, but is not worth starting one.
  if (delivery.listener.window.is_first) return false;
  const auto permits_frame = [&](const VerifiedPose& pose) {
    return IsWithinDistance(delivery.frame.pose, pose, context.world.hearing_range) &&
           context.now - std::min(pose.time, delivery.frame.pose.time) <= kStaleAge;
  };
  const auto& poses = delivery.listener.earlier_poses;
  return (permits_frame(poses[0]) || permits_frame(poses[1])) &&
         WasInRangeUntilDeadline(context, delivery);
}

void ReportRangeExclusion(const MixContext& context, const Delivery& delivery) {
  if (delivery.listener.GetVolume(delivery.speaker, delivery.frame) == 0) return;
  const VerifiedPose& listener_pose = delivery.listener.pose;
  const VerifiedPose& speaker_pose = GetSpeakerPose(context, delivery);
  const TimePoint capture_time = delivery.frame.capture_time;
  const bool is_stale = context.now - listener_pose.time > kMaxPositionAge ||
                        context.now - delivery.frame.pose.time > kStaleAge;
  // A listener whose position was already stale at the capture may have entered the range unseen.
  // Either may have left the range since a delayed frame was due.
  const Duration lateness = listener_pose.time - GetDeliveryDeadline(delivery, capture_time);
  const float range = context.world.hearing_range + GetStaleMargin(listener_pose, capture_time) +
                      GetMaxTravel(listener_pose, lateness);
  const bool may_be_owed = IsWithinDistance(speaker_pose, listener_pose, range) ||
                           IsWithinDistance(delivery.frame.pose, listener_pose, range);
  if ((is_stale && may_be_owed) || WasInRangeUntilDeadline(context, delivery)) {
    EmitNotice(context, delivery, is_stale ? NoticeReason::kStalePosition : NoticeReason::kLate,
               capture_time, capture_time);
  }
}

void ReportSkippedFrames(const MixContext& context, const MixListener& listener,
                         const Speaker& speaker) {
  const JitterBuffer& buffer = speaker.buffer;
  for (size_t index = buffer.CountFramesDueBy(listener.GetPassedSlot(context.slot));
       index < buffer.GetReleasedCount(); ++index) {
    const BufferedFrame& frame = buffer.GetFrames()[index];
    if (listener.GetVolume(speaker, frame) == 0) continue;
    const Delivery delivery{listener, speaker, frame};
    ReportGap(context, delivery, frame.missing_count);
    return ReportLate(context, delivery, frame.capture_time, buffer.GetLastReleased().capture_time);
  }
}

}  // namespace localemix
