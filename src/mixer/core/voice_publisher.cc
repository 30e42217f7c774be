#include "mixer/core/voice_publisher.h"

#include <algorithm>

namespace localemix {
namespace {

// A frame waits for a microphone block of up to 1 s, and the client adds a margin to that.
constexpr Duration kMaxVoiceAge = 1500ms;

}  // namespace

void VoicePublisher::PublishVoice(TimePoint arrival, Attachment& attachment,
                                  const VerifiedPose& pose, TimePoint send_time,
                                  const UplinkVoice& voice) {
  if (!voice.previous_payload.empty() && voice.spurt_index > 0) {
    UplinkVoice previous = voice;
    --previous.sequence;
    if (previous.spurt_index < UINT8_MAX) --previous.spurt_index;
    previous.age = std::min(voice.age, kMaxVoiceAge) + kFrameDuration;
    previous.payload = voice.previous_payload;
    PublishFrame(arrival, attachment, pose, send_time, previous);
  }
  PublishFrame(arrival, attachment, pose, send_time, voice);
}

void VoicePublisher::PublishFrame(TimePoint arrival, Attachment& attachment,
                                  const VerifiedPose& pose, TimePoint send_time,
                                  const UplinkVoice& voice) {
  const int32_t suppressed_distance = SubtractSequences(
      voice.sequence,
      attachment.uplink.suppressed_sequence.value_or(voice.sequence - voice.spurt_index - 1));
  if (suppressed_distance <= 0) return;
  // Frames that a second login has overtaken are only logged, so that listeners get a notice.
  const bool is_overtaken = attachment.admission.dismissal == DisconnectReason::kEvicted &&
                            !attachment.admission.is_muted && !attachment.state.is_muted;
  if (!attachment.CanSpeak() && !is_overtaken) {
    // A frame that merely precedes the admission counts as lost.
    if (attachment.IsAdmitted()) attachment.uplink.suppressed_sequence = voice.sequence;
    return;
  }
  // The lease holder forwards its own copy, which is dated correctly. That copy is too late once
  // listeners play the spurt from this faster route.
  const auto precedes_in_spurt = [&](std::optional<uint32_t> sequence) {
    return sequence && voice.sequence - *sequence <= voice.spurt_index;
  };
  if (voice.destinations != kAllSites && attachment.uplink.IsOffsetUncertain(arrival) &&
      std::ranges::none_of(attachment.uplink.voice_sequences, precedes_in_spurt))
    return;
  auto& recent_sequence =
      attachment.uplink.voice_sequences[voice.sequence % attachment.uplink.voice_sequences.size()];
  if (std::exchange(recent_sequence, voice.sequence) == voice.sequence) return;
  if (!attachment.uplink.voice_limiter.AdmitEvent(arrival)) {
    ++counters_.rate_limited_packets;
    return;
  }
  if (attachment.uplink.best_delays_limiter.AdmitEvent(clock_.now) ||
      attachment.uplink.best_delays.delays.empty()) {
    attachment.uplink.best_delays =
        view_.ingress_selector.ComputeBestDelays(EstimateLowestDelays(attachment));
  }
  attachment.admission.has_unreported_voice = true;
  VoiceFrame frame = attachment.MakeEmptyFrame(view_.self.site);
  frame.pose = pose;
  frame.sequence = voice.sequence;
  // Frames that were suppressed are not missing, so the spurt starts after them.
  frame.spurt_index = std::min<int32_t>(voice.spurt_index, suppressed_distance - 1);
  frame.is_joining = attachment.lease_holder == kNoNode;
  frame.capture_time = send_time - std::clamp<Duration>(voice.age, 0s, kMaxVoiceAge);
  const auto compute_lead = [&](Duration delay) {
    return ToCompactDelay(std::max(send_time + delay - arrival, 0us));
  };
  frame.lead = {compute_lead(attachment.uplink.delay.GetRequiredDelay()),
                compute_lead(attachment.uplink.delay.GetPreferredDelay())};
  frame.reach = VoiceReach::FromRole(attachment.state.voice, voice.range);
  frame.blocked = attachment.preferences.MergeBlocks(attachment.state.blocked);
  if (frame.blocked) frame.block_list_digest = frame.blocked->digest;
  const ClockSync& clock = attachment.link.GetClock();
  // A second uplink only copies the frames that the speaker's lease holder logs.
  if (voice.destinations == kAllSites) {
    frame.shortcut_sites = FindShortcutSites(attachment);
    const TimePoint remote_capture_time = clock.ToRemoteTime(frame.capture_time);
    // The predecessor logs the frames before a handover, with the positions that they had.
    const Duration holder_duration = std::max(send_time - attachment.emission.handover_time, 0us);
    VoiceFrame logged_frame = frame;
    logged_frame.spurt_index = std::min<int64_t>(
        frame.spurt_index,
        (holder_duration + (send_time - frame.capture_time)) / kFrameDuration + 1);
    const bool owns_previous_spurt = logged_frame.spurt_index == voice.spurt_index &&
                                     (!attachment.uplink.suppressed_sequence ||
                                      suppressed_distance > 2 * (kUplinkTimeout / kFrameDuration));
    requests_.AddLoggedFrame({logged_frame,
                              clock.ToLocalInterval({remote_capture_time, remote_capture_time}),
                              owns_previous_spurt ? voice.pause_length : uint8_t{UINT8_MAX}});
  }
  const Duration queue_time = arrival - clock.GetUnqueuedArrival(clock.ToRemoteTime(send_time));
  if (attachment.state.is_recorded && !voice.payload.empty()) {
    requests_.AddRequest(RecordedFrame{
        frame.speaker_id, frame.stream_id, frame.sequence, frame.spurt_index, frame.capture_time,
        pose.instance, pose.pose.position, Bytes(voice.payload.begin(), voice.payload.end())});
  }
  // No mixer could play such a frame, and it would deepen the speaker's jitter buffers.
  if (voice.payload.empty() || is_overtaken || queue_time > kMaxMixerWait) return;
  frame.queue_time = ToCompactDelay(queue_time);
  frame.pose_lead = ToCompactDelay(pose.GetEstimatedTime() - send_time);
  frame.payload = voice.payload;
  if (pose.time == attachment.GetPose().time)  // Otherwise a teleport has overtaken the frame.
    frame.confirmed_sites =
        confirmer_.AddFrame(arrival, attachment, voice.destinations) & ~frame.shortcut_sites;
  frame.shortcut_sites &= voice.shortcut_sites;
  frames_.PublishFrame(arrival, frame, voice.destinations);
}

// Distant mixers would otherwise trust the speed limit for the frames that they still hold.
void VoicePublisher::PublishDeparture(Attachment& attachment) {
  confirmer_.StopConfirmations(attachment);
  PublishDeparture(attachment, attachment.GetPose());
}

void VoicePublisher::PublishDeparture(const Attachment& attachment,
                                      const VerifiedPose& pose) const {
  VoiceFrame marker = attachment.MakeEmptyFrame(view_.self.site);
  marker.pose = pose;
  marker.capture_time = pose.time;
  frames_.PublishFrame(clock_.now, marker, kAllSites);
}

void VoicePublisher::PublishEviction(Attachment& attachment) {
  // The evicted client keeps sending its old position.
  confirmer_.StopConfirmations(attachment);
  VerifiedPose pose = attachment.GetPose();
  pose.time = clock_.now;
  PublishDeparture(attachment, pose);
}

SiteDelays VoicePublisher::EstimateLowestDelays(const Attachment& attachment) const {
  return view_.ingress_selector.CompleteDelays(view_.delay_surplus.SubtractFrom(
      clock_.now, attachment.uplink.hello_arrival, attachment.report.lowest_delays));
}

TimePoint VoicePublisher::GetUplinkCheckTime(const Attachment& attachment) const {
  if (attachment.role != AttachmentRole::kListener) return kDistantFuture;
  const TimePoint start = std::max(attachment.GetPose().time, attachment.uplink.gap_end);
  return std::max(start + kUplinkTimeout + 1us, clock_.now + kKeepaliveInterval);
}

void VoicePublisher::CheckUplink(Attachment& attachment) {
  if (attachment.lease_holder != view_.self.id) return;
  const TimePoint start =
      std::max(attachment.GetPose().GetEstimatedTime(), attachment.uplink.gap_end);
  if (clock_.now <= start + kUplinkTimeout || !attachment.CanSpeak()) return;
  // On a very long route, even the packets of a working uplink are that old.
  if (clock_.now < attachment.link.GetClock().GetNewestArrival() + kUplinkTimeout / 4) return;
  TimePoint end = clock_.now;
  // The next lease holder accounts for the time after the change.
  if (attachment.uplink.holder_change_stamp > attachment.uplink.pose_stamp)
    end = std::min(end,
                   attachment.link.GetClock().ToLocalTime(attachment.uplink.holder_change_stamp));
  if (end <= start) return;
  attachment.uplink.gap_end = end;
  requests_.AddRequest(UplinkGap{attachment.GetPose(),
                                 {start - kFrameDuration, end},
                                 attachment.identity.player_id,
                                 attachment.preferences.MergeBlocks(attachment.state.blocked),
                                 VoiceReach::FromRole(attachment.state.voice)});
}

}  // namespace localemix
