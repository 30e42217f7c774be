#include "mixer/control/admission.h"

#include <algorithm>

#include "lease/lease_timing.h"
#include "mixer/control/join_redirector.h"

namespace localemix {
namespace {

constexpr Duration kHandshakeTimeout = 2s;
constexpr Duration kRetryInterval = 2s;
constexpr size_t kMaxAttachmentsPerPlayer = 8;

void AcceptRequest(const AttachmentRecord& record, HelloReply& reply) {
  reply.attachment_id = record.attachment_id;
  reply.suite = record.suite;
  if (record.join_time) reply.eviction_delay = std::max(*record.join_time - reply.stamp, 0us);
}

}  // namespace

Admission::Admission(const Dependencies& dependencies, uint64_t seed)
    : cipher_(dependencies.cipher),
      clock_(dependencies.clock),
      view_(dependencies.view),
      network_(dependencies.network),
      follower_(dependencies.follower),
      attachments_(dependencies.attachments),
      logins_(dependencies.logins),
      lookups_(dependencies.lookups),
      counters_(dependencies.counters),
      quality_(dependencies.quality),
      random_(seed),
      kicks_(clock_, follower_, network_, dependencies.token_store),
      limiter_(clock_, view_, dependencies.ledger),
      referrer_(view_) {}

void Admission::ObserveTicket(const Identity& identity) {
  kicks_.ObserveToken(follower_.GetHighestSeenEpoch(), identity);
}

void Admission::ObserveProbe(const LoginProbe& probe) {
  ObserveTicket(probe.identity);
  if (CheckIdentity(probe.identity) == DisconnectReason::kNone)
    logins_.ObserveHello(probe.identity, probe.login, probe.client_time, 0us);
}

void Admission::ReceiveHello(TimePoint arrival, const Address& source, ByteView datagram) {
  if (!limiter_.AdmitHello(arrival, PeekHelloKind(datagram).value_or(HelloKind::kAttach))) {
    ++counters_.rate_limited_packets;
    return;
  }
  const KeyRing& keys = view_.token_keys;
  DatagramBuffer plaintext;
  const auto opened = OpenHello(keys, clock_.GetUnixTime(), datagram, plaintext);
  if (!opened) return counters_.dropped_client_packets.CountError(opened.error());
  const Identity& identity = opened->identity;
  ObserveTicket(identity);
  const DisconnectReason identity_refusal = CheckIdentity(identity);
  if (identity_refusal == DisconnectReason::kNone)
    logins_.ObserveHello(identity, opened->GetLogin(), opened->hello.client_time,
                         opened->hello.attach ? opened->hello.attach->client_age : 0us);

  if (opened->hello.attach &&
      logins_.IsReplayed(identity.player_id, opened->GetLogin(), opened->hello.client_time))
    return counters_.dropped_client_packets.CountError(PacketError::kReplayed);

  HelloReply reply = view_.MakeHelloReply(opened->hello, arrival, clock_.now);
  reply.refusal = identity_refusal;
  const std::optional<AttachRequest>& request = opened->hello.attach;
  if (reply.refusal != DisconnectReason::kNone) {
    counters_.refused_attachments += request ? 1 : 0;
  } else if (request) {
    const auto state = VerifyPlayerState(keys, clock_.GetUnixTime(), request->signed_state);
    if (state && IsStateOfToken(*state, identity)) {
      AttachClient(source, *opened, *state, reply);
    } else {
      counters_.dropped_client_packets.CountError(PacketError::kForged);
      reply.refusal = DisconnectReason::kInvalidUpdate;
    }
  } else {
    CheckAvailability(*opened, reply);
  }
  if (request && request->is_joining && reply.refusal == DisconnectReason::kOverloaded)
    quality_.RecordRefusedJoin(identity.player_id);
  reply.winning_start = logins_.FindWinningStart(identity.player_id, opened->GetLogin());
  if (reply.attachment_id) reply.clock_id = network_.GetClockId();
  reply.partition_sites = network_.GetPartitionSites();
  if (reply.refusal != DisconnectReason::kNone && reply.retry_after == 0us &&
      (!reply.referral || view_.state.is_draining))
    reply.retry_after = kRetryInterval;
  // The client may be stranded soon.
  if (reply.refusal == DisconnectReason::kUnavailable && request && !request->is_joining)
    reply.retry_after = 0us;
  const AddressScope scope(view_.self, opened->hello.destination);
  if (reply.referral)
    reply.referral = scope.TranslateAddresses(view_.map.GetMembers(), *reply.referral);
  if (reply.attachment_id && opened->hello.attach->is_joining)
    logins_.AddEvictionAddresses(scope, datagram.size(), reply);
  ++counters_.answered_hellos;
  pending_replies_.push_back({source, identity.session_key, opened->connection_id, reply});
}

void Admission::SendReplies(DatagramSink& sink) {
  DatagramBuffer datagram;
  for (auto& [address, session_key, connection_id, reply] : pending_replies_) {
    const TimePoint send_time = clock_.ReadSendTime();
    reply.hold_time += send_time - std::exchange(reply.stamp, send_time);
    sink.Send(address, SealHelloReply(session_key, connection_id, random_(), reply, datagram));
  }
  // The stamps would age, and once the control is unlocked, another core may cite a newer epoch.
  if (!pending_replies_.empty()) sink.Flush();
  pending_replies_.clear();
  kicks_.SendReports();
}

void Admission::AttachClient(const Address& source, const OpenedHello& opened,
                             const PlayerState& state, HelloReply& reply) {
  const Identity& identity = opened.identity;
  const AttachRequest& request = *opened.hello.attach;
  if (const AttachmentRecord* existing = attachments_.FindRecord(opened.connection_id)) {
    // Only the first address learns the ID, so a packet under its keys verifies that address.
    if (existing->identity.session_key == identity.session_key &&
        existing->hello_source == source) {
      AcceptRequest(*existing, reply);
    } else {
      counters_.dropped_client_packets.CountError(PacketError::kReplayed);
    }
    return;
  }
  if (logins_.IsSuperseded(identity.player_id, opened.GetLogin())) {
    reply.refusal = DisconnectReason::kEvicted;
  } else if (attachments_.FindPlayerRecords(identity.player_id).size() >=
             kMaxAttachmentsPerPlayer) {
    reply.refusal = DisconnectReason::kOverloaded;
  } else if (ReferToOwner(request, state, reply)) {
    return;
  } else {
    CheckAvailability(opened, reply);
    if (reply.refusal == DisconnectReason::kOverloaded && request.is_joining)
      reply.referral = referrer_.FindMixerWithRoom(identity.player_id);
  }
  if (reply.refusal != DisconnectReason::kNone) {
    ++counters_.refused_attachments;
    return;
  }

  const AttachmentId attachment_id{view_.DrawSecret(random_)};
  AttachmentRecord record{
      .connection_id = opened.connection_id,
      .attachment_id = attachment_id,
      .suite = NegotiateSuite(request.preferred_suite, cipher_.GetPreferredSuite()),
      .hello_source = source,
      .hello_arrival = reply.stamp - reply.hold_time,
      .identity = identity,
      .login = opened.GetLogin(),
      .is_muted = view_.map.GetSanction(identity.player_id).is_muted,
      .region = LocateRegion(state.instance, state.position)};
  // Each of a join's candidates announces it, so that any can emit without a further delay.
  if (request.is_joining) {
    logins_.AnnounceJoin(record, request.is_announced);
    kicks_.ShareToken(identity.player_id, record.eviction.unconfirmed_homes);
  }

  const SecureChannel channel(cipher_, Endpoint::kMixer, identity.session_key, opened.connection_id,
                              attachment_id, record.suite);
  auto attachment = std::make_unique<Attachment>(Attachment{
      .connection_id = opened.connection_id,
      .attachment_id = attachment_id,
      .link = ClientLink(channel, source, {view_.self, opened.hello.destination}),
      .identity = identity,
      .login = record.login,
      .expiry_time = clock_.now + kHandshakeTimeout,
      .admission = {.ticket_key_id = opened.key_id,
                    .is_joining = request.is_joining,
                    .is_candidate = request.is_joining,
                    .is_muted = record.is_muted},
      .uplink = {.hello_arrival = record.hello_arrival, .hello_stamp = reply.client_time},
  });
  attachment->emission.earliest_time = record.join_time.value_or(kDistantFuture);
  attachment->SetState(clock_.now, clock_.GetUnixTime(), state);
  if (request.is_joining) logins_.RequestEvictionProbes(*attachment);
  AttachmentRecord& inserted = attachments_.InsertRecord(record);
  attachments_.PostAttachment(inserted, std::move(attachment));
  lookups_.StartLookup(inserted);
  ++counters_.admitted_attachments;
  AcceptRequest(record, reply);
}

bool Admission::ReferToOwner(const AttachRequest& request, const PlayerState& state,
                             HelloReply& reply) const {
  // Without the time for a referral, the client joins here and is handed over, unless this mixer
  // cannot afford the further voices.
  if (!request.is_joining || request.was_referred || !(request.has_spare_time || view_.IsBusy()) ||
      view_.state.is_draining || view_.is_isolation_suspected || !view_.is_map_citable ||
      !follower_.IsCitable())
    return false;
  reply.referral = referrer_.FindOwner(state);
  if (!reply.referral) return false;
  reply.map = view_.CiteMap(clock_.now);
  return true;
}

void Admission::ApplySanctions() {
  kicks_.ApplyNewKicks();
  for (AttachmentRecord* record : attachments_.GetRecords()) {
    const bool is_muted = view_.map.GetSanction(record->identity.player_id).is_muted;
    if (std::exchange(record->is_muted, is_muted) != is_muted)
      attachments_.SendCommand(*record, MuteChange{is_muted});
    const DisconnectReason reason = CheckSanction(record->identity);
    if (reason != DisconnectReason::kNone && !std::exchange(record->is_dismissed, true))
      attachments_.SendCommand(*record, Dismissal{.reason = reason, .epoch = view_.map.GetEpoch()});
  }
}

DisconnectReason Admission::CheckSanction(const Identity& identity) const {
  const Sanction sanction = view_.map.GetSanction(identity.player_id);
  if (sanction.is_banned) return DisconnectReason::kBanned;
  return kicks_.IsKicked(identity) ? DisconnectReason::kKicked : DisconnectReason::kNone;
}

DisconnectReason Admission::CheckIdentity(const Identity& identity) const {
  if (const DisconnectReason reason = CheckSanction(identity); reason != DisconnectReason::kNone)
    return reason;
  return clock_.GetUnixTime() >= identity.expires_at ? DisconnectReason::kTokenExpired
                                                     : DisconnectReason::kNone;
}

void Admission::CheckAvailability(const OpenedHello& opened, HelloReply& reply) {
  const Hello& hello = opened.hello;
  if (view_.state.is_draining && !hello.is_stranded) {
    reply.refusal = DisconnectReason::kUnavailable;
    if (!hello.attach)
      reply.referral = PickServingMixer(view_.self.id, follower_.GetMembers(), network_, random_);
    return;
  }
  const auto retry_delay = limiter_.CheckLoad(hello, attachments_.GetRecords().size());
  if (!retry_delay) return;
  reply.refusal = DisconnectReason::kOverloaded;
  reply.retry_after = *retry_delay;
}

}  // namespace localemix
