#include "mixer/core/uplink_receiver.h"

#include <algorithm>

#include "mixer/core/attachment_prefetch.h"
#include "mixer/core/downlink_sender.h"

namespace localemix {
namespace {

constexpr Duration kMaxPromotionWait = 100ms;  // In the socket.
constexpr Duration kAttachmentTimeout = 3s;
constexpr Duration kMaxUncongestedBuffer = 30ms;  // A longer playout buffer indicates queueing.

// A frame that has overtaken a block counts as lost.
bool HasPublishableVoice(ClientLink& link, const Uplink& uplink) {
  return uplink.voice && uplink.block_message_count <= link.GetControlChannel().GetReceivedCount();
}

}  // namespace

UplinkReceiver::UplinkReceiver(const UplinkDependencies& dependencies, uint64_t seed)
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
      channels_(dependencies.channels),
      sink_(dependencies.sink),
      counters_(dependencies.counters),
      random_(seed),
      propagator_(dependencies),
      poses_(dependencies, propagator_) {}

void UplinkReceiver::ReceiveUplink(Attachment& attachment, const ReceivedDatagram& datagram) {
  PacketErrorCounts& dropped_packets = counters_.dropped_client_packets;
  if (!attachment.link.GetChannel().DecryptInPlace(datagram.data))
    return dropped_packets.CountError(PacketError::kForged);
  Uplink uplink;
  if (const auto result = attachment.link.ReadUplink(datagram.data, uplink); !result)
    return dropped_packets.CountError(result.error());
  ApplyUplink(datagram.arrival, datagram.source, attachment, uplink);
}

void UplinkReceiver::PrefetchState(std::span<const ReceivedDatagram> datagrams,
                                   size_t index) const {
  // By how many datagrams each step precedes the receiving.
  constexpr std::array<size_t, 4> kDistances{6, 4, 2, 1};
  for (int step = 0; step < std::ssize(kDistances); ++step) {
    const size_t last = index + kDistances[step];
    for (size_t next = index == 0 ? 0 : last; next <= last && next < datagrams.size(); ++next)
      PrefetchStep(step, datagrams[next].data);
  }
}

void UplinkReceiver::PrefetchStep(int step, ByteView datagram) const {
  constexpr size_t kMaxPoseDatagramSize = 128;
  if (step == 0) return PrefetchBytes(datagram.data(), datagram.size());
  if (step == 1) {
    if (const auto connection_id = PeekUplinkConnection(datagram))
      attachments_.PrefetchLookup(*connection_id);
    return;
  }
  const Attachment* attachment = FindAttachment(datagram);
  if (attachment == nullptr) return;
  if (step == 2) {
    PrefetchForPose(*attachment);
    if (datagram.size() > kMaxPoseDatagramSize) PrefetchForVoice(*attachment);
    return;
  }
  attachments_.PrefetchTimer(attachment->index);
  if (attachment->role == AttachmentRole::kListener) engine_.PrefetchListener(attachment->index);
  attachment->link.GetControlChannel().PrefetchBacklog();
}

Attachment* UplinkReceiver::FindAttachment(ByteView datagram) const {
  const std::optional<ConnectionId> connection_id = PeekUplinkConnection(datagram);
  return connection_id ? attachments_.FindAttachment(*connection_id) : nullptr;
}

void UplinkReceiver::ApplyUplink(TimePoint arrival, const Address& source, Attachment& attachment,
                                 const Uplink& uplink) {
  ClientLink& link = attachment.link;
  publisher_.CheckUplink(attachment);  // A pause of this mixer may have delayed its timer.
  if (uplink.role == AttachmentRole::kClosing) {
    // The packet repeats the last frame, all of whose other copies may have been lost.
    if (HasPublishableVoice(link, uplink) && link.GetClock().IsSynchronized()) {
      attachment.uplink.delay.ApplySamples();
      poses_.PublishVoice(arrival, attachment, uplink);
    }
    return RemoveAttachment(attachment);
  }
  if (!attachment.uplink.packet_limiter.AdmitEvent(arrival)) {
    ++counters_.rate_limited_packets;
    return;
  }
  if (view_.advertised_level == OverloadLevel::kBacklogged) link.ReportSharedQueue();
  counters_.uplink_gaps += CountGaps(link.GetPacketDistance());
  const bool is_newest = link.ReceiveTiming(arrival, uplink);
  if (!link.GetClock().IsSynchronized()) return;
  attachment.uplink.CheckTransitTime(arrival, uplink.timing.stamp);
  if (attachment.admission.dismissal == DisconnectReason::kNone)
    attachment.expiry_time = clock_.now + kAttachmentTimeout;

  ReceiveMessages(attachment, uplink.control);
  if (!uplink.control.messages.empty()) UpdateListenerSettings(attachment);

  attachment.uplink.delay.AddSample(arrival, arrival - EstimateSendTime(arrival, link, uplink));
  if (uplink.voice || attachment.confirmation.sites != 0) attachment.uplink.delay.ApplySamples();
  const bool is_promotion = is_newest && uplink.role == AttachmentRole::kListener &&
                            attachment.role != AttachmentRole::kListener;
  if (is_newest) {
    if (source != link.GetAddress()) {
      link.VerifyAddress(clock_.now, source, uplink.path_response, view_.DrawSecret(random_),
                         sink_);
    }
    // After a stall of all mixers, the client has probably withdrawn it. Otherwise it repeats it.
    const bool is_stale = is_promotion && !uplink.grant &&
                          view_.state.overload_level < OverloadLevel::kBacklogged &&
                          clock_.ReadSendTime() - arrival > kMaxPromotionWait;
    if (!is_stale) SetRole(attachment, uplink.role);
  }
  if (poses_.ReceivePose(arrival, attachment, uplink)) {
    UpdateLeaseHolder(attachment, uplink);
    propagator_.PropagatePose(attachment);
  }
  if (HasPublishableVoice(link, uplink)) poses_.PublishVoice(arrival, attachment, uplink);
  if (uplink.grant) leases_.ApplyGrant(attachment, *uplink.grant);

  // A failover's grant waits for the answer to its promotion.
  attachment.reply_time =
      is_promotion
          ? clock_.now
          : std::max(clock_.now, DownlinkSender::GetKeepaliveTime(link, link.GetLastSendTime()));
  if (is_promotion || !uplink.control.messages.empty()) attachments_.RequestService(attachment);
  attachments_.SetServiceTime(attachment, attachment.reply_time > clock_.now
                                              ? std::min(DownlinkSender::GetSendTime(attachment),
                                                         LeaseManager::GetStopTime(attachment))
                                              : kDistantPast);
}

void UplinkReceiver::ReceiveMessages(Attachment& attachment, const ControlSegment& control) {
  const bool is_valid = attachment.link.GetControlChannel().ReceiveSegment<ClientMessage>(
      clock_.now, control, [&](const auto& message) { this->HandleMessage(attachment, message); });
  if (!is_valid) counters_.dropped_client_packets.CountError(PacketError::kMalformed);
}

void UplinkReceiver::ApplyStateRecord(Attachment& attachment, const StateRecord& record) {
  if (poses_.ApplyStateRecord(attachment, record)) UpdateListenerSettings(attachment);
}

void UplinkReceiver::RemoveAttachment(Attachment& attachment) {
  if (attachment.uplink.pose_verifier.HasGamePose()) propagator_.ReportState(attachment);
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
  channels_.DetachAttachment(attachment);
  frames_.ReplaceCells(attachment.subscription.selected_cells, {});
}

void UplinkReceiver::AttachAttachment(Attachment& attachment) {
  counters_.standby_count += attachment.role == AttachmentRole::kStandby ? 1 : 0;
  confirmer_.AddSpeaker(attachment);
  frames_.SelectCells(attachment);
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
  if (role != AttachmentRole::kClosing) propagator_.PropagatePose(attachment);
}

void UplinkReceiver::UpdateLeaseHolder(Attachment& attachment, const Uplink& uplink) {
  if (uplink.lease_holder != attachment.lease_holder) {
    if (uplink.lease_holder == view_.self.id)
      requests_.AddRequest(
          HolderChange{attachment.connection_id, attachment.lease_holder, uplink.timing.stamp});
    attachment.previous_holder = std::exchange(attachment.lease_holder, uplink.lease_holder);
    attachment.subscription.is_changed = true;
  }
  // The join has gone to another mixer, and this attachment is only its backup.
  if (attachment.role != AttachmentRole::kListener) admission_.RemoveReservation(attachment);
}

void UplinkReceiver::UpdateListenerSettings(Attachment& attachment) {
  std::vector<PlayerId> silenced = attachment.preferences.GetBlockedPlayers();
  std::ranges::copy(attachment.state.blocked, std::back_inserter(silenced));
  for (const SpeakerVolume& entry : attachment.preferences.GetVolumes()) {
    if (entry.volume == 0) silenced.push_back(entry.speaker_id);
  }
  attachment.subscription.has_new_lists = true;
  attachment.silenced = MakeBlockList(std::move(silenced));
  if (attachment.role != AttachmentRole::kListener) return;
  ListenerSettings settings{attachment.identity.player_id, attachment.state.is_audited,
                            publisher_.EstimateLowestDelays(attachment),
                            attachment.link.GetClock().GetRoundTrip() / 2 +
                                FromCompactDelay(attachment.report.playout_buffer)};
  settings.hear_mask = attachment.state.voice.hear_mask;
  settings.stall_depth = FromCompactDelay(attachment.report.stall_depth);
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
    PlanState& planning = attachment.planning;
    planning.report_time = planning.review_time = planning.update_time = clock_.now;
  }
  attachment.report = message;
}

void UplinkReceiver::HandleMessage(Attachment& attachment, const HandoverOffer& message) {
  const AttachmentPlan& plan = attachment.planning.plan;
  if (!plan.RequestsHandover() || message.redirect_count != plan.redirect_count) return;

  attachment.emission.successor = message.successor;
}

void UplinkReceiver::HandleMessage(Attachment& attachment, const QualityReport& message) {
  if (!attachment.uplink.quality_limiter.AdmitEvent(clock_.now)) return;
  requests_.AddRequest(
      PlayerQualityReport{attachment.identity.player_id, attachment.report.cohort, message});
}

void UplinkReceiver::HandleMessage(Attachment& attachment, const RouteReport& message) {
  attachment.link.AssumeRoute(message.round_trip);
}

void UplinkReceiver::HandleMessage(Attachment& attachment, const Release& message) {
  leases_.ApplyRelease(attachment, message);
}

}  // namespace localemix
