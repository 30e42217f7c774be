#include "mixer/pose_confirmer.h"

#include "mixing/timeline.h"

namespace localemix {
namespace {

// Half of a confirmation's validity is left for jitter. Slot boundaries let speakers share packets.
TimePoint GetSendTime(TimePoint previous_time) {
  return GetSlotTime(CeilToSlot(previous_time + kFrameDuration / 2));
}

}  // namespace

SiteMask PoseConfirmer::AddFrame(TimePoint arrival, const Attachment& attachment,
                                 SiteMask destinations) {
  const SiteDelays& delays = context_.network.GetSiteMatrix()[ToInteger(context_.self->site)];
  // A frame waits for a margin and for the listener's next mix.
  const Duration max_fresh_delay =
      kMaxPositionAge - 2 * kFrameDuration - attachment.uplink_delay.GetPreferredDelay();
  SiteMask sites = 0;
  for (size_t index = 0; index < delays.delays.size(); ++index) {
    const CompactDelay delay = delays.delays[index];
    if (delay != kUnreachable && FromCompactDelay(delay) > max_fresh_delay)
      sites |= ToSiteMask(static_cast<SiteId>(index)) & destinations;
  }
  if (sites == 0) return 0;
  ConfirmedSpeaker& speaker = speakers_[attachment.index];
  speaker = {&attachment, speaker.sites | sites, GetSendTime(arrival), arrival + kMaxFrameWait};
  next_send_time_ = std::min(next_send_time_, speaker.send_time);
  return sites;
}

void PoseConfirmer::SendConfirmations() {
  if (context_.now < next_send_time_) return;
  next_send_time_ = kDistantFuture;
  std::erase_if(speakers_,
                [&](const auto& entry) { return entry.second.expiry_time < context_.now; });
  for (auto& [index, speaker] : speakers_) {
    if (speaker.send_time <= context_.now) {
      VoiceFrame marker = speaker.attachment->MakeEmptyFrame(context_.self->site);
      marker.best_delays = {};
      marker.confirmed_sites = speaker.sites;
      // After a stall, a teleport may still be in the socket.
      marker.capture_time = std::min(speaker.send_time, context_.reading.GetUnreadTime());
      context_.router.PublishFrame(marker.capture_time, marker, speaker.sites);
      speaker.send_time = GetSendTime(GetSlotTime(FloorToSlot(context_.now)));
    }
    next_send_time_ = std::min(next_send_time_, speaker.send_time);
  }
}

}  // namespace localemix
