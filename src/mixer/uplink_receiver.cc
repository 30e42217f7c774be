#include "mixer/uplink_receiver.h"

#include <algorithm>

#include "base/prefetch.h"
#include "mixer/downlink_sender.h"

namespace localemix {
namespace {

// A frame waits for a microphone block of up to 1 s, and the client adds a margin to that.
constexpr Duration kMaxVoiceAge = 1500ms;
constexpr Duration kIdleTimeout = 3s;
constexpr Duration kMaxUncongestedBuffer = 30ms;  // A longer playout buffer indicates queueing.

Interest ToInterest(AttachmentRole role) {
  if (role == AttachmentRole::kListener) return Interest::kActive;
  return role == AttachmentRole::kStandby ? Interest::kDormant : Interest::kNone;
}

TimePoint EstimateSendTime(TimePoint arrival, const ClientLink& link, const Uplink& uplink) {
  return std::clamp(link.GetClock().ToLocalTime(uplink.timing.stamp), arrival - kIdleTimeout,
                    arrival);
}

// Returns `pose` unchanged unless `later` is newer and within the speed limit.
VerifiedPose AdvancePose(VerifiedPose pose, TimePoint time, const Pose& later) {
  if (GetLength(later.position - pose.pose.position) <=
      pose.max_speed * ToSeconds(time - pose.time)) {
    pose.pose.position = later.position;
    pose.time = time;
  }
  return pose;
}

}  // namespace

void UplinkReceiver::DecryptUplink(ReceivedDatagram& datagram) const {
  const Attachment* attachment = FindAttachment(datagram.data);
  if (attachment != nullptr && attachment->link.GetChannel().DecryptInPlace(datagram.data))
    datagram.key_owner = ToInteger(attachment->attachment_id);
}

void UplinkReceiver::ReceiveUplink(const ReceivedDatagram& datagram) {
  PacketErrorCounts& dropped_packets = context_.status.dropped_client_packets;
  // Since the decryption, the connection ID may have passed to another attachment.
  Attachment* attachment = FindAttachment(datagram.data);
  if (attachment == nullptr && IsRecentlyClosed(datagram.data)) return;
  if (attachment == nullptr || datagram.key_owner != ToInteger(attachment->attachment_id))
    return dropped_packets.CountError(PacketError::kForged);
  Uplink uplink;
  if (const auto result = attachment->link.ReadUplink(datagram.data, uplink); !result)
    return dropped_packets.CountError(result.error());
  ApplyUplink(datagram.arrival, datagram.source, *attachment, uplink);
}

void UplinkReceiver::PrefetchState(std::span<const ReceivedDatagram> datagrams) const {
  for (const ReceivedDatagram& datagram : datagrams)
    PrefetchBytes(datagram.data.data(), datagram.data.size());
  for (const ReceivedDatagram& datagram : datagrams) {
    if (const Attachment* attachment = FindAttachment(datagram.data)) PrefetchObject(*attachment);
  }
  for (const ReceivedDatagram& datagram : datagrams) {
    const Attachment* attachment = FindAttachment(datagram.data);
    if (attachment == nullptr) continue;
    context_.router.PrefetchPlayer(attachment->index);
    context_.engine.PrefetchListener(attachment->index);
    attachment->link.GetControlChannel().PrefetchBacklog();
  }
}

Attachment* UplinkReceiver::FindAttachment(ByteView datagram) const {
  const std::optional<PacketHeader> header = PeekPacketHeader(datagram);
  return header ? context_.attachments.FindAttachment(header->connection_id) : nullptr;
}

bool UplinkReceiver::IsRecentlyClosed(ByteView datagram) const {
  const std::optional<PacketHeader> header = PeekPacketHeader(datagram);
  return header && std::ranges::count(closed_connections_, header->connection_id) > 0;
}

void UplinkReceiver::ApplyUplink(TimePoint arrival, const Address& source, Attachment& attachment,
                                 const Uplink& uplink) {
  ClientLink& link = attachment.link;
  if (uplink.role == AttachmentRole::kClosing) {
    // The packet repeats the last frame, all of whose other copies may have been lost.
    if (uplink.voice && link.GetClock().IsSynchronized() &&
        uplink.state_count == attachment.state_count)
      PublishVoice(arrival, attachment, attachment.GetPose(),
                   EstimateSendTime(arrival, link, uplink), *uplink.voice);
    std::shift_right(closed_connections_.begin(), closed_connections_.end(), 1);
    closed_connections_.front() = attachment.connection_id;
    return RemoveAttachment(attachment);
  }
  if (!attachment.packet_limiter.AdmitEvent(arrival)) {
    ++context_.status.rate_limited_packets;
    return;
  }
  const bool is_newest = link.ReceiveTiming(arrival, uplink);
  if (!link.GetClock().IsSynchronized()) return;
  attachment.CheckTransitTime(arrival, uplink.timing.stamp);
  if (attachment.dismissal == DisconnectReason::kNone)
    attachment.expiry_time = context_.now + kIdleTimeout;

  ReceiveMessages(attachment, uplink.control);
  if (!uplink.control.messages.empty()) UpdateListenerSettings(attachment);

  const TimePoint send_time = EstimateSendTime(arrival, link, uplink);
  attachment.uplink_delay.AddSample(arrival, arrival - send_time);
  if (is_newest) {
    if (source != link.GetAddress()) {
      link.VerifyAddress(context_.now, source, uplink.path_response, context_.DrawSecret(),
                         *context_.sinks[0]);
    }
    SetRole(attachment, uplink.role);
  }
  // Otherwise the pose belongs to a signed state other than the current one.
  if (uplink.state_count == attachment.state_count) {
    if (uplink.timing.stamp > attachment.pose_stamp) UpdatePose(attachment, send_time, uplink);
    if (uplink.voice)
      PublishVoice(arrival, attachment, attachment.GetPose(), send_time, *uplink.voice);
  } else if (uplink.voice &&
             static_cast<uint8_t>(uplink.state_count + 1) == attachment.state_count) {
    // The teleport has overtaken this frame.
    if (const VerifiedPose* pose = attachment.pose_verifier.FindDeparturePose(arrival)) {
      const VerifiedPose frame_pose = AdvancePose(*pose, send_time, uplink.pose);
      PublishVoice(arrival, attachment, frame_pose, send_time, *uplink.voice);
      PublishDeparture(attachment, frame_pose);  // The first marker covers only earlier poses.
    }
  }
  if (uplink.grant) leases_.ApplyGrant(attachment, *uplink.grant);

  attachment.reply_time =
      std::max(context_.now, DownlinkSender::GetKeepaliveTime(link, link.GetLastSendTime()));
  context_.attachments.ScheduleService(
      attachment, uplink.control.messages.empty() ? attachment.reply_time : context_.now);
}

void UplinkReceiver::ReceiveMessages(Attachment& attachment, const ControlSegment& control) {
  const bool is_valid = attachment.link.GetControlChannel().ReceiveSegment<ClientMessage>(
      context_.now, control,
      [&](const auto& message) { this->HandleMessage(attachment, message); });
  if (!is_valid) context_.status.dropped_client_packets.CountError(PacketError::kMalformed);
}

void UplinkReceiver::RemoveAttachment(Attachment& attachment) {
  // The player may log in again anywhere.
  if (attachment.emission.is_mixing) PublishDeparture(attachment);
  SetRole(attachment, AttachmentRole::kClosing);
  context_.FinishJoining(attachment);
  confirmer_.RemoveSpeaker(attachment);
  context_.router.RemovePlayer(attachment.index);
  context_.attachments.EraseAttachment(attachment);
}

void UplinkReceiver::CheckUplink(Attachment& attachment) {
  const TimePoint start = std::max(attachment.GetPose().time, attachment.uplink_gap_end);
  if (context_.now <= start + kUplinkTimeout || !attachment.CanSpeak() ||
      attachment.lease_holder != context_.config.node_id)
    return;
  // On a very long route, even the packets of a working uplink are that old.
  if (context_.now < attachment.link.GetClock().GetNewestArrival() + kUplinkTimeout / 4) return;
  TimePoint end = context_.now;
  // The next lease holder accounts for the time after the change.
  if (attachment.holder_change_stamp > attachment.pose_stamp)
    end = std::min(end, attachment.link.GetClock().ToLocalTime(attachment.holder_change_stamp));
  if (end <= start) return;
  attachment.uplink_gap_end = end;
  context_.router.LogUplinkGap(context_.now, attachment.GetPose(), {start - kFrameDuration, end});
}

void UplinkReceiver::SetRole(Attachment& attachment, AttachmentRole role) {
  const AttachmentRole previous = std::exchange(attachment.role, role);
  if (role == previous) return;
  context_.status.standby_count +=
      (role == AttachmentRole::kStandby) - (previous == AttachmentRole::kStandby);
  attachment.emission.subscribed_time = kDistantFuture;
  if (previous == AttachmentRole::kListener) {
    leases_.AbandonLease(attachment);
    context_.engine.RemoveListener(attachment.index);
  } else if (role == AttachmentRole::kListener) {
    UpdateListenerSettings(attachment);
    admission_.AdmitListener(attachment);
  }
  if (role != AttachmentRole::kClosing) PropagatePose(attachment);
}

void UplinkReceiver::UpdatePose(Attachment& attachment, TimePoint time, const Uplink& uplink) {
  if (!attachment.pose_verifier.UpdatePose(time, uplink.pose)) {
    ++context_.status.clamped_positions;
    if (attachment.emission.is_mixing && attachment.clamp_limiter.AdmitEvent(context_.now)) {
      attachment.link.QueueMessage(ClampedPosition{attachment.GetPose().pose.position});
    }
  }
  attachment.pose_stamp = uplink.timing.stamp;
  if (uplink.lease_holder != attachment.lease_holder &&
      uplink.lease_holder == context_.config.node_id)
    admission_.GetLogins().AnnounceHolderChange(attachment, uplink.timing.stamp);
  attachment.lease_holder = uplink.lease_holder;
  // The join has gone to another mixer, and this attachment is only its backup.
  if (attachment.role != AttachmentRole::kListener) context_.FinishJoining(attachment);
  PropagatePose(attachment);
}

void UplinkReceiver::PropagatePose(const Attachment& attachment) {
  context_.router.UpdatePlayer(context_.now, attachment.index, attachment.GetPose(),
                               ToInterest(attachment.role), attachment.lease_holder);
  if (attachment.role == AttachmentRole::kListener)
    context_.engine.SetListenerPose(attachment.index, attachment.GetPose());
}

void UplinkReceiver::PublishVoice(TimePoint arrival, Attachment& attachment,
                                  const VerifiedPose& pose, TimePoint send_time,
                                  const UplinkVoice& voice) {
  const int32_t suppressed_distance = SubtractSequences(
      voice.sequence,
      attachment.suppressed_sequence.value_or(voice.sequence - voice.spurt_index - 1));
  if (suppressed_distance <= 0) return;
  if (!attachment.CanSpeak()) {
    // A frame that merely precedes the admission counts as lost.
    if (attachment.IsAdmitted()) attachment.suppressed_sequence = voice.sequence;
    return;
  }
  // The lease holder forwards its own copy, which is dated correctly. That copy is too late once
  // listeners play the spurt from this faster route.
  const auto precedes_in_spurt = [&](std::optional<uint32_t> sequence) {
    return sequence && voice.sequence - *sequence <= voice.spurt_index;
  };
  if (voice.destinations != kAllSites && attachment.IsOffsetUncertain(arrival) &&
      std::ranges::none_of(attachment.voice_sequences, precedes_in_spurt))
    return;
  auto& recent_sequence =
      attachment.voice_sequences[voice.sequence % attachment.voice_sequences.size()];
  if (std::exchange(recent_sequence, voice.sequence) == voice.sequence) return;
  if (!attachment.voice_limiter.AdmitEvent(arrival)) {
    ++context_.status.rate_limited_packets;
    return;
  }
  if (attachment.best_delays_limiter.AdmitEvent(context_.now) ||
      attachment.best_delays.delays.empty()) {
    attachment.best_delays = ingress_selector_.ComputeBestDelays(EstimateLowestDelays(attachment));
  }
  VoiceFrame frame = attachment.MakeEmptyFrame(context_.self->site);
  frame.pose = pose;
  frame.sequence = voice.sequence;
  // Frames that were suppressed are not missing, so the spurt starts after them.
  frame.spurt_index = std::min<int32_t>(voice.spurt_index, suppressed_distance - 1);
  frame.is_joining = attachment.lease_holder == kNoNode;
  frame.capture_time = send_time - std::clamp<Duration>(voice.age, 0s, kMaxVoiceAge);
  const auto compute_lead = [&](Duration delay) {
    return ToCompactDelay(std::max(send_time + delay - arrival, 0us));
  };
  frame.lead = {compute_lead(attachment.uplink_delay.GetRequiredDelay()),
                compute_lead(attachment.uplink_delay.GetPreferredDelay())};
  // A second uplink only copies the frames that the speaker's lease holder logs.
  if (voice.destinations == kAllSites) {
    const ClockSync& clock = attachment.link.GetClock();
    const TimePoint remote_capture_time = clock.ToRemoteTime(frame.capture_time);
    // The predecessor logs the frames before a handover, with the positions that they had.
    const Duration holder_duration = std::max(send_time - attachment.emission.handover_time, 0us);
    VoiceFrame logged_frame = frame;
    logged_frame.spurt_index = std::min<int64_t>(
        frame.spurt_index,
        (holder_duration + (send_time - frame.capture_time)) / kFrameDuration + 1);
    const bool owns_previous_spurt = logged_frame.spurt_index == voice.spurt_index &&
                                     (!attachment.suppressed_sequence ||
                                      suppressed_distance > 2 * (kUplinkTimeout / kFrameDuration));
    context_.router.LogFrame(context_.now, logged_frame,
                             clock.ToLocalInterval({remote_capture_time, remote_capture_time}),
                             owns_previous_spurt ? voice.pause_length : UINT8_MAX);
  }
  if (voice.payload.empty()) return;
  frame.payload = voice.payload;
  frame.blocked = attachment.preferences.MergeBlocks(attachment.state.blocked);
  if (frame.blocked) frame.block_list_digest = frame.blocked->digest;
  if (pose.time == attachment.GetPose().time)  // Otherwise a teleport has overtaken the frame.
    frame.confirmed_sites = confirmer_.AddFrame(arrival, attachment, voice.destinations);
  context_.router.PublishFrame(arrival, frame, voice.destinations);
}

// Distant mixers would otherwise trust the speed limit for the frames that they still hold.
void UplinkReceiver::PublishDeparture(const Attachment& attachment) {
  confirmer_.RemoveSpeaker(attachment);
  PublishDeparture(attachment, attachment.GetPose());
}

void UplinkReceiver::PublishDeparture(const Attachment& attachment,
                                      const VerifiedPose& pose) const {
  VoiceFrame marker = attachment.MakeEmptyFrame(context_.self->site);
  marker.pose = pose;
  marker.capture_time = pose.time;
  context_.router.PublishFrame(context_.now, marker, kAllSites);
}

SiteDelays UplinkReceiver::EstimateLowestDelays(const Attachment& attachment) const {
  return ingress_selector_.CompleteDelays(context_.delay_surplus.SubtractFrom(
      context_.now, attachment.hello_arrival, attachment.report.lowest_delays));
}

void UplinkReceiver::UpdateListenerSettings(const Attachment& attachment) {
  if (attachment.role != AttachmentRole::kListener) return;
  ListenerSettings settings{attachment.identity.player_id, attachment.state.is_audited,
                            EstimateLowestDelays(attachment),
                            attachment.link.GetClock().GetRoundTrip() / 2 +
                                FromCompactDelay(attachment.report.playout_buffer)};
  settings.allows_short_mixes = !attachment.report.has_congested_network;
  settings.has_congested_downlink =
      FromCompactDelay(attachment.report.playout_buffer) > kMaxUncongestedBuffer;
  for (const auto* list :
       {&attachment.state.blocked, &attachment.preferences.GetBlockedPlayers()}) {
    for (const PlayerId blocked : *list) settings.volumes.push_back({blocked, 0});
  }
  // Of two entries for one speaker, the engine applies the lower.
  std::ranges::copy(attachment.preferences.GetVolumes(), std::back_inserter(settings.volumes));
  context_.engine.SetListener(attachment.index, settings);
}

void UplinkReceiver::HandleMessage(Attachment& attachment, const SignedState& message) {
  ++attachment.state_count;
  const auto state =
      VerifyPlayerState(context_.config.token_keys, context_.GetUnixTime(), message.bytes);
  if (!state || state->player_id != attachment.identity.player_id) {
    return context_.status.dropped_client_packets.CountError(PacketError::kForged);
  }
  if (state->version <= attachment.state.version) return;
  PublishDeparture(attachment);
  attachment.SetState(context_.now, context_.GetUnixTime(), *state);
  leases_.HandleTeleport(attachment);
  PropagatePose(attachment);
  attachment.planning.relocate_time = attachment.planning.review_time = attachment.report_time =
      kDistantPast;
}

void UplinkReceiver::HandleMessage(Attachment& attachment, const SpeakerVolume& message) {
  if (!attachment.preferences.ApplyChange(message))
    context_.status.dropped_client_packets.CountError(PacketError::kMalformed);
}

void UplinkReceiver::HandleMessage(Attachment& attachment, const BlockChange& message) {
  if (!attachment.preferences.ApplyChange(message))
    context_.status.dropped_client_packets.CountError(PacketError::kMalformed);
}

void UplinkReceiver::HandleMessage(Attachment& attachment, const PreferencesComplete& /*message*/) {
  attachment.has_preferences = true;
}

void UplinkReceiver::HandleMessage(Attachment& attachment, const ClientReport& message) {
  const SiteDelays& previous = attachment.report.site_delays;
  if (!previous.delays.empty() &&
      previous.DiffersFrom(message.site_delays, kRouteChangeThreshold)) {
    attachment.report_time = context_.now;
  }
  attachment.report = message;
}

void UplinkReceiver::HandleMessage(Attachment& attachment, const HandoverOffer& message) {
  const AttachmentPlan& plan = attachment.planning.plan;
  if (!plan.RequestsHandover() || message.redirect_count != plan.redirect_count) return;

  attachment.emission.successor = message.successor;
}

void UplinkReceiver::HandleMessage(Attachment& attachment, const FailoverGapReport& message) {
  const uint32_t token = attachment.emission.token;
  if (std::exchange(attachment.gap_report_token, token) != token)
    context_.status.failover_gaps.AddGap(message.duration);
}

void UplinkReceiver::HandleMessage(Attachment& attachment, const Release& message) {
  leases_.ApplyRelease(attachment, message);
}

}  // namespace localemix
