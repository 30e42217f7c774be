#include "mixer/core/pose_confirmer.h"

#include "mixing/timeline.h"

namespace localemix {
namespace {

// Half of a confirmation's validity is left for jitter. Slot boundaries let speakers share packets.
TimePoint GetSendTime(TimePoint previous_time) {
  return GetSlotTime(CeilToSlot(previous_time + kFrameDuration / 2));
}

}  // namespace

SiteMask PoseConfirmer::AddFrame(TimePoint arrival, Attachment& attachment, SiteMask destinations) {
  const SiteDelays& delays = view_.site_delays;
  // A frame waits for a margin and for the listener's next mix.
  const Duration max_fresh_delay =
      kMaxPositionAge - 2 * kFrameDuration - attachment.uplink.delay.GetPreferredDelay();
  SiteMask sites = 0;
  for (size_t index = 0; index < delays.delays.size(); ++index) {
    if (delays.delays[index] != kUnreachable) last_delays_[index] = delays.delays[index];
    if (FromCompactDelay(last_delays_[index]) > max_fresh_delay)
      sites |= ToSiteMask(static_cast<SiteId>(index)) & destinations;
  }
  if (sites == 0) return 0;
  ConfirmationState& state = attachment.confirmation;
  if (state.sites == 0) speakers_.push_back(&attachment);
  state = {state.sites | sites, GetSendTime(arrival), arrival + kMaxFrameWait};
  next_send_time_ = std::min(next_send_time_, state.send_time);
  return sites;
}

void PoseConfirmer::AddSpeaker(Attachment& attachment) {
  if (attachment.confirmation.sites == 0) return;
  speakers_.push_back(&attachment);
  next_send_time_ = std::min(next_send_time_, attachment.confirmation.send_time);
}

void PoseConfirmer::RemoveSpeaker(const Attachment& attachment) {
  if (attachment.confirmation.sites != 0) std::erase(speakers_, &attachment);
}

void PoseConfirmer::SendConfirmations() {
  if (clock_.now < next_send_time_) return;
  next_send_time_ = kDistantFuture;
  std::erase_if(speakers_, [&](Attachment* attachment) {
    if (attachment->confirmation.expiry_time < clock_.now) attachment->confirmation = {};
    return attachment->confirmation.sites == 0;
  });
  for (Attachment* attachment : speakers_) {
    ConfirmationState& speaker = attachment->confirmation;
    if (speaker.send_time <= clock_.now) {
      VoiceFrame marker = attachment->MakeEmptyFrame(view_.self.site);
      marker.best_delays = {};
      marker.confirmed_sites = speaker.sites;
      // After a stall, a teleport may still be in the socket.
      marker.capture_time = std::min(speaker.send_time, reading_.GetUnreadTime());
      frames_.PublishFrame(marker.capture_time, marker, speaker.sites);
      speaker.send_time = GetSendTime(GetSlotTime(FloorToSlot(clock_.now)));
    }
    next_send_time_ = std::min(next_send_time_, speaker.send_time);
  }
}

}  // namespace localemix
