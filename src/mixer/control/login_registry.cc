#include "mixer/control/login_registry.h"

#include <algorithm>

#include "lease/lease_timing.h"

namespace localemix {
namespace {

constexpr size_t kMaxEvictionRequests = 64;
constexpr Duration kJoinBatchInterval = 10ms;
// A login that changes its mixer has been announced before.
constexpr Duration kBatchInterval = 2s;
constexpr Duration kRotationInterval = 60s;
// One group of listeners is announced again in each kBatchInterval. The rest of kRotationInterval
// covers the announcement's delivery.
constexpr uint64_t kRefreshGroupCount = 20;
static_assert(kRefreshGroupCount * kBatchInterval < kRotationInterval);
constexpr Duration kMaxHelloReordering = 2s;
// Also covers a site whose delay this mixer has not measured yet.
constexpr Duration kMinTransitTime = 140ms;
// Beyond a round trip and the pacing, until a reliable message is sent again, with some slack.
constexpr Duration kRetransmissionAllowance = 90ms;

}  // namespace

LoginRegistry::LoginRegistry(const MixerClock& clock, const MixerView& view, PeerNetwork& network,
                             const MapFollower& follower, EventOutbox& events,
                             AttachmentRegistry& attachments, MixerCounters& counters)
    : clock_(clock),
      view_(view),
      network_(network),
      events_(events),
      attachments_(attachments),
      counters_(counters),
      tracker_(network, follower) {
  network.SetHandler(PeerChannel::kLogin, [this](TimePoint, NodeId sender, ByteView message) {
    ReceiveAnnouncements(sender, message);
  });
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
  if (is_new) newest = observed;
  recent_logins_[player_id] = {login, observed.issued_at,
                               std::min(newest.first_time, observed.first_time),
                               std::max(newest.hello_time, observed.hello_time)};
  if (!is_new) return false;
  EvictOlderLogins(player_id, login);
  events_.BroadcastEvent(NewLogin{player_id, ComputeStreamId(login)});
  return true;
}

void LoginRegistry::ObserveHello(const Identity& identity, const Login& login,
                                 TimePoint client_time, Duration client_age) {
  // The clock rates differ by at most 1%. A false age endangers only that player's own leases.
  const Duration age = std::clamp(client_age, 0us, kMaxEvictionDelay) * 99 / 100;
  if (ObserveLogin(identity.player_id, {login, identity.issued_at, clock_.now - age, client_time}))
    unsent_to_site_.push_back({identity.player_id, login, identity.issued_at});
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
  return std::min(kJoinBatchInterval + transit + retransmission, kMaxEvictionDelay);
}

void LoginRegistry::AnnounceJoin(AttachmentRecord& record, bool is_announced) {
  AnnounceLogin(record);
  const TimePoint earliest_time = clock_.now + ComputeEvictionDelay(is_announced);
  unsent_joins_.push_back({record.connection_id, earliest_time});
  record.join_time = std::max(earliest_time, clock_.now - unsent_.back().age + kMaxEvictionDelay);
  send_time_ = std::min(send_time_, clock_.now + kJoinBatchInterval);
}

void LoginRegistry::AnnounceLogin(const AttachmentRecord& record) {
  unsent_.push_back(MakeAnnouncement(record.identity.player_id));
  send_time_ = std::min(send_time_, clock_.now + kBatchInterval);
}

void LoginRegistry::AnnounceHolderChange(const AttachmentRecord& record,
                                         const HolderChange& change) {
  const Member* holder = view_.map.FindMember(change.previous_holder);
  if (holder == nullptr || holder->role != MemberRole::kMixer || holder->id == view_.self.id)
    return;
  SendAnnouncements(holder->id, {{record.identity.player_id, record.login,
                                  record.identity.issued_at, 0us, change.stamp}});
}

void LoginRegistry::RecordHolderChange(PlayerId player_id, const Login& login, TimePoint stamp) {
  for (AttachmentRecord* record : attachments_.FindPlayerRecords(player_id)) {
    if (record->login == login) attachments_.SendCommand(*record, HolderChangeNotice{stamp});
  }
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
  std::vector<Announcement> announcements;
  for (const AttachmentRecord* record : attachments_.GetRecords()) {
    if (record->role == AttachmentRole::kListener)
      announcements.push_back(MakeAnnouncement(record->identity.player_id));
  }
  SendAnnouncements(peer, announcements);
}

void LoginRegistry::RefreshLogins() {
  if (clock_.now < refresh_time_) return;
  refresh_time_ = clock_.now + kBatchInterval;
  refresh_group_ = (refresh_group_ + 1) % kRefreshGroupCount;
  for (const AttachmentRecord* record : attachments_.GetRecords()) {
    if (record->role == AttachmentRole::kListener && !record->is_dismissed &&
        HashInteger(ToInteger(record->identity.player_id)) % kRefreshGroupCount == refresh_group_)
      AnnounceLogin(*record);
  }
}

TimePoint LoginRegistry::Poll() {
  RefreshLogins();
  if (clock_.now >= rotation_time_) {
    rotation_time_ = clock_.now + kRotationInterval;
    older_logins_ = std::exchange(recent_logins_, {});
  }
  if (!unsent_to_site_.empty()) {
    for (const Member& member : view_.map.GetMembers()) {
      if (member.role == MemberRole::kMixer && member.site == view_.self.site)
        SendAnnouncements(member.id, unsent_to_site_);
    }
    unsent_to_site_.clear();
  }
  if (clock_.now >= send_time_) {
    for (const Member& member : view_.map.GetMembers()) {
      if (member.role == MemberRole::kMixer) SendAnnouncements(member.id, unsent_);
    }
    unsent_.clear();
    send_time_ = kDistantFuture;
    tracker_.TrackJoins(clock_.now, std::exchange(unsent_joins_, {}));
  }
  for (const auto& [id, earliest_time] : tracker_.TakeAcknowledgedJoins(clock_.now)) {
    AttachmentRecord* record = attachments_.FindRecord(id);
    if (record == nullptr || !record->join_time) continue;
    // A mixer acknowledges once the eviction is in the mailbox of the older login's core.
    record->join_time = std::min(
        *record->join_time, std::max(earliest_time, clock_.now + AddMaxDrift(kMaxEmissionDelay)));
    attachments_.SendCommand(*record, EvictionResult{*record->join_time});
  }
  return send_time_;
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
  }
  for (const AttachmentRecord* record : attachments_.FindPlayerRecords(player_id))
    add_candidate({record->login, record->identity.issued_at, record->hello_arrival});
  return newest;
}

LoginRegistry::Announcement LoginRegistry::MakeAnnouncement(PlayerId player_id) const {
  const KnownLogin newest = FindNewestLogin(player_id);
  return {player_id, newest.login, newest.issued_at, std::max(clock_.now - newest.first_time, 0us)};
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
  for (const auto& [player_id, login, issued_at, age, holder_change_stamp] : announcements) {
    ObserveLogin(player_id, {login, issued_at, clock_.now - age});
    if (holder_change_stamp) RecordHolderChange(player_id, login, *holder_change_stamp);
    if (IsSuperseded(player_id, login)) corrections.push_back(MakeAnnouncement(player_id));
  }
  SendAnnouncements(sender, corrections);
}

void LoginRegistry::SendAnnouncements(NodeId peer, const std::vector<Announcement>& announcements) {
  if (announcements.empty()) return;
  network_.SendReliableMessage(peer, PeerChannel::kLogin, Serialize(announcements));
}

}  // namespace localemix
