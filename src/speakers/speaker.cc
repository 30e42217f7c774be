#include "speakers/speaker.h"

#include <algorithm>

#include "speakers/pose_bounds.h"

namespace localemix {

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
  return buffer.HasHistory() &&
         now + 3 * kFrameDuration - buffer.GetLastRelease().pose.time > kStaleAge;
}

void Speaker::WriteEvidence(TimePoint now, Arena& arena, PoseEvidence& evidence) const {
  evidence.departure_time = departure_time;
  evidence.discontinuity_time = buffer.GetDiscontinuityTime();
  evidence.route_delay = route_delay.GetDelay();
  evidence.confirmed_pose = confirmed_pose;
  evidence.routes = confirmations.ListRoutes(arena);
  const std::span frames = buffer.GetWaitingFrames();
  BoundedVector<VerifiedPose, 4> poses;
  if (HasAgingPose(now)) {
    for (size_t index = 0; index + 1 < frames.size(); ++index) {
      if (poses.size() + 1 == poses.max_size()) break;
      const VerifiedPose& pose = frames[index].frame->content.pose;
      if (now - pose.time <= kStaleAge &&
          (poses.empty() || pose.time > poses[poses.size() - 1].time))
        poses.push_back(pose);
    }
  }
  poses.push_back(buffer.GetNewestPose());
  evidence.later_poses = arena.CopyObjects<VerifiedPose>(poses);
}

}  // namespace localemix
