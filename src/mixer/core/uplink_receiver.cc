#include "mixer/core/uplink_receiver.h"

#include <algorithm>

#include "base/prefetch.h"
#include "mixer/core/downlink_sender.h"
#include "routing/interest_table.h"

namespace localemix {
namespace {

constexpr Duration kIdleTimeout = 3s;
// A packet's send time can be wrong by half its round trip, of which the speed limit's burst covers
// 1 s. A slower pose would count as recent, and bind the player's other attachments to it.
constexpr Duration kMaxPoseRoundTrip = 2s;
constexpr Duration kStateReportInterval = 5s;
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

// A frame that has overtaken a block counts as lost.
bool HasPublishableVoice(ClientLink& link, const Uplink& uplink) {
  return uplink.voice && uplink.block_message_count <= link.GetControlChannel().GetReceivedCount();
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
      publisher_(dependencies.publisher),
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
  publisher_.CheckUplink(attachment);  // A pause of this mixer may have delayed its timer.
  if (uplink.role == AttachmentRole::kClosing) {
    // The packet repeats the last frame, all of whose other copies may have been lost.
    if (HasPublishableVoice(link, uplink) && link.GetClock().IsSynchronized() &&
        uplink.state_count == attachment.uplink.state_count)
      publisher_.PublishVoice(arrival, attachment, attachment.GetPose(),
                              EstimateSendTime(arrival, link, uplink), *uplink.voice);
    return RemoveAttachment(attachment);
  }
  if (!attachment.uplink.packet_limiter.AdmitEvent(arrival)) {
    ++counters_.rate_limited_packets;
    return;
  }
  counters_.uplink_gaps += CountGaps(link.GetPacketDistance());
  const bool is_newest = link.ReceiveTiming(arrival, uplink);
  if (!link.GetClock().IsSynchronized()) return;
  attachment.uplink.CheckTransitTime(arrival, uplink.timing.stamp);
  if (attachment.admission.dismissal == DisconnectReason::kNone)
    attachment.expiry_time = clock_.now + kIdleTimeout;

  ReceiveMessages(attachment, uplink.control);
  if (!uplink.control.messages.empty()) UpdateListenerSettings(attachment);

  const TimePoint send_time = EstimateSendTime(arrival, link, uplink);
  attachment.uplink.delay.AddSample(arrival, arrival - send_time);
  if (is_newest) {
    if (source != link.GetAddress()) {
      link.VerifyAddress(clock_.now, source, uplink.path_response, view_.DrawSecret(random_),
                         sink_);
    }
    SetRole(attachment, uplink.role);
  }
  // Otherwise the pose belongs to a signed state other than the current one.
  if (uplink.state_count == attachment.uplink.state_count) {
    if (uplink.timing.stamp > attachment.uplink.pose_stamp &&
        arrival - uplink.timing.echoed_stamp - uplink.timing.hold_time <= kMaxPoseRoundTrip)
      UpdatePose(attachment, send_time, uplink);
    if (HasPublishableVoice(link, uplink))
      publisher_.PublishVoice(arrival, attachment, attachment.GetPose(), send_time, *uplink.voice);
  } else if (HasPublishableVoice(link, uplink) &&
             static_cast<uint8_t>(uplink.state_count + 1) == attachment.uplink.state_count) {
    // The teleport has overtaken this frame.
    if (const VerifiedPose* pose = attachment.uplink.pose_verifier.FindDeparturePose(arrival)) {
      const VerifiedPose frame_pose = AdvancePose(*pose, send_time, uplink.pose);
      publisher_.PublishVoice(arrival, attachment, frame_pose, send_time, *uplink.voice);
      publisher_.PublishDeparture(attachment,
                                  frame_pose);  // The first marker covers only earlier poses.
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

void UplinkReceiver::ApplyStateRecord(Attachment& attachment, const StateRecord& record) {
  if (!record.AppliesTo(attachment.identity, attachment.state.version)) return;
  const bool is_newer = record.state.version > attachment.state.version;
  PoseVerifier verifier = attachment.uplink.pose_verifier;
  if (is_newer)
    verifier.ResetToState(clock_.now, record.state,
                          clock_.GetUnixTime() - record.state.position_time);
  const bool is_moved = verifier.ApplyBound(clock_.now, record.bound) || is_newer;
  const bool is_teleport = is_moved && attachment.uplink.pose_stamp != kDistantPast;
  if (is_teleport) publisher_.PublishDeparture(attachment);
  attachment.uplink.pose_verifier = verifier;
  if (record.is_update &&
      (is_newer || (record.progress.is_complete && !verifier.GetProgress().is_complete)))
    attachment.link.QueueMessage(UpdateStatus{record.state.version, record.progress});
  if (record.progress.is_complete) attachment.uplink.pose_verifier.CompleteUpdate();
  if (is_newer) {
    attachment.state = record.state;
    attachment.uplink.is_state_unconfirmed = true;
    attachment.admission.checkpoint_time = kDistantPast;
    admission_.RenewCredentials(attachment);
    UpdateListenerSettings(attachment);
  }
  if (is_teleport) FinishTeleport(attachment);
}

void UplinkReceiver::ReportState(Attachment& attachment) {
  attachment.uplink.record_time = clock_.now + kStateReportInterval;
  requests_.AddRequest(StateReport{attachment.MakeStateRecord(clock_.GetUnixTime()),
                                   attachment.uplink.hello_arrival});
}

void UplinkReceiver::RemoveAttachment(Attachment& attachment) {
  if (attachment.uplink.pose_verifier.HasGamePose()) ReportState(attachment);
  // The player may log in again anywhere.
  if (attachment.emission.is_mixing) publisher_.PublishDeparture(attachment);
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
  PoseVerifier verifier = attachment.uplink.pose_verifier;
  const bool is_update = attachment.state.version > attachment.identity.issued_at;
  const bool is_awaiting_arrival = !verifier.HasGamePose() && is_update;
  auto result = verifier.UpdatePose(
      time, uplink.pose,
      attachment.uplink.is_state_unconfirmed ? PoseStatus::kAbsent : uplink.pose_status);
  if (result.is_clamped && is_awaiting_arrival) {
    // A client that has reconnected during a loading screen reports the origin of the teleport. The
    // player stays at the destination and keeps its allowance, so a legal pose is reached no later.
    verifier = attachment.uplink.pose_verifier;
    verifier.UpdatePose(time, uplink.pose, PoseStatus::kAbsent);
    result.is_discontinuous = false;
  }
  // The margins of stale positions and of subscriptions assume the speed limit.
  if (result.is_discontinuous) publisher_.PublishDeparture(attachment);
  attachment.uplink.pose_verifier = verifier;
  if (result.is_discontinuous) FinishTeleport(attachment);
  const bool has_arrived = is_awaiting_arrival && verifier.HasGamePose();
  if ((verifier.HasGamePose() || is_update) &&
      (result.is_discontinuous || has_arrived || clock_.now >= attachment.uplink.record_time))
    ReportState(attachment);
  if (result.is_clamped) {
    ++counters_.clamped_positions;
    if (attachment.emission.is_mixing && attachment.uplink.clamp_limiter.AdmitEvent(clock_.now)) {
      attachment.link.QueueMessage(ClampedPosition{attachment.GetPose().pose.position});
    }
  }
  attachment.uplink.pose_stamp = uplink.timing.stamp;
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

void UplinkReceiver::FinishTeleport(Attachment& attachment) {
  leases_.HandleTeleport(attachment);
  PropagatePose(attachment);
  attachment.planning.relocate_time = attachment.planning.review_time =
      attachment.planning.report_time = kDistantPast;
}

void UplinkReceiver::PropagatePose(Attachment& attachment) {
  if (attachment.role == AttachmentRole::kListener)
    engine_.SetListenerPose(attachment.index, attachment.GetPose());
  outages_.ReportLocation(attachment);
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

void UplinkReceiver::UpdateListenerSettings(Attachment& attachment) {
  std::vector<PlayerId> silenced = attachment.preferences.GetBlockedPlayers();
  std::ranges::copy(attachment.state.blocked, std::back_inserter(silenced));
  for (const auto& [speaker_id, volume] : attachment.preferences.GetVolumes()) {
    if (volume == 0) silenced.push_back(speaker_id);
  }
  attachment.silenced = MakeBlockList(std::move(silenced));
  if (attachment.role != AttachmentRole::kListener) return;
  ListenerSettings settings{attachment.identity.player_id, attachment.state.is_audited,
                            publisher_.EstimateLowestDelays(attachment),
                            attachment.link.GetClock().GetRoundTrip() / 2 +
                                FromCompactDelay(attachment.report.playout_buffer)};
  settings.allows_short_mixes = !attachment.report.has_congested_network;
  settings.has_congested_downlink =
      FromCompactDelay(attachment.report.playout_buffer) > kMaxUncongestedBuffer;
  for (const auto* list :
       {&std::as_const(attachment.state.blocked), &attachment.preferences.GetBlockedPlayers()}) {
    for (const PlayerId blocked : *list) settings.volumes.push_back({blocked, 0});
  }
  // Of two entries for one speaker, the engine applies the lower.
  std::ranges::copy(attachment.preferences.GetVolumes(), std::back_inserter(settings.volumes));
  engine_.SetListener(attachment.index, settings);
}

void UplinkReceiver::HandleMessage(Attachment& attachment, const SignedState& message) {
  ++attachment.uplink.state_count;
  const auto state = VerifyPlayerState(view_.token_keys, clock_.GetUnixTime(), message.bytes);
  if (!state || state->player_id != attachment.identity.player_id) {
    counters_.dropped_client_packets.CountError(PacketError::kForged);
    return admission_.DismissAttachment(attachment, {DisconnectReason::kInvalidUpdate});
  }
  if (state->version >= attachment.state.version) attachment.uplink.is_state_unconfirmed = false;
  if (state->version <= attachment.state.version) return;
  publisher_.PublishDeparture(attachment);
  attachment.SetState(clock_.now, clock_.GetUnixTime(), *state);
  FinishTeleport(attachment);
  ReportState(attachment);
}

void UplinkReceiver::HandleMessage(Attachment& attachment, const SpeakerVolume& message) {
  if (!attachment.preferences.ApplyChange(message))
    counters_.dropped_client_packets.CountError(PacketError::kMalformed);
}

void UplinkReceiver::HandleMessage(Attachment& attachment, const BlockChange& message) {
  if (!attachment.preferences.ApplyChange(message))
    counters_.dropped_client_packets.CountError(PacketError::kMalformed);
}

void UplinkReceiver::HandleMessage(Attachment& attachment, const BlockDifferenceUpdate& message) {
  std::vector<PlayerId>& players = attachment.uplink.block_difference;
  for (const PlayerId player_id : message.players) {
    const auto entry = std::ranges::lower_bound(players, player_id);
    if (entry != players.end() && *entry == player_id) {
      players.erase(entry);
    } else if (players.size() < BlockDifferenceUpdate::kMaxSetSize) {
      players.insert(entry, player_id);
    } else {
      return counters_.dropped_client_packets.CountError(PacketError::kMalformed);
    }
  }
}

void UplinkReceiver::HandleMessage(Attachment& attachment, const PreferencesComplete& /*message*/) {
  attachment.admission.has_preferences = true;
}

void UplinkReceiver::HandleMessage(Attachment& attachment, const ClientReport& message) {
  const SiteDelays& previous = attachment.report.site_delays;
  if (!previous.delays.empty() &&
      previous.DiffersFrom(message.site_delays, kRouteChangeThreshold)) {
    attachment.planning.report_time = clock_.now;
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
  if (std::exchange(attachment.uplink.gap_report_token, token) != token)
    counters_.failover_gaps.AddGap(message.duration);
}

void UplinkReceiver::HandleMessage(Attachment& attachment, const RouteReport& message) {
  attachment.link.AssumeRoute(message.round_trip);
}

void UplinkReceiver::HandleMessage(Attachment& attachment, const Release& message) {
  leases_.ApplyRelease(attachment, message);
}

}  // namespace localemix
