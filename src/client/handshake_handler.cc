#include "client/handshake_handler.h"

#include <algorithm>

namespace localemix {
namespace {

// Beyond the round trip to the nearest mixer: the time for other mixers to contradict a refusal.
constexpr Duration kContradictionTimeout = 1s;
// A refused join is reported this long before the longest permitted gap ends.
constexpr Duration kReportMargin = 100ms;

Duration ClampRetryDelay(Duration delay) { return std::clamp<Duration>(delay, 500ms, 60s); }

}  // namespace

void HandshakeHandler::ReceiveHelloReply(TimePoint now, TimePoint arrival, const Address& source,
                                         ConnectionId connection_id, ByteView datagram) {
  now_ = now;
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
        (!status_.HasOverloadRefusal(now_) || reply->refusal == DisconnectReason::kOverloaded))
      status_.RecordRefusal(now_, reply->refusal, ClampRetryDelay(reply->retry_after));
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
  } else if (reply->map && reply->referral) {
    prober_.AddReferral(*reply);
    links_.CloseLink(now_, *link, now_ + ClampRetryDelay(reply->retry_after));
    coordinator_.RequestUpdate();
    ArbitrateReply(source, *reply, true);
    // A join that has been refused has only the retries of its backoff.
    if (session_.is_joining) HandleRefusedJoin(source, *reply);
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
bool HandshakeHandler::OverrideEarlierStart(const std::optional<WinningStart>& winner) {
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
void HandshakeHandler::HandleRefusedJoin(const Address& source, HelloReply reply) {
  // A referral with a map only leads to the owner.
  has_full_mixer_ |= !reply.map;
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

bool HandshakeHandler::HasAttachedLink() const {
  bool is_attached = false;
  links_.ForEachLink([&](const MixerLink& link) { is_attached |= link.IsAttached(); });
  return is_attached;
}

void HandshakeHandler::ReportRefusedJoin() {
  status_.SetState(ConnectionState::kConnecting, DisconnectReason::kOverloaded);
  receiver_.StartJoin(now_);
}

TimePoint HandshakeHandler::RetryJoin(TimePoint now) {
  now_ = now;
  if (const std::optional<Address> address = backoff_.TakeDueAddress(now_)) {
    links_.CloseAllLinks(now_);
    links_.ClearBackoff(*address);
    links_.OpenLink(now_, {.address = *address})->SendPacket(now_, PacketClass::kRecovery, {});
  }
  return backoff_.GetNextTime();
}

void HandshakeHandler::HandleRefusal(MixerLink& link, DisconnectReason reason,
                                     Duration retry_after) {
  is_evicted_ |= reason == DisconnectReason::kEvicted;
  if (is_evicted_) return;
  status_.RecordRefusal(now_, reason, ClampRetryDelay(retry_after));
  links_.CloseLink(now_, link, now_ + ClampRetryDelay(retry_after));
  coordinator_.RequestUpdate();
}

// A mixer checks the ticket, then the signed state of an attach request, and then all else.
void HandshakeHandler::ArbitrateReply(const Address& source, const HelloReply& reply,
                                      bool is_attach_reply) {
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
void HandshakeHandler::ArbitrateRefusal(DisconnectReason reason, Epoch epoch) {
  if (!IsFinalReason(reason) || reason == DisconnectReason::kEvicted) return;
  const bool is_sanction =
      reason == DisconnectReason::kBanned || reason == DisconnectReason::kKicked;
  // The holder renews the ticket and has verified the signed state.
  if (!is_sanction && coordinator_.FindHolder() != nullptr) return;
  // A sanction that began during this login ends it, even if it has been lifted since.
  const Duration round_trip = prober_.GetNearestRoundTrip().value_or(0us);
  Duration timeout = is_sanction && !session_.is_joining ? 0us : kContradictionTimeout + round_trip;
  // The other mixers may need TLS, whose handshakes start later and take two round trips.
  if (session_.is_joining && !arbiter_.HasValidTicket())
    timeout +=
        kClientTiming.retry_interval + 2 * (round_trip + kClientTiming.max_backbone_round_trip);
  arbiter_.RecordRefusal(reason, epoch, now_ + timeout);
  if (arbiter_.HasPendingSanction()) links_.CloseAllLinks(now_);
  coordinator_.RequestUpdate();
}

void HandshakeHandler::ReceiveDismissal(TimePoint now, MixerLink& link,
                                        const Dismissal& dismissal) {
  now_ = now;
  if (OverrideEarlierStart(dismissal.winning_start)) return;
  HandleRefusal(link, dismissal.reason, 1s);
  ArbitrateRefusal(dismissal.reason, dismissal.epoch);
  // In a surge, other joins take the last capacity between the handshake and the grant.
  if (dismissal.reason == DisconnectReason::kOverloaded && session_.is_joining &&
      !HasAttachedLink())
    ReportRefusedJoin();
}

void HandshakeHandler::RecordEmission() {
  arbiter_.RecordValidTicket(Epoch{});
  arbiter_.RecordValidState();
}

TimePoint HandshakeHandler::ReportSlowReferrals(TimePoint now) {
  if (!has_full_mixer_ || !session_.is_joining || HasAttachedLink()) return kDistantFuture;
  const TimePoint deadline = session_.start_time + kClientTiming.max_join_time - kReportMargin;
  if (now < deadline) return deadline;
  now_ = now;
  has_full_mixer_ = false;
  ReportRefusedJoin();
  return kDistantFuture;
}

}  // namespace localemix
