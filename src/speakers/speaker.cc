#include "speakers/speaker.h"

#include <algorithm>

#include "speakers/pose_bounds.h"

namespace localemix {

void Speaker::UpdateDiscontinuity(const VoiceFrame& frame) {
  const auto& frames = buffer.GetFrames();
  if (frames.size() < 2) return;
  const VerifiedPose& from = frames[frames.size() - 2].pose;
  const VerifiedPose& to = frames.back().pose;
  if (frames.back().sequence == frame.sequence && to.time >= from.time &&
      to.max_speed == from.max_speed &&
      IsWithinDistance(from, to, GetMaxTravel(from, to.time - from.time)))
    return;
  discontinuity_time = std::max({discontinuity_time, from.time, to.time, frame.pose.time});
}

void Speaker::ApplyMarker(const VoiceFrame& marker) {
  if (marker.confirmed_sites != 0) {
    if (marker.pose.time > confirmed_pose.time) confirmed_pose = marker.pose;
    return confirmations.AddConfirmation(marker);
  }
  // Each of the speaker's attachments sends a marker, and a standby's has an older pose.
  departure_time = std::max(departure_time, marker.pose.time + kFrameDuration);
}

bool Speaker::HasAgingPose(TimePoint now) const {
  // A frame and its tail last two frames, and their mixes leave within a third.
  return buffer.GetReleasedCount() > 0 &&
         now + 3 * kFrameDuration - buffer.GetLastReleased().pose.time > kStaleAge;
}

void Speaker::WriteEvidence(TimePoint now, PoseEvidence& evidence) const {
  evidence.departure_time = departure_time;
  evidence.discontinuity_time = discontinuity_time;
  evidence.route_delay = route_delay.GetDelay();
  evidence.confirmed_pose = confirmed_pose;
  evidence.routes = confirmations.ListRoutes();
  const auto& frames = buffer.GetFrames();
  auto& poses = evidence.later_poses;
  if (HasAgingPose(now)) {
    for (size_t index = buffer.GetReleasedCount(); index + 1 < frames.size(); ++index) {
      if (poses.size() + 1 == poses.max_size()) break;
      const VerifiedPose& pose = frames[index].pose;
      if (now - pose.time <= kStaleAge &&
          (poses.empty() || pose.time > poses[poses.size() - 1].time))
        poses.push_back(pose);
    }
  }
  poses.push_back(frames.back().pose);
}

}  // namespace localemix
