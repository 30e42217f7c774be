#include "mixing/omissions.h"

#include <algorithm>

namespace localemix {
namespace {

// Whether a fast listener was in range at the time of the frame's pose, and at `other_time` if the
// speaker has kept its velocity.
bool IsPathInRange(const MixContext& context, const Delivery& delivery, TimePoint other_time) {
  const RecentPath& path = delivery.listener.path;
  VerifiedPose pose = delivery.frame->pose;
  const float range = context.GetRange(delivery.frame);
  if (path.EstimateDistance(pose) > range) return false;
  pose.pose.position = pose.pose.position + pose.pose.velocity * ToSeconds(other_time - pose.time);
  pose.time = other_time;
  return path.EstimateDistance(pose) <= range;
}

}  // namespace

bool IsWithinReach(const MixContext& context, const Delivery& delivery, float margin) {
  const auto& [listener, voice, frame] = delivery;
  if (!listener.HasPose()) return false;
  const VerifiedPose& speaker_pose = voice.GetPose(frame, context.now);
  const float speed = speaker_pose.max_speed + listener.pose.max_speed;
  margin += GetNoticeMargin(frame->capture_time, speed, context.now) +
            GetStaleMargin(listener.pose, context.now);
  const float radius = context.GetRange(frame) + margin;
  return (IsWithinDistance(speaker_pose, listener.pose, radius) ||
          listener.path.EstimateDistance(frame->pose) <= radius) &&
         listener.GetVolume(voice, frame, context.world.hearing_range) > 0;
}

float GetSearchRadius(const MixContext& context, const MixListener& listener) {
  return context.GetSearchRadius() +
         RecentPath::BoundTravel(listener.path.GetTopSpeed(), RecentPath::kDuration);
}

void ReportOmission(const MixContext& context, const Delivery& delivery, NoticeReason reason) {
  const auto& [listener, voice, frame] = delivery;
  if (listener.GetVolume(voice, frame, context.world.hearing_range) == 0) return;
  context.output.ReportOmission(listener.index, {frame->capture_time, frame->capture_time}, reason);
}

void ReportRangeExclusion(const MixContext& context, const Delivery& delivery) {
  const auto& [listener, voice, frame] = delivery;
  // A pose from after the frame could have been heard, or from long before its capture, only bounds
  // where the player was.
  const Duration route = listener.FindBestRoute(*frame.released);
  const TimePoint deadline = GetLatestRangeTime(
      frame->capture_time, route < FromCompactDelay(kUnreachable) ? route : Duration{});
  const auto bound_travel = [&](const VerifiedPose& pose) {
    return BoundRangeTravel(pose, delivery.frame->capture_time, deadline);
  };
  const float speaker_travel = bound_travel(frame->pose);
  const auto is_out_of_range = [&](const VerifiedPose& pose) {
    const float margin = bound_travel(pose) + speaker_travel;
    return !IsWithinDistance(delivery.frame->pose, pose, context.GetRange(delivery.frame) + margin);
  };
  // In a crowd, some speaker is always within the margin of the newest pose.
  const VerifiedPose* past_pose =
      listener.odometer.FindPastPose(GetEarliestRangeTime(frame->capture_time), deadline);
  if ((is_out_of_range(listener.pose) || (past_pose != nullptr && is_out_of_range(*past_pose))) &&
      !IsPathInRange(context, delivery, std::min(deadline, listener.pose.time)))
    return;
  // A position that has aged only in the listener's backlog, or that a newer one replaces, is not
  // the cause.
  const TimePoint live_mix_time =
      std::min(context.now, GetSlotTime(frame.due_slot) + 2 * kFrameDuration);
  const bool is_stale = context.now - listener.pose.time > kStaleAge ||
                        live_mix_time - voice.GetPose(frame, context.now).time > kStaleAge;
  ReportOmission(context, delivery,
                 is_stale ? NoticeReason::kStalePosition : NoticeReason::kIncomplete);
}

TimePoint FindOldestCaptureAfter(const VoiceTable& voices, Slot slot) {
  TimePoint oldest = kDistantFuture;
  for (const Voice* voice : voices.GetActiveVoices()) {
    const size_t index = voice->CountFramesDueBy(slot);
    if (index < voice->due_count) oldest = std::min(oldest, voice->frames[index]->capture_time);
  }
  return oldest;
}

}  // namespace localemix
