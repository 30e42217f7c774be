#include "client/client.h"

#include <algorithm>

#include "base/prefetch.h"
#include "client/channels/channel_client.h"
#include "client/handshake_handler.h"
#include "client/outages/outage_recorder.h"
#include "client/player/player_updater.h"
#include "client/quality/quality_meter.h"
#include "protocol/version_mismatch.h"

namespace localemix {
namespace {

constexpr Duration kReportCheckInterval = 250ms;
// From the end of a moderator's mute until the plan that tells of it: the longest permitted gap.
constexpr Duration kMaxUnmuteDelay = 2s;
constexpr Duration kDiscardReportDelay = 3 * kFrameDuration;  // Joins consecutive frames.

}  // namespace

class Client::Impl {
 public:
  Impl(TimePoint now, const ClientConfig& config, DatagramSink& sink, ClientObserver& observer)
      : observer_(now, Random(config.seed + 1).DrawFraction(), observer),
        session_{sink,
                 *config.cipher,
                 config.token,
                 config.started_at,
                 Random(config.seed),
                 now,
                 PacketScheduler(sink, config.limits, Random(~config.seed).DrawFraction())},
        prober_(now, session_),
        links_(session_, prober_),
        coordinator_(now, session_, links_, prober_),
        receiver_(observer_),
        reporter_(config.preferred_site),
        now_(now),
        status_(now, observer_),
        outages_(session_, config.outage_store) {
    receiver_.StartJoin(now);
  }

  PlayerUpdater& GetUpdater() { return updater_; }

  void RecordDiscardedFrame(TimePoint earliest_time, TimePoint end) {
    if (!is_muted_by_moderator_ && earliest_time >= unmute_time_) return;
    muted_voice_ = {muted_voice_ ? muted_voice_->start : earliest_time, end};
    muted_voice_report_time_ = now_ + kDiscardReportDelay;
  }

  TimePoint GetAudienceChangeTime() const {
    return std::max(updater_.GetAudienceChangeTime(),
                    is_muted_by_moderator_ || session_.player.IsInaudible() ? now_ : unmute_time_);
  }

  TimePoint GetChannelAudienceChangeTime() const {
    const bool is_muted = is_muted_by_moderator_ || session_.player.GetState().is_muted;
    return std::max(updater_.GetWideningTime(), is_muted ? now_ : unmute_time_);
  }

  Result<> ChangePreferences(const SpeakerVolume& change) {
    if (session_.preferences.IsApplied(change)) return {};
    has_new_speaker_ |= session_.preferences.GetVolume(change.speaker_id).volume == 0;
    return session_.preferences.ApplyChange(change).map([&] { links_.BroadcastVolume(change); });
  }
  Result<> ChangePreferences(const BlockChange& change) {
    if (session_.preferences.IsApplied(change)) return {};
    has_new_speaker_ |= !change.is_blocked;
    return session_.preferences.ApplyChange(change).map([&] { BroadcastMessage(change); });
  }
  void SetBlockedPlayerAudible(PlayerId player_id, bool is_audible) {
    if (session_.preferences.IsApplied(BlockChange{player_id, true}))
      BroadcastMessage(BlockChange{player_id, true, is_audible});
  }
  const Preferences& GetPreferences() const { return session_.preferences; }

  ChannelClient& GetChannels() {
    if (!channels_) channels_ = std::make_unique<ChannelClient>(session_, observer_);
    return *channels_;
  }

  void SetVoiceTargets(bool is_proximity, std::span<const ChannelId> channel_ids) {
    if (channels_ || !is_proximity || !channel_ids.empty())
      GetChannels().SetTargets(is_proximity, channel_ids);
  }

  int SendVoiceFrame(TimePoint now, TimePoint capture_time, uint32_t sequence, ByteView payload,
                     float range) {
    LOCALEMIX_CHECK(payload.size() <= kMaxVoicePayloadSize && range >= kMinVoiceRange);
    const bool is_proximity =
        !session_.player.IsAwaitingTeleport() && (!channels_ || channels_->IsProximityTarget());
    const std::optional<ChannelAddress> address =
        channels_ ? channels_->AddressFrame(capture_time, sequence, is_proximity) : std::nullopt;
    if (!is_proximity && !address) return 0;
    const uint8_t spurt_index =
        is_proximity ? updater_.GetSpurts().AddFrame(sequence, range) : address->spurt_index;
    if (is_proximity && !is_muted_by_moderator_)
      outages_.RecordFrame(now, capture_time, spurt_index == 0, range);
    const VoiceTargets targets = coordinator_.SelectVoiceTargets(now, spurt_index);
    const SiteMask previous_sites = std::exchange(shortcut_sites_, 0);
    int copy_count = 0;
    for (const VoiceTarget& target : targets) {
      if (!target.link->AdmitVoice(now, target.packet_class)) continue;
      ++copy_count;
      const bool is_shortcut = target.destinations != kAllSites;
      if (is_shortcut && target.link->GetOverdueTime(now) < 0us)
        shortcut_sites_ |= target.destinations;
      target.link->QueueVoice(now, {sequence,
                                    spurt_index,
                                    now - capture_time,
                                    target.destinations,
                                    payload,
                                    updater_.GetSpurts().GetPauseLength(),
                                    {},
                                    range,
                                    address,
                                    is_shortcut || spurt_index == 0 ? 0 : previous_sites});
      SendUplink(now, *target.link, target.packet_class);
    }
    return copy_count;
  }

  void SetResolvedAddresses(TimePoint now, std::span<const Address> addresses) {
    prober_.SetResolvedAddresses(now, addresses);
  }

  void ShortenProbeIntervals() { prober_.ShortenProbeIntervals(); }

  void ReceiveDatagram(TimePoint arrival, const Address& source, ByteView datagram) {
    if (status_.GetState() == ConnectionState::kDisconnected) return;
    now_ = std::max(now_, arrival);
    const std::optional<PacketHeader> header = PeekPacketHeader(datagram);
    if (header && header->type == PacketType::kHelloReply) {
      handshakes_.ReceiveHelloReply(now_, arrival, source, header->connection_id, datagram);
    } else if (header && header->type == PacketType::kDownlink) {
      if (MixerLink* link = links_.FindLink(header->connection_id))
        ReceiveDownlink(arrival, *link, datagram);
    } else if (header && header->type == PacketType::kChannelFrame) {
      if (MixerLink* link = links_.FindLink(header->connection_id))
        GetChannels().ReceiveDatagram(arrival, *link, datagram,
                                      coordinator_.GetOldestPlayableToken(),
                                      receiver_.GetScheduler().GetBufferDepth());
    } else if (IsOtherVersionReply(datagram, prober_.GetConnectionId())) {
      status_.RecordOtherVersion();
    } else if (!header || header->type != PacketType::kManifest) {
      session_.dropped_packets.CountError(PacketError::kMalformed);
    }
    if (handshakes_.IsEvicted()) Disconnect(now_, DisconnectReason::kEvicted);
  }

  TimePoint Poll(TimePoint now) {
    if (status_.GetState() == ConnectionState::kDisconnected) return kDistantFuture;
    now_ = now;
    if (std::exchange(has_new_speaker_, false)) new_speaker_time_ = now;
    const RefusalArbiter& arbiter = handshakes_.GetArbiter();
    if (const auto reason = arbiter.GetFinalReason(now); reason != DisconnectReason::kNone) {
      Disconnect(now, reason);
      return kDistantFuture;
    }
    if (arbiter.GetDeadline() == kDistantFuture) return PollLinks(now);
    prober_.ContinueSearch(now);
    const TimePoint next = arbiter.HasPendingSanction() ? kDistantFuture : PollLinks(now);
    return std::min({next, prober_.Poll(now), arbiter.GetDeadline()});
  }

  TimePoint PollLinks(TimePoint now) {
    if (handshakes_.IsBackingOff(now)) return handshakes_.RetryJoin(now);
    const NodeId holder_id = coordinator_.GetHolderId();
    const uint32_t failover_count = coordinator_.GetFailoverCount();
    TimePoint next = coordinator_.Poll(now);
    if (coordinator_.GetFailoverCount() != failover_count) observer_.OnFailover(holder_id);
    receiver_.GetReorderBuffer().SkipToToken(now, coordinator_.GetOldestPlayableToken());
    next = std::min({next, receiver_.Poll(now), prober_.Poll(now)});
    if (now >= report_check_time_ ||
        (session_.scheduler.HasStandingQueue(now) && !reporter_.GetReport().has_congested_network))
      UpdateReport();
    if (channels_) next = std::min(next, channels_->Poll(now, coordinator_.FindHolder()));
    ReportMutedVoice();
    links_.QueuePendingVolumes(now);
    links_.ForEachLink([&](MixerLink& link) { next = std::min(next, SendDuePackets(now, link)); });
    status_.ReportSilence(now, session_.is_joining);
    next = std::min(next, handshakes_.ReportSlowReferrals(now));
    RecordOutage(now);
    return std::max(next, now + 1us);
  }

  void Disconnect(TimePoint now, DisconnectReason reason) {
    if (status_.GetState() == ConnectionState::kDisconnected) return;
    if (channels_) channels_->Disconnect(now, coordinator_.FindHolder());
    if (reason == DisconnectReason::kClosed) FlushMessages(now);
    links_.CloseAllLinks(now);
    receiver_.FlushNotices(now);
    RecordOutage(now);
    outages_.StoreUnreportedEntries(now);
    status_.SetState(ConnectionState::kDisconnected, reason);
  }

  ClientStatus GetStatus() const {
    ClientStatus status{.state = status_.GetState(),
                        .is_on_owner = coordinator_.IsOnOwner(),
                        .playout_delay = receiver_.GetScheduler().GetTargetDelay(),
                        .handovers = coordinator_.GetHandoverCount(),
                        .failovers = coordinator_.GetFailoverCount(),
                        .link_count = static_cast<uint32_t>(links_.GetLinkCount()),
                        .dropped_packets = session_.dropped_packets,
                        .is_muted = is_muted_};
    if (const MixerLink* holder = coordinator_.FindHolder()) {
      status.mixer_id = holder->GetMixer().id;
      status.site = holder->GetMixer().site;
      status.round_trip = holder->GetClock().GetRoundTrip();
    }
    return status;
  }

  void PrefetchState() const {
    PrefetchRange(this, &session_.scheduler);
    session_.scheduler.PrefetchState();
    PrefetchRange(&session_.scheduler + 1, this + 1);
    links_.ForEachLink([](const MixerLink& link) { link.PrefetchHeader(); });
    if (const MixerLink* holder = coordinator_.FindHolder()) holder->PrefetchState();
  }

 private:
  // The budget may still hold back the reports of an outage.
  void FlushMessages(TimePoint now) {
    constexpr int kMaxPacketCount = 32;
    MixerLink* holder = coordinator_.FindHolder();
    if (holder == nullptr) return;
    for (int count = 0;
         count < kMaxPacketCount && holder->GetControlChannel().GetSendTime() == kDistantPast;
         ++count)
      SendUplink(now, *holder, PacketClass::kEssential);
  }

  // The holder passes on only the part that follows the end of the mute.
  void ReportMutedVoice() {
    if (!muted_voice_ || now_ < muted_voice_report_time_ || is_muted_by_moderator_ ||
        coordinator_.FindHolder() == nullptr)
      return;
    updater_.ReportDiscardedVoice(std::max({muted_voice_->start, unmute_time_ - kMaxUnmuteDelay,
                                            updater_.GetAudienceChangeTime()}),
                                  muted_voice_->end);
    muted_voice_.reset();
  }

  void RecordOutage(TimePoint now) {
    outages_.RecordPose(now, status_.GetState() == ConnectionState::kReconnecting);
  }

  void BroadcastMessage(const ClientMessage& message) {
    links_.ForEachLink([&](MixerLink& link) { link.QueueMessage(message); });
  }

  void SendUplink(TimePoint now, MixerLink& link, PacketClass packet_class) {
    if (&link != coordinator_.FindHolder()) {
      link.PrefetchState();
    } else {
      if (const auto report = observer_.TakeDueReport(now, link.GetClock().GetRoundTrip()))
        link.QueueMessage(*report);
    }
    link.UpdateIntervals(now);
    link.SendPacket(
        now, packet_class,
        coordinator_.MakeUplink(now, link, std::max(receiver_.GetWatermark(), new_speaker_time_)));
  }

  // Returns when the next one is due.
  TimePoint SendDuePackets(TimePoint now, MixerLink& link) {
    DuePacket packet = link.GetNextPacket(now);
    for (; packet.time <= now; packet = link.GetNextPacket(now))
      SendUplink(now, link, packet.packet_class);
    return packet.time;
  }

  void UpdateReport() {
    report_check_time_ = now_ + kReportCheckInterval;
    links_.ForEachLink([&](const MixerLink& link) {
      if (!link.IsAttached()) return;
      prober_.CompareRoundTrip(now_, link.GetMixer().site,
                               link.GetClock().GetRoundTrip() + link.GetClock().GetJitter());
    });
    const MixerLink* holder = coordinator_.FindHolder();
    const Duration jitter = holder != nullptr ? holder->GetClock().GetJitter() : 0us;
    if (reporter_.UpdateReport(now_, prober_.GetSiteDelays(jitter), prober_.GetSilentSites(),
                               receiver_.GetScheduler().GetBufferDepth(),
                               receiver_.GetOverBudgetCount(),
                               !session_.scheduler.HasFullBudget(now_), jitter,
                               receiver_.GetScheduler().GetStallDepth())) {
      BroadcastMessage(reporter_.GetReport());
    }
  }

  void ReceiveDownlink(TimePoint arrival, MixerLink& link, ByteView datagram) {
    DatagramBuffer buffer;
    Downlink downlink;
    if (!link.ReceiveDownlink(arrival, datagram, buffer, downlink)) return;
    if (downlink.emission &&
        coordinator_.ReceiveEmission(arrival, link, downlink.emission->fencing_token)) {
      ReportFailoverGap(arrival, link);
      RecordOutage(now_);
      if (&link == coordinator_.FindHolder())
        outages_.ObserveEmission(now_, link, downlink.emission->fencing_token,
                                 coordinator_.GetHandoverCount());
      if ((channels_ || !session_.player.GetState().channels.empty()) &&
          &link == coordinator_.FindHolder())
        GetChannels().ObserveEmission(now_, link, downlink.emission->fencing_token,
                                      coordinator_.GetFailoverCount());
      session_.is_joining = false;
      handshakes_.RecordEmission();
      status_.RecordEmission(now_);
      receiver_.ReceiveEmission(now_, arrival, link.GetMixer().id, link.GetClock(), downlink);
    }
    if (!downlink.emission || !downlink.emission->mix) coordinator_.ReceiveKeepalive(arrival, link);
    const bool is_valid = link.GetControlChannel().ReceiveSegment<MixerMessage>(
        now_, downlink.control, [&](const auto& message) { this->HandleMessage(link, message); });
    if (!is_valid) session_.dropped_packets.CountError(PacketError::kMalformed);
    if (const auto dismissal = std::exchange(dismissal_, std::nullopt))
      handshakes_.ReceiveDismissal(now_, link, *dismissal);
  }

  // Call for each emission.
  void ReportFailoverGap(TimePoint arrival, MixerLink& link) {
    const Duration gap = arrival - std::exchange(emission_arrival_, arrival);
    if (&link != coordinator_.FindHolder()) return;
    const uint64_t count = coordinator_.GetFailoverCount();
    if (std::exchange(reported_failover_count_, count) != count && !session_.is_joining)
      observer_.SetFailoverGap(gap);
  }

  void HandleMessage(MixerLink& /*link*/, const Directory& directory) {
    prober_.SetDirectory(now_, directory);
  }
  void HandleMessage(MixerLink& /*link*/, const ReserveMixers& mixers) {
    prober_.AddReserves(mixers);
  }
  void HandleMessage(MixerLink& link, const AttachmentPlan& plan) {
    coordinator_.ReceivePlan(now_, link, plan);
    if (plan.fencing_token < plan_token_) return;  // A former holder's map may be old.
    plan_token_ = plan.fencing_token;
    if (std::exchange(is_muted_by_moderator_, plan.is_muted_by_moderator)) unmute_time_ = now_;
    if (std::exchange(is_muted_, plan.is_muted) != plan.is_muted) observer_.OnMuteChange(is_muted_);
  }
  void HandleMessage(MixerLink& link, const Release& release) {
    receiver_.GetReorderBuffer().EndToken(release.fencing_token, release.next_mix_sequence);
    coordinator_.ReceiveRelease(now_, link, release);
  }
  void HandleMessage(MixerLink& /*link*/, const CrowdUpdate& update) {
    receiver_.ReceiveCrowdUpdate(now_, update);
  }
  void HandleMessage(MixerLink& /*link*/, const PlayerMessage auto& message) {
    updater_.HandleMessage(now_, message);
  }
  void HandleMessage(MixerLink& /*link*/, const RenewedTicket& ticket) {
    if (ticket.bytes.size() <= kMaxTicketSize) session_.token.ticket = ticket.bytes;
  }
  void HandleMessage(MixerLink& /*link*/, const EvictionRequest& request) {
    session_.eviction_probes.AddMixer(now_, request.address);
  }
  void HandleMessage(MixerLink& link, const Revocation& revocation) {
    if (!link.GetClock().IsSynchronized()) return;
    receiver_.ApplyRevocation(link.GetClock().ToLocalInterval(revocation.captures));
  }
  void HandleMessage(MixerLink& link, const ChannelEvidence& evidence) {
    GetChannels().ReceiveEvidence(now_, link, evidence);
  }
  // Closing the link here would destroy the channel that is being read.
  void HandleMessage(MixerLink& /*link*/, const Dismissal& dismissal) { dismissal_ = dismissal; }

  QualityMeter observer_;
  ClientSession session_;
  SiteProber prober_;
  LinkPool links_;
  LeaseCoordinator coordinator_;
  MixReceiver receiver_;
  ClientReporter reporter_;
  TimePoint now_;
  ConnectionStatus status_;
  HandshakeHandler handshakes_{session_,  prober_,   links_, coordinator_,
                               receiver_, reporter_, status_};
  std::optional<Dismissal> dismissal_;
  OutageRecorder outages_;
  PlayerUpdater updater_{session_, links_, coordinator_, outages_, observer_};
  std::unique_ptr<ChannelClient> channels_;
  // When the player last lifted a block or a mute. The next holder must not play earlier speech.
  TimePoint new_speaker_time_ = kDistantPast;
  bool has_new_speaker_ = false;  // Since the last Poll.
  bool is_muted_ = false;
  SiteMask shortcut_sites_ = 0;  // For the next UplinkVoice.
  bool is_muted_by_moderator_ = false;
  TimePoint unmute_time_ = kDistantPast;  // The end of the last such mute.
  uint32_t plan_token_ = 0;               // The fencing token of the plan that `is_muted_` is from.
  std::optional<TimeInterval> muted_voice_;  // Discarded for a moderator's mute, and not reported.
  TimePoint muted_voice_report_time_{};
  TimePoint emission_arrival_{};
  uint64_t reported_failover_count_ = 0;
  TimePoint report_check_time_ = kDistantPast;
};

Client::Client(TimePoint now, const ClientConfig& config, DatagramSink& sink,
               ClientObserver& observer)
    : impl_(std::make_unique<Impl>(now, config, sink, observer)) {}
Client::~Client() = default;

Result<> Client::SetPose(TimePoint now, const Pose& pose, std::optional<uint32_t> teleport_id,
                         TimePoint unsent_voice_time) {
  return impl_->GetUpdater().SetPose(now, pose, teleport_id, unsent_voice_time);
}
Result<> Client::ApplySignedState(TimePoint now, ByteView signed_state,
                                  TimePoint unsent_voice_time) {
  return impl_->GetUpdater().ApplySignedState(now, signed_state, unsent_voice_time);
}
void Client::ReportDiscardedVoice(TimePoint start, TimePoint end) {
  impl_->GetUpdater().ReportDiscardedVoice(start, end);
}
void Client::RecordDiscardedFrame(TimePoint earliest_time, TimePoint end) {
  impl_->RecordDiscardedFrame(earliest_time, end);
}
void Client::SetUnsentVoiceRange(float range) { impl_->GetUpdater().SetUnsentVoiceRange(range); }
TimePoint Client::GetAudienceChangeTime() const { return impl_->GetAudienceChangeTime(); }
TimePoint Client::GetChannelAudienceChangeTime() const {
  return impl_->GetChannelAudienceChangeTime();
}
Result<> Client::SetSpeakerVolume(PlayerId speaker_id, float volume) {
  SpeakerVolume change = impl_->GetPreferences().GetVolume(speaker_id);
  change.volume = volume;
  return impl_->ChangePreferences(change);
}
Result<> Client::SetSpeakerFilter(PlayerId speaker_id, float cutoff_frequency) {
  return RoundCutoffFrequency(cutoff_frequency).and_then([&](uint16_t frequency) {
    SpeakerVolume change = impl_->GetPreferences().GetVolume(speaker_id);
    change.cutoff_frequency = frequency;
    return impl_->ChangePreferences(change);
  });
}
Result<> Client::SetEarOffset(Vector3 offset) { return impl_->GetUpdater().SetEarOffset(offset); }
Result<> Client::BlockPlayer(PlayerId player_id) {
  return impl_->ChangePreferences(BlockChange{player_id, true});
}
void Client::UnblockPlayer(PlayerId player_id) {
  impl_->ChangePreferences(BlockChange{player_id, false});
}
void Client::SetBlockedPlayerAudible(PlayerId player_id, bool is_audible) {
  impl_->SetBlockedPlayerAudible(player_id, is_audible);
}
bool Client::IsPlayerBlocked(PlayerId player_id) const {
  return impl_->GetPreferences().IsApplied(BlockChange{player_id, true});
}
Result<> Client::SetVoiceTargets(bool is_proximity, std::span<const ChannelId> channel_ids) {
  return ValidateChannelIds("channel_ids", channel_ids).map([&] {
    impl_->SetVoiceTargets(is_proximity, channel_ids);
  });
}
int Client::SendVoiceFrame(TimePoint now, TimePoint capture_time, uint32_t sequence,
                           ByteView payload, float range) {
  return impl_->SendVoiceFrame(now, capture_time, sequence, payload, range);
}
void Client::SetResolvedAddresses(TimePoint now, std::span<const Address> addresses) {
  impl_->SetResolvedAddresses(now, addresses);
}
void Client::ShortenProbeIntervals() { impl_->ShortenProbeIntervals(); }
void Client::ReceiveDatagram(TimePoint arrival, const Address& source, ByteView datagram) {
  impl_->ReceiveDatagram(arrival, source, datagram);
}
TimePoint Client::Poll(TimePoint now) { return impl_->Poll(now); }
void Client::Disconnect(TimePoint now) { impl_->Disconnect(now, DisconnectReason::kClosed); }
ClientStatus Client::GetStatus() const { return impl_->GetStatus(); }
void Client::PrefetchState() const { impl_->PrefetchState(); }

}  // namespace localemix
