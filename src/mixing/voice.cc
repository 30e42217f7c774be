#include "mixing/voice.h"

namespace localemix {
namespace {

// Whether the speed limit allows the move from `pose` to `later`. A departure time is rounded up,
// so it can follow the first pose at the destination.
bool IsConnected(const VerifiedPose& pose, const VerifiedPose& later) {
  return IsWithinDistance(pose, later, GetMaxTravel(pose, later.time - pose.time + kFrameDuration));
}

// The first pose from `min_time` on, if the poses are in order. The newest one must be such a pose.
// While a crowd's mixes lag, every scene asks for every voice, so this reads few frames.
const VerifiedPose& FindOrderedPose(const Voice& voice, TimePoint min_time) {
  const auto& frames = voice.frames;
  const TimePoint last_time = frames.back()->pose.time;
  if (last_time < min_time) {
    return *std::ranges::find_if(voice.evidence->later_poses,
                                 [&](const VerifiedPose& pose) { return pose.time >= min_time; });
  }
  const size_t later_count = (last_time - min_time) / kFrameDuration + 1;  // An estimate.
  size_t index = frames.size() - std::min(later_count, frames.size());
  while (frames[index]->pose.time < min_time) ++index;
  while (index > 0 && frames[index - 1]->pose.time >= min_time) --index;
  return frames[index]->pose;
}

// As Voice::FindLaterPose, among the poses of frames.
const VerifiedPose& FindFramePose(const Voice& voice, const VerifiedPose& pose,
                                  TimePoint min_time) {
  const PoseEvidence& evidence = *voice.evidence;
  const bool has_departed = pose.time < evidence.departure_time;
  const VerifiedPose& newest = evidence.later_poses[evidence.later_poses.size() - 1];
  if (!has_departed && newest.time <= min_time) return newest;
  if (!has_departed && pose.time > evidence.discontinuity_time)
    return FindOrderedPose(voice, min_time);
  const VerifiedPose* later = &pose;
  const bool has_unmarked_teleport = voice.HasPose([&](const VerifiedPose& other) {
    if (other.time <= later->time) return false;
    if (!IsConnected(pose, other)) return !has_departed;  // The marker of a teleport may be lost.
    if (later->time < min_time && (!has_departed || other.time < evidence.departure_time))
      later = &other;
    return false;
  });
  return has_unmarked_teleport ? newest : *later;
}

}  // namespace

std::optional<size_t> Voice::FindDueFrame(uint32_t sequence) const {
  for (size_t index = due_count; index-- > 0;) {
    if (frames[index].sequence == sequence) return index;
  }
  return std::nullopt;
}

const VerifiedPose& Voice::FindLaterPose(const VerifiedPose& pose, TimePoint min_time) const {
  const VerifiedPose& later = FindFramePose(*this, pose, min_time);
  const VerifiedPose& confirmed = evidence->confirmed_pose;
  const TimePoint departure_time = evidence->departure_time;
  const bool is_confirmed = later.time < min_time && later.time < confirmed.time &&
                            (later.time >= departure_time || confirmed.time < departure_time) &&
                            IsConnected(later, confirmed);
  return is_confirmed ? confirmed : later;
}

std::optional<uint32_t> Voice::FindConfirmedPath(const ScheduledFrame& frame,
                                                 const VerifiedPose& pose, TimePoint now) const {
  if (pose.time < evidence->departure_time) return std::nullopt;
  // The marker of a teleport may be lost.
  const VerifiedPose& confirmed = evidence->confirmed_pose;
  if (pose.time < confirmed.time && !IsConnected(pose, confirmed)) return std::nullopt;
  if (evidence->routes.IsConfirmed(frame->path, now)) return frame->path;
  if (frame.duplicate_path != 0 && evidence->routes.IsConfirmed(frame.duplicate_path, now))
    return frame.duplicate_path;
  return std::nullopt;
}

}  // namespace localemix
