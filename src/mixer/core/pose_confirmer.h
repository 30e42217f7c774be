#pragma once

#include <vector>

#include "mixer/core/frame_receiver.h"

namespace localemix {

// The sites that the second uplinks of a listener's plan serve. The client may not use them.
SiteMask FindShortcutSites(const Attachment& attachment);

// Tells mixers after a talk spurt where the speaker is, and that it has not teleported. Near sites
// get a pose before the previous one is stale. Distant sites have no fresh pose, and mix a stale
// one only while frequent confirmations arrive. So a stall or a loss on the route fails closed.
// During a spurt, the lease holder treats the sites of second uplinks as near: its frames suffice.
class PoseConfirmer {
 public:
  PoseConfirmer(const MixerClock& clock, const MixerView& view, const ReadProgress& reading,
                FrameReceiver& frames)
      : clock_(clock), view_(view), reading_(reading), frames_(frames) {}

  // Call for each published frame, which counts as a confirmation. Returns the distant ones of
  // `destinations`.
  SiteMask AddFrame(TimePoint arrival, Attachment& attachment, SiteMask destinations);
  // These two leave `attachment.confirmation` unchanged, so that another core can continue.
  void AddSpeaker(Attachment& attachment);
  void RemoveSpeaker(const Attachment& attachment);
  // Until the next frame.
  void StopConfirmations(Attachment& attachment);
  // Publishes the due confirmations.
  void SendConfirmations();
  TimePoint GetNextSendTime() const { return next_send_time_; }

 private:
  struct ConfirmedSpeaker {
    Attachment* attachment = nullptr;
    // At most its `send_time`. It saves a visit of each attachment in every slot.
    TimePoint check_time{};
    SiteMask due_sites = 0;  // They await the client's next packet.
  };

  void UpdateDelays();
  // Those of `sites` in which a pose can be stale before the next one arrives.
  SiteMask SelectDistantSites(const Attachment& attachment, SiteMask sites) const;
  // Those of `sites` that need a new pose between `previous_time` and `time`.
  SiteMask SelectExpiringSites(const Attachment& attachment, SiteMask sites,
                               TimePoint previous_time, TimePoint time) const;
  void SendConfirmation(ConfirmedSpeaker& speaker);

  const MixerClock& clock_;
  const MixerView& view_;
  const ReadProgress& reading_;
  FrameReceiver& frames_;
  std::vector<ConfirmedSpeaker> speakers_;  // Those with confirmed sites.
  // By site. Frames can still reach a site that a starved mixer no longer measures.
  std::array<CompactDelay, kMaxSites> last_delays_{};
  std::optional<uint64_t> view_version_;  // Of `last_delays_`.
  TimePoint next_send_time_ = kDistantFuture;
};

}  // namespace localemix
