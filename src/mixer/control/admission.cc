#include "mixer/control/admission.h"

#include <algorithm>

#include "lease/lease_timing.h"
#include "mixer/control/join_redirector.h"
#include "mixer/rendezvous_hash.h"

namespace localemix {
namespace {

constexpr Duration kHandshakeTimeout = 2s;
constexpr Duration kRetryInterval = 2s;
// A client that was refused as a standby may soon need the mixer for a failover.
constexpr Duration kStandbyRetryInterval = 500ms;
// Full mixers can refer a join to each other. It learns that from its retry, within 2 s of its
// start.
constexpr Duration kReferralRetryInterval = 1s;
constexpr size_t kMaxAttachmentsPerPlayer = 8;
constexpr size_t kMaxAttachmentsPerCapacity = 8;

Login GetLogin(const OpenedHello& opened) {
  return {opened.identity.login_generation, opened.hello.login_started_at};
}

void AcceptRequest(const AttachmentRecord& record, HelloReply& reply) {
  reply.attachment_id = record.attachment_id;
  reply.suite = record.suite;
  if (record.join_time) reply.eviction_delay = std::max(*record.join_time - reply.stamp, 0us);
}

// Handovers take the last 3% of a mixer's capacity sooner than a referred join arrives.
bool IsNearlyFull(const MixerView& view, NodeId mixer_id) {
  return view.peer_capacities.CountFreeForJoins(mixer_id) <= view.self.capacity / 32;
}

}  // namespace

Admission::Admission(const Dependencies& dependencies, uint64_t seed)
    : cipher_(dependencies.cipher),
      clock_(dependencies.clock),
      view_(dependencies.view),
      ledger_(dependencies.ledger),
      network_(dependencies.network),
      follower_(dependencies.follower),
      attachments_(dependencies.attachments),
      logins_(dependencies.logins),
      lookups_(dependencies.lookups),
      counters_(dependencies.counters),
      random_(seed),
      kicks_(clock_, follower_, network_, dependencies.token_store) {}

void Admission::ObserveTicket(const Identity& identity) {
  kicks_.ObserveToken(follower_.GetHighestSeenEpoch(), identity);
}

void Admission::ReceiveHello(TimePoint arrival, const Address& source, ByteView datagram) {
  const KeyRing& keys = view_.token_keys;
  DatagramBuffer plaintext;
  const auto opened = OpenHello(keys, clock_.GetUnixTime(), datagram, plaintext);
  if (!opened) return counters_.dropped_client_packets.CountError(opened.error());
  const Identity& identity = opened->identity;
  ObserveTicket(identity);
  const DisconnectReason identity_refusal = CheckIdentity(identity);
  if (identity_refusal == DisconnectReason::kNone)
    logins_.ObserveHello(identity, GetLogin(*opened), opened->hello.client_time,
                         opened->hello.attach ? opened->hello.attach->client_age : 0us);

  if (opened->hello.attach &&
      logins_.IsReplayed(identity.player_id, GetLogin(*opened), opened->hello.client_time))
    return counters_.dropped_client_packets.CountError(PacketError::kReplayed);

  HelloReply reply{opened->hello.client_time, clock_.now - arrival, clock_.now, view_.self.id,
                   view_.self.site};
  reply.epoch = view_.map.GetEpoch();
  reply.overload_level = view_.state.overload_level;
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
  } else if (view_.state.is_draining && !opened->hello.is_stranded) {
    reply.refusal = DisconnectReason::kUnavailable;
    reply.referral = PickServingMixer(view_.self.id, follower_.GetMembers(), network_, random_);
  } else if (IsBacklogged() && !opened->hello.is_stranded) {
    reply.refusal = DisconnectReason::kOverloaded;
  }
  reply.winning_start = logins_.FindWinningStart(identity.player_id, GetLogin(*opened));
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
  reply.refusal = CheckRequest(opened);
  if (reply.refusal != DisconnectReason::kNone) {
    ++counters_.refused_attachments;
    const bool is_standby = reply.refusal == DisconnectReason::kOverloaded && !request.is_joining;
    reply.retry_after = is_standby ? kStandbyRetryInterval : kRetryInterval;
    if (reply.refusal == DisconnectReason::kOverloaded && request.is_joining)
      reply.referral = FindMixerWithRoom(identity.player_id);
    if (reply.referral) reply.retry_after = kReferralRetryInterval;
    return;
  }
  if (request.is_joining && !request.was_referred) reply.referral = FindReferral(state);
  if (reply.referral) {
    reply.map = view_.CiteMap(clock_.now);
    reply.refusal = DisconnectReason::kOverloaded;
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
      .login = GetLogin(opened),
      .is_muted = view_.map.GetSanction(identity.player_id).is_muted,
      .region = LocateRegion(state.instance, state.position)};
  if (request.is_failing_over) record.displacement_time = clock_.now + kHandshakeTimeout;
  // Each of a join's candidates announces it, so that any can emit without a further delay.
  if (request.is_joining) logins_.AnnounceJoin(record, request.is_announced);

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
  AcceptRequest(record, reply);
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

std::optional<Address> Admission::FindReferral(const PlayerState& state) const {
  if (!view_.IsBusy() || !view_.is_map_citable || !follower_.IsCitable()) return std::nullopt;
  const SiteId site = view_.self.site;
  const NodeId id =
      view_.map.FindSiteMixer({state.player_id, state.instance, state.position}, site);
  const MixerEndpoint* owner = view_.roster.FindMixer(site, id);
  if (owner == nullptr || id == view_.self.id || IsNearlyFull(view_, id)) return std::nullopt;
  return owner->address;
}

std::optional<Address> Admission::FindMixerWithRoom(PlayerId player_id) const {
  const SiteDelays& delays = view_.site_delays;
  const auto compute_rank = [&](const MixerEndpoint& mixer) {
    return std::tuple(IsNearlyFull(view_, mixer.id), delays.GetDelay(mixer.site),
                      ComputeRendezvousScore(player_id, mixer.id));
  };
  const MixerEndpoint* best = nullptr;
  for (size_t index = 0; index < kMaxSites; ++index) {
    for (const MixerEndpoint& mixer : view_.roster.GetMixers(static_cast<SiteId>(index))) {
      if (mixer.id == view_.self.id || view_.peer_capacities.CountFreeForJoins(mixer.id) == 0)
        continue;
      if (best == nullptr || compute_rank(mixer) < compute_rank(*best)) best = &mixer;
    }
  }
  return best != nullptr ? std::optional(best->address) : std::nullopt;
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

DisconnectReason Admission::CheckRequest(const OpenedHello& opened) {
  const Identity& identity = opened.identity;
  if (logins_.IsSuperseded(identity.player_id, GetLogin(opened))) {
    return DisconnectReason::kEvicted;
  }
  if (view_.state.is_draining && !opened.hello.is_stranded) return DisconnectReason::kUnavailable;
  if (IsBacklogged() && !opened.hello.is_stranded) return DisconnectReason::kOverloaded;

  // Otherwise only joins are refused for load: a player who is failing over has nowhere else to go.
  if ((opened.hello.attach->is_joining && ledger_.CountFreeForJoins() == 0) ||
      attachments_.FindPlayerRecords(identity.player_id).size() >= kMaxAttachmentsPerPlayer) {
    return DisconnectReason::kOverloaded;
  }
  const bool has_room =
      attachments_.GetRecords().size() < kMaxAttachmentsPerCapacity * view_.self.capacity ||
      (opened.hello.attach->is_failing_over && DisplaceAttachment());
  return has_room ? DisconnectReason::kNone : DisconnectReason::kOverloaded;
}

bool Admission::DisplaceAttachment() {
  const auto is_displaceable = [&](const AttachmentRecord* record) {
    return record != nullptr && record->role != AttachmentRole::kListener &&
           clock_.now >= record->displacement_time;
  };
  while (!displaceable_ids_.empty() &&
         !is_displaceable(attachments_.FindRecord(displaceable_ids_.back())))
    displaceable_ids_.pop_back();
  if (displaceable_ids_.empty() && clock_.now >= next_scan_time_) {
    next_scan_time_ = clock_.now + kStatusInterval;
    for (const AttachmentRole role : {AttachmentRole::kStandby, AttachmentRole::kIngress}) {
      for (const AttachmentRecord* record : attachments_.GetRecords()) {
        if (record->role == role && is_displaceable(record))
          displaceable_ids_.push_back(record->connection_id);
      }
    }
  }
  if (displaceable_ids_.empty()) return false;
  AttachmentRecord& record = attachments_.GetRecord(displaceable_ids_.back());
  record.displacement_time = clock_.now + kHandshakeTimeout;
  attachments_.SendCommand(record, Dismissal{DisconnectReason::kOverloaded});
  return true;
}

}  // namespace localemix
