#include "mixer/control/login_registry.h"

#include <algorithm>

#include "lease/lease_timing.h"

namespace localemix {
namespace {

constexpr size_t kMaxEvictionRequests = 64;
constexpr Duration kMaxHelloReordering = 2s;
// Also covers a site whose delay this mixer has not measured yet.
constexpr Duration kMinTransitTime = 140ms;
// Beyond a round trip and the pacing, until a reliable message is sent again, with some slack.
constexpr Duration kRetransmissionAllowance = 90ms;

}  // namespace

LoginRegistry::LoginRegistry(const MixerClock& clock, const MixerView& view, PeerNetwork& network,
                             const MapFollower& follower, HomeNetwork& homes,
                             RegistrationTable& registrations, EventOutbox& events,
                             AttachmentRegistry& attachments, MixerCounters& counters)
    : clock_(clock),
      view_(view),
      network_(network),
      follower_(follower),
      homes_(homes),
      registrations_(registrations),
      events_(events),
      attachments_(attachments),
      counters_(counters),
      forwarder_(clock, homes, registrations) {
  homes.AddHandler(std::bind_front(&LoginRegistry::ReceiveMessage, this));
}

void LoginRegistry::EvictOlderLogins(PlayerId player_id, const Login& login) {
  for (AttachmentRecord* record : attachments_.FindPlayerRecords(player_id)) {
    if (record->login >= login || std::exchange(record->is_dismissed, true)) continue;
    ++counters_.evictions;
    attachments_.SendCommand(
        *record, Dismissal{DisconnectReason::kEvicted, FindWinningStart(player_id, record->login)});
  }
}

bool LoginRegistry::ObserveLogin(PlayerId player_id, const KnownLogin& observed) {
  const Login& login = observed.login;
  KnownLogin newest = FindNewestLogin(player_id);
  if (login < newest.login || observed.issued_at < view_.map.GetRevocationTime(player_id))
    return false;
  const bool is_new = newest.login < login;
  const bool is_replacement = is_new && newest.login != Login{};
  if (is_new) newest = observed;
  recent_logins_[player_id] = {login, observed.issued_at,
                               std::min(newest.first_time, observed.first_time),
                               std::max(newest.hello_time, observed.hello_time)};
  if (!is_new) return false;
  EvictOlderLogins(player_id, login);
  forwarder_.ForwardLogin(MakeAnnouncement(player_id));
  events_.BroadcastEvent(NewLogin{player_id, ComputeStreamId(login)});
  if (is_replacement && homes_.GetTable().IsHome(player_id, view_.self)) {
    for (const NodeId id : homes_.GetTable().GetSiteMixers(view_.self.site)) {
      if (id != view_.self.id)
        homes_.GetUrgentMessage(id).replacements.push_back({player_id, login});
    }
  }
  return true;
}

void LoginRegistry::ObserveHello(const Identity& identity, const Login& login,
                                 TimePoint client_time, Duration client_age) {
  // The clock rates differ by at most 1%. A false age endangers only that player's own leases.
  const Duration age = std::clamp(client_age, 0us, kMaxEvictionDelay) * 99 / 100;
  if (!ObserveLogin(identity.player_id, {login, identity.issued_at, clock_.now - age, client_time}))
    return;
  const LoginAnnouncement announcement{identity.player_id, login, identity.issued_at};
  for (const auto& home : homes_.GetTable().ListSiteHomes(identity.player_id, view_.self.site)) {
    if (home.id != view_.self.id) homes_.GetUrgentMessage(home.id).logins.push_back(announcement);
    BypassUnreachableHome(home, announcement);
  }
}

void LoginRegistry::BypassUnreachableHome(const HomeTable::Home& home,
                                          const LoginAnnouncement& announcement) {
  if (network_.IsReachable(home.id)) return;
  for (const NodeId id : homes_.GetTable().GetSiteMixers(home.site)) {
    if (id != view_.self.id && network_.IsReachable(id))
      homes_.GetUrgentMessage(id).logins.push_back(announcement);
  }
}

bool LoginRegistry::IsReplayed(PlayerId player_id, const Login& login,
                               TimePoint client_time) const {
  const KnownLogin newest = FindNewestLogin(player_id);
  return login == newest.login && client_time + kMaxHelloReordering < newest.hello_time;
}

Duration LoginRegistry::ComputeEvictionDelay(bool is_announced) const {
  CompactDelay longest = 0;
  for (const CompactDelay delay : view_.site_delays.delays) {
    if (delay < kUnreachable) longest = std::max(longest, delay);
  }
  const Duration transit =
      std::max(FromCompactDelay(longest), kMinTransitTime) + network_.GetMaxPacingDelay() / 2;
  const Duration retransmission = is_announced ? 0us : 2 * transit + kRetransmissionAllowance;
  return transit + retransmission + HomeNetwork::kSiteBatchInterval;
}

void LoginRegistry::AnnounceJoin(AttachmentRecord& record, bool is_announced) {
  const LoginAnnouncement announcement = MakeAnnouncement(record.identity.player_id);
  TimePoint send_time = clock_.now;
  for (const auto& home : homes_.GetTable().ListHomes(announcement.player_id)) {
    send_time = std::max(send_time, homes_.GetUrgentSendTime(home.id));
    homes_.GetUrgentMessage(home.id).joins.push_back(announcement);
    record.eviction.unconfirmed_homes.push_back(home.id);
    BypassUnreachableHome(home, announcement);
  }
  for (const NodeId id : homes_.GetDivergentMixers())
    homes_.GetUrgentMessage(id).logins.push_back(announcement);
  record.eviction.table_digest = homes_.GetTable().GetDigest();
  record.eviction.earliest_time =
      std::min(send_time + ComputeEvictionDelay(is_announced), clock_.now + kMaxEvictionDelay);
  record.join_time =
      std::max(record.eviction.earliest_time, clock_.now - announcement.age + kMaxEvictionDelay);
}

void LoginRegistry::AnnounceLogin(const AttachmentRecord& record) {
  const LoginAnnouncement announcement = MakeAnnouncement(record.identity.player_id);
  for (const auto& home : homes_.GetTable().ListHomes(announcement.player_id))
    homes_.GetDeferredMessage(home.id).logins.push_back(announcement);
}

void LoginRegistry::AnnounceHolderChange(const AttachmentRecord& record,
                                         const HolderChange& change) {
  const Member* holder = view_.map.FindMember(change.previous_holder);
  if (holder == nullptr || holder->role != MemberRole::kMixer || holder->id == view_.self.id)
    return;
  homes_.GetUrgentMessage(holder->id)
      .logins.push_back(
          {record.identity.player_id, record.login, record.identity.issued_at, 0us, change.stamp});
}

std::vector<Address> LoginRegistry::ListUnreachableMixers(const AddressScope& scope) const {
  std::vector<Address> addresses;
  for (const Member& member : view_.map.GetMembers()) {
    if (member.role == MemberRole::kMixer && !network_.IsReachable(member.id) &&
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
  const Member* mixer = view_.map.FindMember(peer);
  if (mixer == nullptr || peer == view_.self.id) return;
  for (const AttachmentRecord* record : attachments_.GetRecords()) {
    const PlayerId player_id = record->identity.player_id;
    if (record->role == AttachmentRole::kListener && homes_.GetTable().IsHome(player_id, *mixer))
      homes_.GetUrgentMessage(peer).logins.push_back(MakeAnnouncement(player_id));
  }
}

void LoginRegistry::Poll() {
  if (clock_.now >= rotation_time_) {
    rotation_time_ = clock_.now + kLoginRotationInterval;
    older_logins_ = std::exchange(recent_logins_, {});
    registrations_.RotateRegistrations();
  }
  forwarder_.Poll();
  // A newer epoch may have further mixers.
  if (view_.map.GetEpoch() < follower_.GetHighestSeenEpoch()) return;
  for (const ConnectionId id : std::exchange(confirmed_joins_, {})) {
    AttachmentRecord* record = attachments_.FindRecord(id);
    if (record == nullptr || !record->join_time ||
        record->eviction.table_digest != homes_.GetTable().GetDigest())
      continue;
    // A mixer confirms once the eviction is in the mailbox of the older login's core.
    record->join_time = std::min(
        *record->join_time,
        std::max(record->eviction.earliest_time, clock_.now + AddMaxDrift(kMaxEmissionDelay)));
    attachments_.SendCommand(*record, EvictionResult{*record->join_time});
  }
}

LoginRegistry::KnownLogin LoginRegistry::FindNewestLogin(PlayerId player_id) const {
  KnownLogin newest;
  const UnixTime revocation_time = view_.map.GetRevocationTime(player_id);
  const auto add_candidate = [&](const KnownLogin& known) {
    if (known.login > newest.login && known.issued_at >= revocation_time) newest = known;
  };
  for (const auto* logins : {&recent_logins_, &older_logins_}) {
    const auto entry = logins->find(player_id);
    if (entry != logins->end()) add_candidate(entry->second);
    // ObserveLogin has compared it with the rest.
    if (logins == &recent_logins_ && newest.login != Login{}) return newest;
  }
  for (const AttachmentRecord* record : attachments_.FindPlayerRecords(player_id))
    add_candidate({record->login, record->identity.issued_at, record->hello_arrival});
  return newest;
}

LoginAnnouncement LoginRegistry::MakeAnnouncement(PlayerId player_id) const {
  const KnownLogin newest = FindNewestLogin(player_id);
  return {player_id, newest.login, newest.issued_at, std::max(clock_.now - newest.first_time, 0us)};
}

std::optional<WinningStart> LoginRegistry::FindWinningStart(PlayerId player_id,
                                                            const Login& login) const {
  const LoginAnnouncement newest = MakeAnnouncement(player_id);
  if (newest.login <= login || newest.login.generation != login.generation) return std::nullopt;
  return WinningStart{newest.login.started_at, newest.age};
}

void LoginRegistry::ReceiveAnnouncement(NodeId sender, const LoginAnnouncement& announcement) {
  const auto& [player_id, login, issued_at, age, holder_change_stamp] = announcement;
  if (!ObserveLogin(player_id, {login, issued_at, clock_.now - age}) && sender != view_.self.id &&
      IsSuperseded(player_id, login))
    homes_.GetUrgentMessage(sender).logins.push_back(MakeAnnouncement(player_id));
  if (!holder_change_stamp) return;
  for (AttachmentRecord* record : attachments_.FindPlayerRecords(player_id)) {
    if (record->login == login)
      attachments_.SendCommand(*record, HolderChangeNotice{*holder_change_stamp});
  }
}

void LoginRegistry::ReceiveMessage(NodeId sender, const HomeMessage& message) {
  for (const LoginAnnouncement& login : message.logins) ReceiveAnnouncement(sender, login);
  for (const LoginAnnouncement& join : message.joins) {
    const bool was_known = !(FindNewestLogin(join.player_id).login < join.login);
    ReceiveAnnouncement(sender, join);
    // The end of a session may have discarded the first copy.
    if (was_known) forwarder_.ForwardLogin(MakeAnnouncement(join.player_id));
    forwarder_.ConfirmJoin(sender, {join.player_id, join.login});
  }
  for (const PlayerLogin& join : message.confirmed_joins) RecordConfirmation(sender, join);
  for (const LoginAnnouncement& eviction : message.evictions) {
    ReceiveAnnouncement(sender, eviction);
    // Otherwise a kick has revoked it, and it has evicted nothing.
    if (FindNewestLogin(eviction.player_id).login >= eviction.login)
      homes_.GetUrgentMessage(sender).confirmed_evictions.push_back(
          {eviction.player_id, eviction.login});
  }
  for (const PlayerLogin& login : message.confirmed_evictions)
    forwarder_.RecordEviction(sender, login);
  for (const auto& [player_id, login] : message.replacements)
    events_.BroadcastEvent(NewLogin{player_id, ComputeStreamId(login)});
}

void LoginRegistry::RecordConfirmation(NodeId home_id, const PlayerLogin& join) {
  for (AttachmentRecord* record : attachments_.FindPlayerRecords(join.player_id)) {
    std::vector<NodeId>& homes = record->eviction.unconfirmed_homes;
    if (record->login == join.login && std::erase(homes, home_id) > 0 && homes.empty())
      confirmed_joins_.push_back(record->connection_id);
  }
}

}  // namespace localemix
