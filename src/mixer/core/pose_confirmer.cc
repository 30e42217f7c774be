#include "mixer/core/pose_confirmer.h"

#include "base/prefetch.h"
#include "mixing/timeline.h"

namespace localemix {
namespace {

// A client's packets are kKeepaliveInterval apart after speech, and its timer can be late.
constexpr Duration kMaxPoseInterval = kKeepaliveInterval + 2 * kSlotDuration;

// Without a further frame for this long, the spurt may have ended.
constexpr Duration kMaxFrameInterval = kFrameDuration * 3 / 2;

// Slot boundaries let speakers share packets. Half of a confirmation's validity is left for jitter.
TimePoint GetSendTime(TimePoint previous_time, bool has_distant_sites) {
  if (has_distant_sites) return GetSlotTime(CeilToSlot(previous_time + kFrameDuration / 2));
  return GetSlotTime((FloorToSlot(previous_time) / kSlotsPerFrame + 1) * kSlotsPerFrame);
}

// For how long after its arrival here a pose stays fresh, beyond the wait for the client's next
// one.
Duration GetSpareTime(const Attachment& attachment) {
  return kMaxPositionAge - attachment.uplink.delay.GetPreferredDelay() - kMaxPoseInterval -
         kFrameDuration;
}

// Whether a packet of the client is overdue at `time`. It may have had a teleport.
bool IsPoseOverdue(const Attachment& attachment, TimePoint frame_arrival, TimePoint time) {
  const TimePoint pose_arrival =
      attachment.GetPose().GetEstimatedTime() + attachment.uplink.delay.GetRequiredDelay();
  return time > std::max(pose_arrival, frame_arrival) + kMaxPoseInterval;
}

void PrefetchSpeaker(const Attachment& attachment) {
  PrefetchObject(attachment.GetPose());
  PrefetchObject(attachment.uplink.delay);
  PrefetchObject(attachment.link.GetClock());
  PrefetchObject(attachment.identity.player_id);
  PrefetchObject(attachment.login);
  PrefetchObject(attachment.state.is_performer);
  PrefetchObject(attachment.planning.plan.second_uplinks);
}

}  // namespace

SiteMask FindShortcutSites(const Attachment& attachment) {
  SiteMask sites = 0;
  for (const SecondUplink& uplink : attachment.planning.plan.second_uplinks)
    sites |= uplink.destinations;
  return sites;
}

SiteMask PoseConfirmer::SelectDistantSites(const Attachment& attachment, SiteMask sites) const {
  const auto max_delay = static_cast<int>(GetSpareTime(attachment) / kCompactDelayUnit);
  SiteMask distant_sites = 0;
  for (size_t index = 0; index < view_.site_delays.delays.size(); ++index)
    distant_sites |= SiteMask{last_delays_[index] > max_delay} << index;
  return distant_sites & sites;
}

SiteMask PoseConfirmer::SelectExpiringSites(const Attachment& attachment, SiteMask sites,
                                            TimePoint previous_time, TimePoint time) const {
  const TimePoint frame_arrival = attachment.confirmation.expiry_time - kMaxFrameWait;
  // The sites have the last frame's pose. Repeating it after each loss would feed a congestion.
  if (attachment.link.GetClock().GetNewestArrival() <= frame_arrival) return 0;
  const Duration spare_time = GetSpareTime(attachment);
  SiteMask expiring_sites = 0;
  for (size_t index = 0; index < view_.site_delays.delays.size(); ++index) {
    if ((sites >> index & 1) == 0) continue;
    const Duration period =
        std::max(spare_time - FromCompactDelay(last_delays_[index]), kFrameDuration);
    if (time - frame_arrival >= period &&
        (time - frame_arrival) / period > (previous_time - frame_arrival) / period)
      expiring_sites |= SiteMask{1} << index;
  }
  return expiring_sites;
}

void PoseConfirmer::UpdateDelays() {
  if (std::exchange(view_version_, view_.version) == view_.version) return;
  const SiteDelays& delays = view_.site_delays;
  for (size_t index = 0; index < delays.delays.size(); ++index) {
    if (delays.delays[index] != kUnreachable) last_delays_[index] = delays.delays[index];
  }
}

SiteMask PoseConfirmer::AddFrame(TimePoint arrival, Attachment& attachment, SiteMask destinations) {
  UpdateDelays();
  if (destinations == 0) return 0;
  ConfirmationState& state = attachment.confirmation;
  const SiteMask sites = state.sites | destinations;
  const SiteMask distant_sites = SelectDistantSites(attachment, sites);
  const TimePoint send_time = GetSendTime(arrival, distant_sites != 0);
  if (state.sites == 0) {
    speakers_.push_back({&attachment, send_time});
  } else if (send_time < state.send_time) {
    std::ranges::find(speakers_, &attachment, &ConfirmedSpeaker::attachment)->check_time =
        send_time;
  }
  state = {sites, send_time, arrival + kMaxFrameWait};
  next_send_time_ = std::min(next_send_time_, send_time);
  return distant_sites & destinations;
}

void PoseConfirmer::AddSpeaker(Attachment& attachment) {
  if (attachment.confirmation.sites == 0) return;
  UpdateDelays();
  speakers_.push_back({&attachment, attachment.confirmation.send_time});
  next_send_time_ = std::min(next_send_time_, attachment.confirmation.send_time);
}

void PoseConfirmer::RemoveSpeaker(const Attachment& attachment) {
  if (attachment.confirmation.sites == 0) return;
  std::erase_if(speakers_,
                [&](const ConfirmedSpeaker& speaker) { return speaker.attachment == &attachment; });
}

void PoseConfirmer::StopConfirmations(Attachment& attachment) {
  RemoveSpeaker(attachment);
  attachment.confirmation = {};
}

void PoseConfirmer::SendConfirmation(ConfirmedSpeaker& speaker) {
  Attachment& attachment = *speaker.attachment;
  ConfirmationState& state = attachment.confirmation;
  const SiteMask distant_sites = SelectDistantSites(attachment, state.sites);
  const TimePoint due_time = std::exchange(
      state.send_time, GetSendTime(GetSlotTime(FloorToSlot(clock_.now)), distant_sites != 0));
  // After a stall, a teleport may still be in the socket.
  const TimePoint time = std::min(due_time, reading_.GetUnreadTime());
  speaker.due_sites |= distant_sites | SelectExpiringSites(attachment, state.sites & ~distant_sites,
                                                           due_time, state.send_time);
  const TimePoint frame_arrival = state.expiry_time - kMaxFrameWait;
  if (state.sites == kAllSites && due_time < frame_arrival + kMaxFrameInterval)
    speaker.due_sites &= ~FindShortcutSites(attachment);
  if (speaker.due_sites == 0 || IsPoseOverdue(attachment, frame_arrival, time)) return;
  const SiteMask sites = std::exchange(speaker.due_sites, 0);
  VoiceFrame marker = attachment.MakeEmptyFrame(view_.self.site);
  marker.best_delays = {};
  marker.confirmed_sites = sites;
  marker.capture_time = time;
  frames_.PublishFrame(time, marker, sites);
}

void PoseConfirmer::SendConfirmations() {
  if (clock_.now < next_send_time_) return;
  next_send_time_ = kDistantFuture;
  for (const ConfirmedSpeaker& speaker : speakers_) {
    if (speaker.check_time <= clock_.now) PrefetchObject(speaker.attachment->confirmation);
  }
  for (const ConfirmedSpeaker& speaker : speakers_) {
    if (speaker.check_time <= clock_.now &&
        speaker.attachment->confirmation.send_time <= clock_.now)
      PrefetchSpeaker(*speaker.attachment);
  }
  for (size_t index = 0; index < speakers_.size();) {
    ConfirmedSpeaker& speaker = speakers_[index];
    if (speaker.check_time <= clock_.now) {
      ConfirmationState& state = speaker.attachment->confirmation;
      if (state.expiry_time < clock_.now) {
        state = {};
        speaker = speakers_.back();
        speakers_.pop_back();
        continue;
      }
      if (state.send_time <= clock_.now) SendConfirmation(speaker);
      speaker.check_time = state.send_time;
    }
    next_send_time_ = std::min(next_send_time_, speaker.check_time);
    ++index;
  }
}

}  // namespace localemix
