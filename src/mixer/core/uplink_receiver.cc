#include "mixer/core/uplink_receiver.h"

#include <algorithm>

#include "base/prefetch.h"
#include "mixer/core/downlink_sender.h"
#include "routing/interest_table.h"

namespace localemix {
namespace {

// A frame waits for a microphone block of up to 1 s, and the client adds a margin to that.
constexpr Duration kMaxVoiceAge = 1500ms;
constexpr Duration kIdleTimeout = 3s;
constexpr Duration kMaxUncongestedBuffer = 30ms;  // A longer playout buffer indicates queueing.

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

UplinkReceiver::UplinkReceiver(const Dependencies& dependencies, uint64_t seed)
    : clock_(dependencies.clock),
      view_(dependencies.view),
      attachments_(dependencies.attachments),
      requests_(dependencies.requests),
      engine_(dependencies.engine),
      frames_(dependencies.frames),
      leases_(dependencies.leases),
      admission_(dependencies.admission),
      confirmer_(dependencies.confirmer),
      outages_(dependencies.outages),
      sink_(dependencies.sink),
      counters_(dependencies.counters),
      random_(seed) {}

void UplinkReceiver::ReceiveUplink(Attachment& attachment, const ReceivedDatagram& datagram) {
  PacketErrorCounts& dropped_packets = counters_.dropped_client_packets;
  if (!attachment.link.GetChannel().DecryptInPlace(datagram.data))
    return dropped_packets.CountError(PacketError::kForged);
  Uplink uplink;
  if (const auto result = attachment.link.ReadUplink(datagram.data, uplink); !result)
    return dropped_packets.CountError(result.error());
  ApplyUplink(datagram.arrival, datagram.source, attachment, uplink);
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
    engine_.PrefetchListener(attachment->index);
    attachment->link.GetControlChannel().PrefetchBacklog();
  }
}

Attachment* UplinkReceiver::FindAttachment(ByteView datagram) const {
  const std::optional<PacketHeader> header = PeekPacketHeader(datagram);
  return header && header->type == PacketType::kUplink
             ? attachments_.FindAttachment(header->connection_id)
             : nullptr;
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
    return RemoveAttachment(attachment);
  }
  if (!attachment.packet_limiter.AdmitEvent(arrival)) {
    ++counters_.rate_limited_packets;
    return;
  }
  const bool is_newest = link.ReceiveTiming(arrival, uplink);
  if (!link.GetClock().IsSynchronized()) return;
  attachment.CheckTransitTime(arrival, uplink.timing.stamp);
  if (attachment.dismissal == DisconnectReason::kNone)
    attachment.expiry_time = clock_.now + kIdleTimeout;

  ReceiveMessages(attachment, uplink.control);
  if (!uplink.control.messages.empty()) UpdateListenerSettings(attachment);

  const TimePoint send_time = EstimateSendTime(arrival, link, uplink);
  attachment.uplink_delay.AddSample(arrival, arrival - send_time);
  if (is_newest) {
    if (source != link.GetAddress()) {
      link.VerifyAddress(clock_.now, source, uplink.path_response, view_.DrawSecret(random_),
                         sink_);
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
      std::max(clock_.now, DownlinkSender::GetKeepaliveTime(link, link.GetLastSendTime()));
  attachments_.ScheduleService(attachment,
                               uplink.control.messages.empty() && attachment.reply_time > clock_.now
                                   ? attachment.reply_time
                                   : kDistantPast);
}

void UplinkReceiver::ReceiveMessages(Attachment& attachment, const ControlSegment& control) {
  const bool is_valid = attachment.link.GetControlChannel().ReceiveSegment<ClientMessage>(
      clock_.now, control, [&](const auto& message) { this->HandleMessage(attachment, message); });
  if (!is_valid) counters_.dropped_client_packets.CountError(PacketError::kMalformed);
}

void UplinkReceiver::RemoveAttachment(Attachment& attachment) {
  // The player may log in again anywhere.
  if (attachment.emission.is_mixing) PublishDeparture(attachment);
  SetRole(attachment, AttachmentRole::kClosing);
  admission_.RemoveReservation(attachment);
  DetachAttachment(attachment);
  requests_.AddRequest(AttachmentRemoval{attachment.connection_id});
  attachments_.ExtractAttachment(attachment);
}

void UplinkReceiver::DetachAttachment(Attachment& attachment) {
  counters_.standby_count -= attachment.role == AttachmentRole::kStandby ? 1 : 0;
  confirmer_.RemoveSpeaker(attachment);
  frames_.ReplaceCells(attachment.subscription.selected_cells, {});
}

void UplinkReceiver::AttachAttachment(Attachment& attachment) {
  counters_.standby_count += attachment.role == AttachmentRole::kStandby ? 1 : 0;
  confirmer_.AddSpeaker(attachment);
  if (attachment.role != AttachmentRole::kIngress)
    frames_.ReplaceCells(attachment.subscription.selected_cells, attachment.subscription.cells);
  UpdateListenerSettings(attachment);
}

void UplinkReceiver::CheckUplink(Attachment& attachment) {
  const TimePoint start = std::max(attachment.GetPose().time, attachment.uplink_gap_end);
  if (clock_.now <= start + kUplinkTimeout || !attachment.CanSpeak() ||
      attachment.lease_holder != view_.self.id)
    return;
  // On a very long route, even the packets of a working uplink are that old.
  if (clock_.now < attachment.link.GetClock().GetNewestArrival() + kUplinkTimeout / 4) return;
  TimePoint end = clock_.now;
  // The next lease holder accounts for the time after the change.
  if (attachment.holder_change_stamp > attachment.pose_stamp)
    end = std::min(end, attachment.link.GetClock().ToLocalTime(attachment.holder_change_stamp));
  if (end <= start) return;
  attachment.uplink_gap_end = end;
  requests_.AddRequest(UplinkGap{attachment.GetPose(), {start - kFrameDuration, end}});
}

void UplinkReceiver::SetRole(Attachment& attachment, AttachmentRole role) {
  const AttachmentRole previous = std::exchange(attachment.role, role);
  if (role == previous) return;
  counters_.standby_count +=
      (role == AttachmentRole::kStandby) - (previous == AttachmentRole::kStandby);
  attachment.subscription.Restart();
  if (previous == AttachmentRole::kListener) {
    leases_.AbandonLease(attachment);
    engine_.RemoveListener(attachment.index);
  } else if (role == AttachmentRole::kListener) {
    UpdateListenerSettings(attachment);
    admission_.AdmitListener(attachment);
  }
  if (role != AttachmentRole::kClosing) PropagatePose(attachment);
}

void UplinkReceiver::UpdatePose(Attachment& attachment, TimePoint time, const Uplink& uplink) {
  if (!attachment.pose_verifier.UpdatePose(time, uplink.pose)) {
    ++counters_.clamped_positions;
    if (attachment.emission.is_mixing && attachment.clamp_limiter.AdmitEvent(clock_.now)) {
      attachment.link.QueueMessage(ClampedPosition{attachment.GetPose().pose.position});
    }
  }
  attachment.pose_stamp = uplink.timing.stamp;
  if (uplink.lease_holder != attachment.lease_holder) {
    if (uplink.lease_holder == view_.self.id)
      requests_.AddRequest(
          HolderChange{attachment.connection_id, attachment.lease_holder, uplink.timing.stamp});
    attachment.previous_holder = std::exchange(attachment.lease_holder, uplink.lease_holder);
    attachment.subscription.is_changed = true;
  }
  // The join has gone to another mixer, and this attachment is only its backup.
  if (attachment.role != AttachmentRole::kListener) admission_.RemoveReservation(attachment);
  PropagatePose(attachment);
}

void UplinkReceiver::PropagatePose(Attachment& attachment) {
  if (attachment.role == AttachmentRole::kListener)
    engine_.SetListenerPose(attachment.index, attachment.GetPose());
  SubscriptionState& state = attachment.subscription;
  const CellBox cells = MakeSubscriptionBox(attachment.GetPose(), view_.GetHearingRange());
  if (!std::exchange(state.is_changed, false) && cells == state.cells) return;
  state.cells = cells;
  // A standby's core buffers the frames that peers send once its lease holder has failed.
  frames_.ReplaceCells(state.selected_cells,
                       attachment.role != AttachmentRole::kIngress ? cells : CellBox{});
  requests_.AddRequest(PlayerUpdate{attachment.connection_id, attachment.GetPose(), attachment.role,
                                    attachment.lease_holder, state.number});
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
    ++counters_.rate_limited_packets;
    return;
  }
  if (attachment.best_delays_limiter.AdmitEvent(clock_.now) ||
      attachment.best_delays.delays.empty()) {
    attachment.best_delays =
        view_.ingress_selector.ComputeBestDelays(EstimateLowestDelays(attachment));
  }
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
    requests_.AddLoggedFrame({logged_frame,
                              clock.ToLocalInterval({remote_capture_time, remote_capture_time}),
                              owns_previous_spurt ? voice.pause_length : uint8_t{UINT8_MAX}});
  }
  if (voice.payload.empty()) return;
  frame.payload = voice.payload;
  frame.blocked = attachment.preferences.MergeBlocks(attachment.state.blocked);
  if (frame.blocked) frame.block_list_digest = frame.blocked->digest;
  if (pose.time == attachment.GetPose().time)  // Otherwise a teleport has overtaken the frame.
    frame.confirmed_sites = confirmer_.AddFrame(arrival, attachment, voice.destinations);
  frames_.PublishFrame(arrival, frame, voice.destinations);
}

// Distant mixers would otherwise trust the speed limit for the frames that they still hold.
void UplinkReceiver::PublishDeparture(Attachment& attachment) {
  confirmer_.RemoveSpeaker(attachment);
  attachment.confirmation = {};
  PublishDeparture(attachment, attachment.GetPose());
}

void UplinkReceiver::PublishDeparture(const Attachment& attachment,
                                      const VerifiedPose& pose) const {
  VoiceFrame marker = attachment.MakeEmptyFrame(view_.self.site);
  marker.pose = pose;
  marker.capture_time = pose.time;
  frames_.PublishFrame(clock_.now, marker, kAllSites);
}

void UplinkReceiver::PublishEviction(const Attachment& attachment) const {
  VerifiedPose pose = attachment.GetPose();
  pose.time = clock_.now;
  PublishDeparture(attachment, pose);
}

SiteDelays UplinkReceiver::EstimateLowestDelays(const Attachment& attachment) const {
  return view_.ingress_selector.CompleteDelays(view_.delay_surplus.SubtractFrom(
      clock_.now, attachment.hello_arrival, attachment.report.lowest_delays));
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
  engine_.SetListener(attachment.index, settings);
}

void UplinkReceiver::HandleMessage(Attachment& attachment, const SignedState& message) {
  ++attachment.state_count;
  const auto state = VerifyPlayerState(view_.token_keys, clock_.GetUnixTime(), message.bytes);
  if (!state || state->player_id != attachment.identity.player_id) {
    return counters_.dropped_client_packets.CountError(PacketError::kForged);
  }
  if (state->version <= attachment.state.version) return;
  PublishDeparture(attachment);
  attachment.SetState(clock_.now, clock_.GetUnixTime(), *state);
  leases_.HandleTeleport(attachment);
  PropagatePose(attachment);
  attachment.planning.relocate_time = attachment.planning.review_time = attachment.report_time =
      kDistantPast;
}

void UplinkReceiver::HandleMessage(Attachment& attachment, const SpeakerVolume& message) {
  if (!attachment.preferences.ApplyChange(message))
    counters_.dropped_client_packets.CountError(PacketError::kMalformed);
}

void UplinkReceiver::HandleMessage(Attachment& attachment, const BlockChange& message) {
  if (!attachment.preferences.ApplyChange(message))
    counters_.dropped_client_packets.CountError(PacketError::kMalformed);
}

void UplinkReceiver::HandleMessage(Attachment& attachment, const PreferencesComplete& /*message*/) {
  attachment.has_preferences = true;
}

void UplinkReceiver::HandleMessage(Attachment& attachment, const ClientReport& message) {
  const SiteDelays& previous = attachment.report.site_delays;
  if (!previous.delays.empty() &&
      previous.DiffersFrom(message.site_delays, kRouteChangeThreshold)) {
    attachment.report_time = clock_.now;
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
    counters_.failover_gaps.AddGap(message.duration);
}

void UplinkReceiver::HandleMessage(Attachment& attachment, const Release& message) {
  leases_.ApplyRelease(attachment, message);
}

}  // namespace localemix
