#include "mixer/login_registry.h"

#include <algorithm>

#include "lease/lease_timing.h"

namespace localemix {
namespace {

constexpr size_t kMaxEvictionRequests = 64;
constexpr Duration kJoinBatchInterval = 10ms;
// A login that changes its mixer has been announced before.
constexpr Duration kBatchInterval = 2s;
constexpr Duration kRotationInterval = 60s;
// Also covers a site whose delay this mixer has not measured yet.
constexpr Duration kMinTransitTime = 140ms;
// Beyond a round trip and the pacing, until a reliable message is sent again, with some slack.
constexpr Duration kRetransmissionAllowance = 90ms;

}  // namespace

LoginRegistry::LoginRegistry(MixerContext& context, EvictionHandler eviction_handler)
    : context_(context), eviction_handler_(std::move(eviction_handler)) {
  context.network.SetHandler(PeerChannel::kLogin,
                             [this](TimePoint, NodeId sender, ByteView message) {
                               ReceiveAnnouncements(sender, message);
                             });
}

void LoginRegistry::EvictOlderLogins(PlayerId player_id, const Login& login) {
  for (Attachment* attachment : context_.attachments.FindPlayerAttachments(player_id)) {
    if (attachment->login >= login || IsFinalReason(attachment->dismissal)) continue;
    ++context_.status.evictions;
    eviction_handler_(*attachment);
  }
}

bool LoginRegistry::ObserveLogin(PlayerId player_id, const Login& login, Duration age) {
  KnownLogin newest = FindNewestLogin(player_id);
  if (login < newest.login) return false;
  const bool is_new = newest.login < login;
  if (is_new) newest = {login};
  recent_logins_[player_id] = {login, std::min(newest.first_time, context_.now - age)};
  if (!is_new) return false;
  EvictOlderLogins(player_id, login);
  context_.engine.ObserveLogin(context_.now, player_id, ComputeStreamId(login));
  return true;
}

void LoginRegistry::ObserveHello(PlayerId player_id, const Login& login) {
  if (ObserveLogin(player_id, login, 0us)) unsent_to_site_.push_back({player_id, login});
}

Duration LoginRegistry::ComputeEvictionDelay(bool is_announced) const {
  CompactDelay longest = 0;
  for (const CompactDelay delay :
       context_.network.GetSiteMatrix()[ToInteger(context_.self->site)].delays) {
    if (delay < kUnreachable) longest = std::max(longest, delay);
  }
  const Duration transit = std::max(FromCompactDelay(longest), kMinTransitTime) +
                           context_.network.GetMaxPacingDelay() / 2;
  const Duration retransmission = is_announced ? 0us : 2 * transit + kRetransmissionAllowance;
  return std::min(kJoinBatchInterval + transit + retransmission, kMaxEvictionDelay);
}

void LoginRegistry::AnnounceLogin(Attachment& attachment) {
  unsent_.push_back(MakeAnnouncement(attachment.identity.player_id));
  if (attachment.is_joining) {
    TimePoint& earliest_time = attachment.emission.earliest_time;
    unsent_joins_.push_back({attachment.connection_id, earliest_time});
    earliest_time = std::max(earliest_time, context_.now - unsent_.back().age + kMaxEvictionDelay);
  }
  send_time_ = std::min(
      send_time_, context_.now + (attachment.is_joining ? kJoinBatchInterval : kBatchInterval));
}

void LoginRegistry::AnnounceHolderChange(const Attachment& attachment, TimePoint stamp) {
  const Member* holder = context_.GetMap().FindMember(attachment.lease_holder);
  if (holder == nullptr || holder->role != MemberRole::kMixer || holder->id == context_.self->id)
    return;
  SendAnnouncements(holder->id, {{attachment.identity.player_id, attachment.login, 0us, stamp}});
}

void LoginRegistry::RecordHolderChange(PlayerId player_id, const Login& login, TimePoint stamp) {
  for (Attachment* attachment : context_.attachments.FindPlayerAttachments(player_id)) {
    // The first change after the client's last packet to this mixer counts.
    if (attachment->login == login && attachment->holder_change_stamp <= attachment->pose_stamp)
      attachment->holder_change_stamp = stamp;
  }
}

std::vector<Address> LoginRegistry::ListUnreachableMixers(const AddressScope& scope) const {
  std::vector<Address> addresses;
  for (const Member& member : context_.GetMap().GetMembers()) {
    if (member.role == MemberRole::kMixer && !context_.network.IsReachable(member.id) &&
        addresses.size() < kMaxEvictionRequests)
      addresses.push_back(scope.SelectAddress(member));
  }
  return addresses;
}

void LoginRegistry::RequestEvictionProbes(Attachment& attachment) const {
  for (const Address& address : ListUnreachableMixers(attachment.link.GetScope()))
    attachment.link.QueueMessage(EvictionRequest{address});
}

void LoginRegistry::AddEvictionAddresses(const AddressScope& scope, size_t hello_size,
                                         HelloReply& reply) const {
  const std::vector<Address> addresses = ListUnreachableMixers(scope);
  reply.has_eviction_requests =
      !addresses.empty() &&
      (addresses.size() > kMaxEvictionAddresses ||
       kMaxHelloReplyOverhead + GetSerializedSize(reply) + GetSerializedSize(addresses) >=
           hello_size);
  if (!reply.has_eviction_requests)
    reply.eviction_addresses.assign(addresses.begin(), addresses.end());
}

void LoginRegistry::SendAllLogins(NodeId peer) {
  std::vector<Announcement> announcements;
  context_.attachments.ForEachAttachment([&](const Attachment& attachment) {
    if (attachment.role == AttachmentRole::kListener)
      announcements.push_back(MakeAnnouncement(attachment.identity.player_id));
  });
  SendAnnouncements(peer, announcements);
}

TimePoint LoginRegistry::Poll() {
  if (context_.now >= rotation_time_) {
    rotation_time_ = context_.now + kRotationInterval;
    older_logins_ = std::exchange(recent_logins_, {});
  }
  if (!unsent_to_site_.empty()) {
    for (const Member& member : context_.GetMap().GetMembers()) {
      if (member.role == MemberRole::kMixer && member.site == context_.self->site)
        SendAnnouncements(member.id, unsent_to_site_);
    }
    unsent_to_site_.clear();
  }
  if (context_.now >= send_time_) {
    for (const Member& member : context_.GetMap().GetMembers()) {
      if (member.role == MemberRole::kMixer) SendAnnouncements(member.id, unsent_);
    }
    unsent_.clear();
    send_time_ = kDistantFuture;
    tracker_.TrackJoins(context_.now, std::exchange(unsent_joins_, {}));
  }
  for (const auto& [id, earliest_time] : tracker_.TakeAcknowledgedJoins(context_.now)) {
    Attachment* attachment = context_.attachments.FindAttachment(id);
    // A refused join has no earliest time.
    if (attachment == nullptr || attachment->emission.earliest_time == kDistantFuture) continue;
    attachment->emission.earliest_time = earliest_time;
    if (attachment->emission.lease.IsActive())
      context_.attachments.ScheduleService(*attachment, context_.now);
  }
  return send_time_;
}

LoginRegistry::KnownLogin LoginRegistry::FindNewestLogin(PlayerId player_id) const {
  KnownLogin newest;
  for (const auto* logins : {&recent_logins_, &older_logins_}) {
    const auto entry = logins->find(player_id);
    if (entry != logins->end() && entry->second.login > newest.login) newest = entry->second;
  }
  for (const Attachment* attachment : context_.attachments.FindPlayerAttachments(player_id)) {
    if (attachment->login > newest.login) newest = {attachment->login, attachment->hello_arrival};
  }
  return newest;
}

LoginRegistry::Announcement LoginRegistry::MakeAnnouncement(PlayerId player_id) const {
  const KnownLogin newest = FindNewestLogin(player_id);
  return {player_id, newest.login, std::max(context_.now - newest.first_time, 0us)};
}

std::optional<WinningStart> LoginRegistry::FindWinningStart(PlayerId player_id,
                                                            const Login& login) const {
  const Announcement newest = MakeAnnouncement(player_id);
  if (newest.login <= login || newest.login.generation != login.generation) return std::nullopt;
  return WinningStart{newest.login.started_at, newest.age};
}

void LoginRegistry::ReceiveAnnouncements(NodeId sender, ByteView message) {
  std::vector<Announcement> announcements;
  if (!Deserialize(message, announcements)) return;
  std::vector<Announcement> corrections;
  for (const auto& [player_id, login, age, holder_change_stamp] : announcements) {
    ObserveLogin(player_id, login, age);
    if (holder_change_stamp) RecordHolderChange(player_id, login, *holder_change_stamp);
    if (IsSuperseded(player_id, login)) corrections.push_back(MakeAnnouncement(player_id));
  }
  SendAnnouncements(sender, corrections);
}

void LoginRegistry::SendAnnouncements(NodeId peer, const std::vector<Announcement>& announcements) {
  if (announcements.empty()) return;
  context_.network.SendReliableMessage(peer, PeerChannel::kLogin, Serialize(announcements));
}

}  // namespace localemix
