#include "client/client.h"

#include <algorithm>

#include "base/prefetch.h"
#include "client/client_reporter.h"
#include "client/failover/join_backoff.h"
#include "client/failover/lease_coordinator.h"
#include "client/failover/refusal_arbiter.h"
#include "client/link/reply_filter.h"
#include "client/outages/outage_recorder.h"
#include "client/player/player_updater.h"
#include "client/playout/mix_receiver.h"
#include "client/quality/quality_meter.h"
#include "protocol/version_mismatch.h"

namespace localemix {
namespace {

constexpr Duration kReportCheckInterval = 250ms;
constexpr Duration kReconnectingTimeout = 1s;
constexpr Duration kConnectingTimeout = 5s;
// From the end of a moderator's mute until the plan that tells of it: the longest permitted gap.
constexpr Duration kMaxUnmuteDelay = 2s;
constexpr Duration kDiscardReportDelay = 3 * kFrameDuration;  // Joins consecutive frames.
// Beyond the round trip to the nearest mixer: the time for other mixers to contradict a refusal.
constexpr Duration kContradictionTimeout = 1s;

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
        silence_deadline_(now + kConnectingTimeout),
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

  Result<> ChangePreferences(const SpeakerVolume& change) {
    if (session_.preferences.IsApplied(change)) return {};
    has_new_speaker_ |= session_.preferences.IsApplied(SpeakerVolume{change.speaker_id, 0});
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

  int SendVoiceFrame(TimePoint now, TimePoint capture_time, uint32_t sequence, ByteView payload) {
    LOCALEMIX_CHECK(payload.size() <= kMaxVoicePayloadSize);
    if (session_.player.IsAwaitingTeleport()) return 0;
    const uint8_t spurt_index = updater_.GetSpurts().AddFrame(sequence);
    if (!is_muted_by_moderator_) outages_.RecordFrame(now, capture_time, spurt_index == 0);
    const VoiceTargets targets = coordinator_.SelectVoiceTargets(now, spurt_index);
    int copy_count = 0;
    for (const VoiceTarget& target : targets) {
      if (!target.link->AdmitVoice(now, target.packet_class)) continue;
      ++copy_count;
      target.link->QueueVoice(now, {sequence, spurt_index, now - capture_time, target.destinations,
                                    payload, updater_.GetSpurts().GetPauseLength()});
      SendUplink(now, *target.link, target.packet_class);
    }
    return copy_count;
  }

  void SetResolvedAddresses(TimePoint now, std::span<const Address> addresses) {
    prober_.SetResolvedAddresses(now, addresses);
  }

  void ShortenProbeIntervals() { prober_.ShortenProbeIntervals(); }

  void ReceiveDatagram(TimePoint arrival, const Address& source, ByteView datagram) {
    if (state_ == ConnectionState::kDisconnected) return;
    now_ = std::max(now_, arrival);
    const std::optional<PacketHeader> header = PeekPacketHeader(datagram);
    if (header && header->type == PacketType::kHelloReply) {
      ReceiveHelloReply(arrival, source, header->connection_id, datagram);
    } else if (header && header->type == PacketType::kDownlink) {
      if (MixerLink* link = links_.FindLink(header->connection_id))
        ReceiveDownlink(arrival, *link, datagram);
    } else if (IsOtherVersionReply(datagram, prober_.GetConnectionId())) {
      // It is not authenticated, so it only explains why no mixer serves.
      silence_reason_ = DisconnectReason::kVersionMismatch;
    } else if (!header || header->type != PacketType::kManifest) {
      session_.dropped_packets.CountError(PacketError::kMalformed);
    }
  }

  TimePoint Poll(TimePoint now) {
    if (state_ == ConnectionState::kDisconnected) return kDistantFuture;
    now_ = now;
    if (std::exchange(has_new_speaker_, false)) new_speaker_time_ = now;
    if (const auto reason = arbiter_.GetFinalReason(now); reason != DisconnectReason::kNone) {
      Disconnect(now, reason);
      return kDistantFuture;
    }
    if (arbiter_.GetDeadline() == kDistantFuture) return PollLinks(now);
    prober_.ContinueSearch(now);
    const TimePoint next = arbiter_.HasPendingSanction() ? kDistantFuture : PollLinks(now);
    return std::min({next, prober_.Poll(now), arbiter_.GetDeadline()});
  }

  TimePoint PollLinks(TimePoint now) {
    if (backoff_.IsActive(now)) return RetryJoin();
    const NodeId holder_id = coordinator_.GetHolderId();
    const uint32_t failover_count = coordinator_.GetFailoverCount();
    TimePoint next = coordinator_.Poll(now);
    if (coordinator_.GetFailoverCount() != failover_count) observer_.OnFailover(holder_id);
    receiver_.GetReorderBuffer().SkipToToken(now, coordinator_.GetOldestPlayableToken());
    next = std::min({next, receiver_.Poll(now), prober_.Poll(now)});
    if (now >= report_check_time_ ||
        (session_.scheduler.HasStandingQueue(now) && !reporter_.GetReport().has_congested_network))
      UpdateReport();
    ReportMutedVoice();
    links_.QueuePendingVolumes(now);
    links_.ForEachLink([&](MixerLink& link) { next = std::min(next, SendDuePackets(now, link)); });
    if (now >= silence_deadline_) {
      SetState(session_.is_joining ? ConnectionState::kConnecting : ConnectionState::kReconnecting,
               now < refusal_expiry_ ? refusal_ : silence_reason_);
    }
    RecordOutage(now);
    return std::max(next, now + 1us);
  }

  void Disconnect(TimePoint now, DisconnectReason reason) {
    if (state_ == ConnectionState::kDisconnected) return;
    if (reason == DisconnectReason::kClosed) FlushMessages(now);
    links_.CloseAllLinks(now);
    receiver_.FlushNotices(now);
    RecordOutage(now);
    outages_.StoreUnreportedEntries(now);
    SetState(ConnectionState::kDisconnected, reason);
  }

  ClientStatus GetStatus() const {
    ClientStatus status{.state = state_,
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
    PrefetchObject(*this);
    links_.ForEachLink(PrefetchObject<MixerLink>);
  }

 private:
  void SetState(ConnectionState state, DisconnectReason reason) {
    if (state == state_ && reason == reason_) return;
    state_ = state;
    reason_ = reason;
    observer_.OnStateChange(state, reason);
  }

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
    outages_.RecordPose(now, state_ == ConnectionState::kReconnecting);
  }

  void BroadcastMessage(const ClientMessage& message) {
    links_.ForEachLink([&](MixerLink& link) { link.QueueMessage(message); });
  }

  void SendUplink(TimePoint now, MixerLink& link, PacketClass packet_class) {
    if (&link == coordinator_.FindHolder()) {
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
                               !session_.scheduler.HasFullBudget(now_), jitter)) {
      BroadcastMessage(reporter_.GetReport());
    }
  }

  void ReceiveHelloReply(TimePoint arrival, const Address& source, ConnectionId connection_id,
                         ByteView datagram) {
    const auto reply = OpenHelloReply(session_.token.session_key, datagram);
    if (!reply) {
      session_.dropped_packets.CountError(reply.error());
      return;
    }
    if (!reply_filter_.AdmitReply(arrival, datagram, *reply))
      return session_.dropped_packets.CountError(PacketError::kReplayed);
    if (OverrideEarlierStart(reply->winning_start)) return;
    if (const Duration round_trip = arrival - reply->client_time - reply->hold_time;
        round_trip >= 0us && reply->mixer_id != kNoNode)
      session_.ObserveAnswer({arrival, reply->site, reply->client_time, round_trip});
    if (connection_id == prober_.GetConnectionId()) {
      prober_.ReceiveReply(arrival, source, *reply);
      // Only attach requests show a full mixer, whose refusal says more.
      if (reply->refusal != DisconnectReason::kNone && !IsFinalReason(reply->refusal) &&
          (refusal_ != DisconnectReason::kOverloaded || now_ >= refusal_expiry_ ||
           reply->refusal == refusal_))
        RecordRefusal(reply->refusal, reply->retry_after);
      ArbitrateReply(source, *reply, false);
      if (session_.is_joining || coordinator_.IsRecovering()) coordinator_.RequestUpdate();
      return;
    }
    MixerLink* link = links_.FindLink(connection_id);
    if (link == nullptr) return;
    if (link->IsAttached()) return link->ReceiveHelloTiming(arrival, *reply);
    if (reply->attachment_id) {
      ArbitrateReply(source, *reply, true);
      backoff_ = {};
      link->CompleteHandshake(arrival, *reply);
      link->QueueMessage(reporter_.GetReport());
      coordinator_.RequestUpdate();
    } else if (reply->refusal == DisconnectReason::kNone) {
      // The mixer has bound this connection ID to an earlier address or transport.
      links_.CloseLink(now_, *link, now_);
      coordinator_.RequestUpdate();
    } else {
      if (reply->referral) prober_.AddReferral(*reply);
      HandleRefusal(*link, reply->refusal, reply->retry_after);
      ArbitrateReply(source, *reply, true);
      if (reply->refusal == DisconnectReason::kOverloaded && session_.is_joining)
        HandleRefusedJoin(source, *reply);
    }
  }

  // If `winner` started before this client, the wall clock has been set back. The client then joins
  // again under a later login, and returns true.
  bool OverrideEarlierStart(const std::optional<WinningStart>& winner) {
    if (!winner || winner->started_at < session_.started_at ||
        winner->age <= AddMaxDrift(now_ - session_.start_time))
      return false;
    session_.started_at = winner->started_at + winner->age - (now_ - session_.start_time);
    session_.announcement_time = kDistantFuture;
    links_.CloseAllLinks(now_);
    coordinator_.RequestUpdate();
    return true;
  }

  // A mixer that knows of no other with room refers to none. An isolated one knows nothing of the
  // sites beyond its partition.
  void HandleRefusedJoin(const Address& source, HelloReply reply) {
    if (HasAttachedLink() || (reply.referral && backoff_.FollowReferral())) return;
    ReportRefusedJoin();
    if (reply.partition_sites != 0 && !reply.referral) {
      if (backoff_.FollowReferral()) return;
      const SiteProber::Target* target = prober_.FindNearestTarget(now_, [&](const auto& other) {
        return (ToSiteMask(other.mixer.site) & reply.partition_sites) == 0;
      });
      if (target != nullptr) reply.referral = target->mixer.address;
    }
    backoff_.ScheduleRetry(now_, source, reply, session_.random.DrawFraction());
  }

  bool HasAttachedLink() const {
    bool is_attached = false;
    links_.ForEachLink([&](const MixerLink& link) { is_attached |= link.IsAttached(); });
    return is_attached;
  }

  void ReportRefusedJoin() {
    SetState(ConnectionState::kConnecting, DisconnectReason::kOverloaded);
    receiver_.StartJoin(now_);
  }

  TimePoint RetryJoin() {
    if (const std::optional<Address> address = backoff_.TakeDueAddress(now_)) {
      links_.CloseAllLinks(now_);
      links_.ClearBackoff(*address);
      SendUplink(now_, *links_.OpenLink(now_, {.address = *address}), PacketClass::kRecovery);
    }
    return backoff_.GetNextTime();
  }

  static Duration ClampRetryDelay(Duration delay) {
    return std::clamp<Duration>(delay, 500ms, 60s);
  }

  void RecordRefusal(DisconnectReason reason, Duration retry_after) {
    refusal_ = IsFinalReason(reason) ? DisconnectReason::kUnavailable : reason;
    refusal_expiry_ = now_ + ClampRetryDelay(retry_after) + 2 * kClientTiming.probe_interval;
  }

  void HandleRefusal(MixerLink& link, DisconnectReason reason, Duration retry_after) {
    if (reason == DisconnectReason::kEvicted) return Disconnect(now_, reason);
    RecordRefusal(reason, retry_after);
    links_.CloseLink(now_, link, now_ + ClampRetryDelay(retry_after));
    coordinator_.RequestUpdate();
  }

  // A mixer checks the ticket, then the signed state of an attach request, and then all else.
  void ArbitrateReply(const Address& source, const HelloReply& reply, bool is_attach_reply) {
    if (reply.mixer_id == kNoNode) return;
    if (!IsFinalReason(reply.refusal)) {
      arbiter_.RecordValidTicket(reply.epoch);
      if (is_attach_reply) arbiter_.RecordValidState();
      return;
    }
    ArbitrateRefusal(reply.refusal, reply.epoch);
    // A host name may still resolve to further mixers.
    if (session_.is_joining && session_.token.bootstrap_hosts.empty())
      arbiter_.RecordRefusingMixer(now_, source, prober_.ListBootstrapAddresses());
  }

  // May close any link.
  void ArbitrateRefusal(DisconnectReason reason, Epoch epoch) {
    if (!IsFinalReason(reason) || reason == DisconnectReason::kEvicted) return;
    const bool is_sanction =
        reason == DisconnectReason::kBanned || reason == DisconnectReason::kKicked;
    // The holder renews the ticket and has verified the signed state.
    if (!is_sanction && coordinator_.FindHolder() != nullptr) return;
    // A sanction that began during this login ends it, even if it has been lifted since.
    const Duration round_trip = prober_.GetNearestRoundTrip().value_or(0us);
    Duration timeout =
        is_sanction && !session_.is_joining ? 0us : kContradictionTimeout + round_trip;
    // The other mixers may need TLS, whose handshakes start later and take two round trips.
    if (session_.is_joining && !arbiter_.HasValidTicket())
      timeout +=
          kClientTiming.retry_interval + 2 * (round_trip + kClientTiming.max_backbone_round_trip);
    arbiter_.RecordRefusal(reason, epoch, now_ + timeout);
    if (arbiter_.HasPendingSanction()) links_.CloseAllLinks(now_);
    coordinator_.RequestUpdate();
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
      session_.is_joining = false;
      arbiter_.RecordValidTicket(Epoch{});
      arbiter_.RecordValidState();
      silence_deadline_ = now_ + kReconnectingTimeout;
      refusal_expiry_ = kDistantPast;
      silence_reason_ = DisconnectReason::kUnreachable;
      SetState(ConnectionState::kConnected, DisconnectReason::kNone);
      receiver_.ReceiveEmission(now_, arrival, link.GetMixer().id, link.GetClock(), downlink);
    }
    if (!downlink.emission || !downlink.emission->mix) coordinator_.ReceiveKeepalive(arrival, link);
    const bool is_valid = link.GetControlChannel().ReceiveSegment<MixerMessage>(
        now_, downlink.control, [&](const auto& message) { this->HandleMessage(link, message); });
    if (!is_valid) session_.dropped_packets.CountError(PacketError::kMalformed);
    const auto dismissal = std::exchange(dismissal_, std::nullopt);
    if (!dismissal || OverrideEarlierStart(dismissal->winning_start)) return;
    HandleRefusal(link, dismissal->reason, 1s);
    ArbitrateRefusal(dismissal->reason, dismissal->epoch);
    // In a surge, other joins take the last capacity between the handshake and the grant.
    if (dismissal->reason == DisconnectReason::kOverloaded && session_.is_joining &&
        !HasAttachedLink())
      ReportRefusedJoin();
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
  // Closing the link here would destroy the channel that is being read.
  void HandleMessage(MixerLink& /*link*/, const Dismissal& dismissal) { dismissal_ = dismissal; }

  QualityMeter observer_;
  ClientSession session_;
  SiteProber prober_;
  LinkPool links_;
  LeaseCoordinator coordinator_;
  MixReceiver receiver_;
  ReplyFilter reply_filter_;
  JoinBackoff backoff_;
  RefusalArbiter arbiter_;
  ClientReporter reporter_;
  TimePoint now_;
  TimePoint silence_deadline_;  // When to report that no mixer is emitting.
  ConnectionState state_ = ConnectionState::kConnecting;
  DisconnectReason reason_ = DisconnectReason::kNone;
  // Why no mixer is emitting: the latest refusal until its expiry, and then `silence_reason_`.
  DisconnectReason refusal_ = DisconnectReason::kNone;
  DisconnectReason silence_reason_ = DisconnectReason::kUnreachable;
  TimePoint refusal_expiry_ = kDistantPast;
  std::optional<Dismissal> dismissal_;
  OutageRecorder outages_;
  PlayerUpdater updater_{session_, links_, coordinator_, outages_, observer_};
  // When the player last lifted a block or a mute. The next holder must not play earlier speech.
  TimePoint new_speaker_time_ = kDistantPast;
  bool has_new_speaker_ = false;  // Since the last Poll.
  bool is_muted_ = false;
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
TimePoint Client::GetAudienceChangeTime() const { return impl_->GetAudienceChangeTime(); }
Result<> Client::SetSpeakerVolume(PlayerId speaker_id, float volume) {
  return impl_->ChangePreferences(SpeakerVolume{speaker_id, volume});
}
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
int Client::SendVoiceFrame(TimePoint now, TimePoint capture_time, uint32_t sequence,
                           ByteView payload) {
  return impl_->SendVoiceFrame(now, capture_time, sequence, payload);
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
