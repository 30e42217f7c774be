#include "mixer/admission.h"

#include <algorithm>

#include "lease/lease_timing.h"
#include "mixer/join_redirector.h"

namespace localemix {
namespace {

constexpr Duration kHandshakeTimeout = 2s;
constexpr Duration kDismissalTimeout = 500ms;
constexpr Duration kRetryInterval = 2s;
constexpr size_t kMaxAttachmentsPerPlayer = 8;
constexpr size_t kMaxAttachmentsPerCapacity = 8;
constexpr Duration kCheckpointInterval = 5s;
// A connected player's ticket always has at least half of this left, for reconnecting.
constexpr Duration kRenewedTicketLifetime = 20min;

Login GetLogin(const OpenedHello& opened) {
  return {opened.identity.login_generation, opened.hello.login_started_at};
}

void AcceptRequest(const Attachment& attachment, HelloReply& reply) {
  reply.attachment_id = attachment.attachment_id;
  reply.suite = attachment.link.GetChannel().GetSuite();
  if (attachment.is_joining)
    reply.eviction_delay = std::max(attachment.emission.earliest_time - reply.stamp, 0us);
}

}  // namespace

Admission::Admission(MixerContext& context, LeaseManager& leases)
    : context_(context), leases_(leases), logins_(context, [this](Attachment& attachment) {
        // The new login may be anywhere, so distant mixers must stop trusting the speed limit.
        VoiceFrame marker = attachment.MakeEmptyFrame(context_.self->site);
        marker.capture_time = marker.pose.time = context_.now;
        context_.router.PublishFrame(context_.now, marker, kAllSites);
        DismissAttachment(attachment, DisconnectReason::kEvicted);
      }) {}

void Admission::ReceiveHello(TimePoint arrival, const Address& source, ByteView datagram) {
  const KeyRing& keys = context_.config.token_keys;
  DatagramBuffer plaintext;
  const auto opened = OpenHello(keys, context_.GetUnixTime(), datagram, plaintext);
  if (!opened) return context_.status.dropped_client_packets.CountError(opened.error());
  const Identity& identity = opened->identity;
  kicks_.ObserveToken(context_.GetUnixTime(), context_.follower.GetHighestSeenEpoch(), identity);
  if (context_.GetUnixTime() < identity.expires_at)
    logins_.ObserveHello(identity.player_id, GetLogin(*opened));

  HelloReply reply{opened->hello.client_time, context_.now - arrival, context_.now,
                   context_.self->id, context_.self->site};
  if (const std::optional<AttachRequest>& request = opened->hello.attach) {
    const auto state = VerifyPlayerState(keys, context_.GetUnixTime(), request->signed_state);
    if (!state || state->player_id != identity.player_id) {
      return context_.status.dropped_client_packets.CountError(PacketError::kForged);
    }
    AttachClient(source, *opened, *state, reply);
  } else if (context_.status.is_draining) {
    reply.refusal = DisconnectReason::kUnavailable;
    reply.referral = PickServingMixer(context_, context_.follower.GetMembers());
  } else if (context_.IsBacklogged()) {
    reply.refusal = DisconnectReason::kOverloaded;
  }
  reply.winning_start = logins_.FindWinningStart(identity.player_id, GetLogin(*opened));
  if (reply.attachment_id) reply.clock_id = context_.network.GetClockId();
  reply.partition_sites = context_.network.GetPartitionSites();
  if (reply.refusal != DisconnectReason::kNone && (!reply.referral || context_.status.is_draining))
    reply.retry_after = kRetryInterval;
  const AddressScope scope(*context_.self, opened->hello.destination);
  if (reply.referral)
    reply.referral = scope.TranslateAddresses(context_.GetMap().GetMembers(), *reply.referral);
  if (reply.attachment_id && opened->hello.attach->is_joining)
    logins_.AddEvictionAddresses(scope, datagram.size(), reply);
  pending_replies_.push_back({source, identity.session_key, opened->connection_id, reply});
}

void Admission::SendReplies() {
  DatagramBuffer datagram;
  for (auto& [address, session_key, connection_id, reply] : pending_replies_) {
    reply.hold_time += context_.now - std::exchange(reply.stamp, context_.now);
    context_.sinks[0]->Send(
        address, SealHelloReply(session_key, connection_id, context_.random(), reply, datagram));
  }
  pending_replies_.clear();
  kicks_.SendReports(context_.now);
}

void Admission::AttachClient(const Address& source, const OpenedHello& opened,
                             const PlayerState& state, HelloReply& reply) {
  const Identity& identity = opened.identity;
  const AttachRequest& request = *opened.hello.attach;
  if (const Attachment* existing = context_.attachments.FindAttachment(opened.connection_id)) {
    // Only the first address learns the ID, so a packet under its keys verifies that address.
    if (existing->identity.session_key == identity.session_key &&
        existing->link.GetAddress() == source) {
      AcceptRequest(*existing, reply);
    } else {
      reply.refusal = DisconnectReason::kUnavailable;
      context_.status.dropped_client_packets.CountError(PacketError::kReplayed);
    }
    return;
  }
  reply.refusal = CheckRequest(opened);
  if (reply.refusal != DisconnectReason::kNone) {
    ++context_.status.refused_attachments;
    reply.retry_after = kRetryInterval;
    if (reply.refusal == DisconnectReason::kOverloaded && request.is_joining)
      reply.referral = FindMixerWithRoom(identity.player_id);
    return;
  }
  if (request.is_joining && !request.was_referred) reply.referral = FindReferral(state);
  if (reply.referral) {
    reply.map = context_.CiteMap();
    reply.refusal = DisconnectReason::kOverloaded;
    return;
  }

  const AttachmentId attachment_id{context_.DrawSecret()};
  const Cipher& cipher = *context_.config.cipher;
  const SecureChannel channel(cipher, Endpoint::kMixer, identity.session_key, opened.connection_id,
                              attachment_id,
                              NegotiateSuite(request.preferred_suite, cipher.GetPreferredSuite()));
  Attachment& attachment = context_.attachments.InsertAttachment({
      .connection_id = opened.connection_id,
      .attachment_id = attachment_id,
      .link = ClientLink(channel, source, {*context_.self, opened.hello.destination}),
      .identity = identity,
      .login = GetLogin(opened),
      .ticket_key_id = opened.key_id,
      .is_joining = request.is_joining,
      .expiry_time = context_.now + kHandshakeTimeout,
      .hello_arrival = reply.stamp - reply.hold_time,
      .hello_stamp = reply.client_time,
      .is_muted = context_.GetMap().GetSanction(identity.player_id).is_muted,
  });
  attachment.SetState(context_.now, context_.GetUnixTime(), state);
  context_.attachments.ScheduleService(attachment, attachment.expiry_time);
  if (request.is_joining) AdmitJoin(attachment, request.is_announced);
  AcceptRequest(attachment, reply);
}

void Admission::AdmitListener(Attachment& attachment) {
  // A join attaches to several mixers, and takes capacity only on the one that it chooses.
  if (attachment.awaits_admission && !context_.AcceptsJoins()) {
    ++context_.status.refused_attachments;
    attachment.emission.earliest_time = kDistantFuture;
    return DismissAttachment(attachment, DisconnectReason::kOverloaded);
  }
  if (attachment.awaits_admission) context_.capacity.AddReservation(attachment);
  if (attachment.emission.earliest_time != kDistantFuture) return;
  attachment.emission.earliest_time = context_.now;
  logins_.AnnounceLogin(attachment);
}

void Admission::AdmitJoin(Attachment& attachment, bool is_announced) {
  attachment.awaits_admission = true;
  attachment.emission.earliest_time = context_.now + logins_.ComputeEvictionDelay(is_announced);
  logins_.AnnounceLogin(attachment);
  logins_.RequestEvictionProbes(attachment);
}

void Admission::ApplySanctions() {
  kicks_.ApplyNewKicks();
  context_.attachments.ForEachAttachment([&](Attachment& attachment) {
    attachment.is_muted = context_.GetMap().GetSanction(attachment.identity.player_id).is_muted;
    const DisconnectReason reason = CheckSanction(attachment.identity);
    if (reason != DisconnectReason::kNone) DismissAttachment(attachment, reason);
  });
}

void Admission::DismissAttachment(Attachment& attachment, DisconnectReason reason) {
  if (attachment.dismissal == reason || IsFinalReason(attachment.dismissal)) return;
  attachment.dismissal = reason;
  attachment.expiry_time =
      context_.now + attachment.link.GetClock().GetRoundTrip() + kDismissalTimeout;
  if (IsFinalReason(reason)) leases_.StopMixing(attachment);
  attachment.link.QueueMessage(
      Dismissal{reason, logins_.FindWinningStart(attachment.identity.player_id, attachment.login)});
  context_.attachments.ScheduleService(attachment, context_.now);
}

void Admission::RenewCredentials(Attachment& attachment) {
  if (context_.now < attachment.checkpoint_time) return;
  attachment.checkpoint_time = context_.now + kCheckpointInterval;
  const UnixTime unix_time = context_.GetUnixTime();
  const KeyEntry* key = context_.config.token_keys.FindSigningKey(unix_time);
  if (key == nullptr) return;

  PlayerState checkpoint = attachment.state;
  checkpoint.position = attachment.GetPose().pose.position;
  checkpoint.position_time = unix_time - (context_.now - attachment.GetPose().time);
  attachment.link.QueueMessage(SignedState{SignPlayerState(*key, checkpoint)});

  Identity& identity = attachment.identity;
  if (key->id == attachment.ticket_key_id &&
      identity.expires_at > unix_time + kRenewedTicketLifetime / 2)
    return;
  identity.expires_at = std::max(identity.expires_at, unix_time + kRenewedTicketLifetime);
  kicks_.ObserveToken(unix_time, context_.follower.GetHighestSeenEpoch(), identity);
  attachment.ticket_key_id = key->id;
  attachment.link.QueueMessage(RenewedTicket{SealTicket(*key, identity)});
}

std::optional<Address> Admission::FindReferral(const PlayerState& state) const {
  if (!context_.IsBusy() || !context_.follower.IsCitable()) return std::nullopt;
  const SiteId site = context_.self->site;
  const NodeId id =
      context_.GetMap().FindSiteMixer({state.player_id, state.instance, state.position}, site);
  const MixerEndpoint* owner = context_.roster.FindMixer(site, id);
  if (owner == nullptr || id == context_.self->id || !context_.capacity.GetPeers().AcceptsJoins(id))
    return std::nullopt;
  return owner->address;
}

std::optional<Address> Admission::FindMixerWithRoom(PlayerId player_id) const {
  const SiteDelays& delays = context_.network.GetSiteMatrix()[ToInteger(context_.self->site)];
  const auto compute_rank = [&](const MixerEndpoint& mixer) {
    return std::pair(delays.GetDelay(mixer.site),
                     HashInteger(HashInteger(ToInteger(player_id)) + ToInteger(mixer.id)));
  };
  const MixerEndpoint* best = nullptr;
  for (size_t index = 0; index < kMaxSites; ++index) {
    for (const MixerEndpoint& mixer : context_.roster.GetMixers(static_cast<SiteId>(index))) {
      if (mixer.id == context_.self->id || !context_.capacity.GetPeers().AcceptsJoins(mixer.id))
        continue;
      if (best == nullptr || compute_rank(mixer) < compute_rank(*best)) best = &mixer;
    }
  }
  return best != nullptr ? std::optional(best->address) : std::nullopt;
}

DisconnectReason Admission::CheckSanction(const Identity& identity) const {
  const Sanction sanction = context_.GetMap().GetSanction(identity.player_id);
  if (sanction.is_banned) return DisconnectReason::kBanned;
  return kicks_.IsKicked(identity) ? DisconnectReason::kKicked : DisconnectReason::kNone;
}

DisconnectReason Admission::CheckRequest(const OpenedHello& opened) const {
  const Identity& identity = opened.identity;
  if (const DisconnectReason reason = CheckSanction(identity); reason != DisconnectReason::kNone)
    return reason;
  if (context_.GetUnixTime() >= identity.expires_at) return DisconnectReason::kTokenExpired;
  if (logins_.IsSuperseded(identity.player_id, GetLogin(opened))) {
    return DisconnectReason::kEvicted;
  }
  if (context_.status.is_draining) return DisconnectReason::kUnavailable;
  if (context_.IsBacklogged()) return DisconnectReason::kOverloaded;

  // Otherwise only joins are refused for load: a player who is failing over has nowhere else to go.
  const size_t capacity = context_.self->capacity;
  if ((opened.hello.attach->is_joining && !context_.AcceptsJoins()) ||
      context_.attachments.GetSize() >= kMaxAttachmentsPerCapacity * capacity ||
      context_.attachments.FindPlayerAttachments(identity.player_id).size() >=
          kMaxAttachmentsPerPlayer) {
    return DisconnectReason::kOverloaded;
  }
  return DisconnectReason::kNone;
}

}  // namespace localemix
