#pragma once

#include <vector>

#include "mixer/core/frame_receiver.h"

namespace localemix {

// Tells distant mixers, during and after a talk spurt, that a speaker has not teleported. They mix
// a stale pose only while these confirmations arrive, so a stall on the route fails closed.
class PoseConfirmer {
 public:
  PoseConfirmer(const MixerClock& clock, const MixerView& view, const ReadProgress& reading,
                FrameReceiver& frames)
      : clock_(clock), view_(view), reading_(reading), frames_(frames) {}

  // Call for each published frame, which counts as a confirmation. Returns its `confirmed_sites`.
  SiteMask AddFrame(TimePoint arrival, Attachment& attachment, SiteMask destinations);
  // These two leave `attachment.confirmation` unchanged, so that another core can continue.
  void AddSpeaker(Attachment& attachment);
  void RemoveSpeaker(const Attachment& attachment);
  // Publishes the due confirmations.
  void SendConfirmations();
  TimePoint GetNextSendTime() const { return next_send_time_; }

 private:
  const MixerClock& clock_;
  const MixerView& view_;
  const ReadProgress& reading_;
  FrameReceiver& frames_;
  std::vector<Attachment*> speakers_;  // Those with confirmed sites.
  // By site. Frames can still reach a site that a starved mixer no longer measures.
  std::array<CompactDelay, kMaxSites> last_delays_{};
  TimePoint next_send_time_ = kDistantFuture;
};

}  // namespace localemix
