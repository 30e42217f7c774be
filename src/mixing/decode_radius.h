#pragma once

#include "mixing/odometer.h"
#include "mixing/voice.h"
#include "protocol/clock_sync.h"

namespace localemix {

// Lets a listener refuse far frames at their release, before they are decoded. The radius follows
// the listener's last refusal, and its next mix reports the frames that have stayed undecoded.
class DecodeRadius {
 public:
  // The frames in the listener's reach that were not decoded since its last mix.
  struct SkippedFrames {
    size_t count = 0;
    float min_distance = INFINITY;  // A lower bound in metres, at their capture.
    TimeInterval captures{kDistantFuture, kDistantPast};
  };

  float GetRadius() const { return radius_; }
  // `pose` and `odometer` are the listener's.
  bool ExcludesFrame(const VerifiedPose& pose, const ScheduledFrame& frame) const {
    return !frame->is_performer && BoundDistance(pose, frame) > radius_;
  }
  void SkipFrame(const VerifiedPose& pose, const Odometer& odometer, const ScheduledFrame& frame) {
    const TimePoint time = frame->capture_time;
    ++skipped_.count;
    skipped_.min_distance =
        std::min(skipped_.min_distance,
                 BoundDistance(pose, frame) - BoundListenerTravel(pose, odometer, {time, time}));
    skipped_.captures = {std::min(skipped_.captures.start, time),
                         std::max(skipped_.captures.end, time)};
  }
  const SkippedFrames& GetSkippedFrames() const { return skipped_; }

  // Call after a mix with a refusal. `kept_distance` is as in VoiceLimiter. It is infinite if the
  // radius has held too few voices, and the radius then grows in steps, because decoding the whole
  // crowd at once would stall the mixer.
  void FinishMix(float kept_distance) {
    constexpr float kHeadroom = 1.25F;  // Half as many voices again, for those who fall silent.
    radius_ = std::isinf(kept_distance) ? 2 * radius_ + 1 : kHeadroom * kept_distance;
    ClearSkippedFrames();
  }
  void ClearSkippedFrames() { skipped_ = {}; }
  void RemoveLimit() { radius_ = INFINITY; }

  // How far a listener can have been from `pose` during `captures`.
  static float BoundListenerTravel(const VerifiedPose& pose, const Odometer& odometer,
                                   TimeInterval captures) {
    return GetMaxTravel(pose, kFrameDuration) +
           std::max(odometer.BoundTravel(pose, captures.start),
                    GetMaxTravel(pose, captures.end - pose.time));
  }

 private:
  // A lower bound for the speaker's position at the capture.
  static float BoundDistance(const VerifiedPose& pose, const ScheduledFrame& frame) {
    return GetDistance(pose, frame->pose) -
           GetMaxTravel(frame->pose, frame->pose.time - frame->capture_time);
  }

  float radius_ = INFINITY;
  SkippedFrames skipped_;
};

}  // namespace localemix
