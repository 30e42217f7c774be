#pragma once

#include "mixer/core/pose_confirmer.h"

namespace localemix {

// Publishes the voice frames and teleport markers of one core's speakers, and logs for the
// watermarks what they have spoken or may have spoken.
class VoicePublisher {
 public:
  VoicePublisher(const MixerClock& clock, const MixerView& view, RequestQueue& requests,
                 FrameReceiver& frames, PoseConfirmer& confirmer, MixerCounters& counters)
      : clock_(clock),
        view_(view),
        requests_(requests),
        frames_(frames),
        confirmer_(confirmer),
        counters_(counters) {}

  void PublishVoice(TimePoint arrival, Attachment& attachment, const VerifiedPose& pose,
                    TimePoint send_time, const UplinkVoice& voice);
  void PublishDeparture(Attachment& attachment);
  void PublishDeparture(const Attachment& attachment, const VerifiedPose& pose) const;
  // The new login may be anywhere, so distant mixers must stop trusting the speed limit.
  void PublishEviction(Attachment& attachment);
  // Logs an uplink gap while this mixer cannot know whether the player speaks.
  void CheckUplink(Attachment& attachment);
  // When to call CheckUplink next, so that a gap is logged within kMaxLogDelay.
  TimePoint GetUplinkCheckTime(const Attachment& attachment) const;
  // Between the player and each site.
  SiteDelays EstimateLowestDelays(const Attachment& attachment) const;

 private:
  void PublishFrame(TimePoint arrival, Attachment& attachment, const VerifiedPose& pose,
                    TimePoint send_time, const UplinkVoice& voice);

  const MixerClock& clock_;
  const MixerView& view_;
  RequestQueue& requests_;
  FrameReceiver& frames_;
  PoseConfirmer& confirmer_;
  MixerCounters& counters_;
};

}  // namespace localemix
