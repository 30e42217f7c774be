#include "mixer/control/kick_tracker.h"

#include "map/map_messages.h"
#include "map/reports.h"

namespace localemix {
namespace {

// Between a controller's wall clock and a mixer's.
constexpr Duration kMaxServerClockError = 10s;
constexpr Duration kTokenBatchInterval = 100ms;
constexpr size_t kMaxSentTokenCount = 1'000'000;  // They fit in one message.

}  // namespace

KickTracker::KickTracker(const MixerClock& clock, const MapFollower& follower, PeerNetwork& network,
                         RecordStore& store)
    : clock_(clock),
      follower_(follower),
      map_(follower.GetMap()),
      network_(network),
      store_(store) {
  for (const Bytes& record : store.TakeLoadedRecords()) {
    ObservedToken token;
    if (!Deserialize(record, token)) continue;
    tokens_.FindOrAddValue(UnixTime{}, token.player_id) = token;
    recent_tokens_.emplace(token.issued_at, token.player_id);
  }
  network.SetHandler(PeerChannel::kUsedToken,
                     [this](TimePoint, NodeId, ByteView message) { ReceiveTokens(message); });
}

void KickTracker::ObserveToken(Epoch epoch, const Identity& identity) {
  // Each Hello repeats its token.
  if (const ObservedToken* stored = tokens_.FindValue(identity.player_id);
      stored != nullptr && identity.issued_at <= stored->issued_at &&
      identity.expires_at <= stored->expires_at)
    return ApplyNewKicks();
  StoreToken({identity.player_id, identity.issued_at, identity.expires_at, epoch,
              EstimateLeaderTime(clock_.now), clock_.now});
}

void KickTracker::ShareToken(PlayerId player_id, std::span<const NodeId> home_ids) {
  const ObservedToken* token = tokens_.FindValue(player_id);
  if (token == nullptr || token->issued_at <= token->arrival_time) return;
  for (const NodeId id : home_ids) unsent_tokens_[id].push_back(*token);
}

void KickTracker::StoreToken(const ObservedToken& token) {
  ApplyNewKicks();  // A newer token replaces the one that such a kick refuses.
  ObservedToken& stored = tokens_.FindOrAddValue(clock_.GetUnixTime(), token.player_id);
  const UnixTime expires_at = std::max(stored.expires_at, token.expires_at);
  const bool is_newer = stored.expires_at == UnixTime{} || token.issued_at > stored.issued_at;
  const bool is_changed = is_newer || expires_at > stored.expires_at;
  if (is_newer) {
    stored = token;
    recent_tokens_.emplace(token.issued_at, token.player_id);
    EraseOldRecentTokens();
  }
  stored.expires_at = expires_at;
  if (is_changed && stored.issued_at > EstimateLeaderTime(clock_.now))
    store_.StoreRecord(ToInteger(stored.player_id), expires_at, Serialize(stored));
}

void KickTracker::EraseOldRecentTokens() {
  const UnixTime earliest_kick_time = clock_.GetUnixTime() - kMaxServerClockError;
  while (!recent_tokens_.empty() && recent_tokens_.begin()->first <= earliest_kick_time)
    recent_tokens_.erase(recent_tokens_.begin());
}

void KickTracker::ReceiveTokens(ByteView message) {
  std::vector<ObservedToken> tokens;
  if (!Deserialize(message, tokens)) return;
  for (const ObservedToken& token : tokens) StoreToken(token);
}

void KickTracker::SendPostdatedTokens(NodeId peer) {
  EraseOldRecentTokens();
  std::vector<ObservedToken> tokens;
  for (const auto& [issued_at, player_id] : recent_tokens_) {
    const ObservedToken* token = tokens_.FindValue(player_id);
    if (token != nullptr && token->issued_at == issued_at && tokens.size() < kMaxSentTokenCount)
      tokens.push_back(*token);
  }
  if (!tokens.empty())
    network_.SendReliableMessage(peer, PeerChannel::kUsedToken, Serialize(tokens));
}

UnixTime KickTracker::EstimateLeaderTime(TimePoint time) const {
  return follower_.ToLeaderTime(time).value_or(clock_.GetUnixTime() + (time - clock_.now));
}

void KickTracker::ApplyNewKicks() {
  if (applied_kicks_.GetDigest() == map_.GetKicks().GetDigest()) return;
  for (size_t index = 0; index < RecordTable<KickRecord>::Records::kShardCount; ++index) {
    const auto& shard = map_.GetKicks().GetRecords().GetShard(index);
    if (&shard == &applied_kicks_.GetRecords().GetShard(index)) continue;  // Shared, so unchanged.
    for (const auto& [player_id, kick] : shard) {
      const KickRecord* applied = applied_kicks_.FindRecord(player_id);
      if (applied == nullptr || applied->epoch != kick.epoch) ApplyKick(kick);
    }
  }
  applied_kicks_ = map_.GetKicks();
  report_time_ = kDistantPast;
  absl::erase_if(uncommitted_kicks_, [&](const auto& entry) {
    const KickRecord* kick = applied_kicks_.FindRecord(entry.first);
    return kick == nullptr || kick->MergeTokens(entry.second) == *kick;
  });
}

void KickTracker::ApplyKick(const KickRecord& kick) {
  const ObservedToken* stored = tokens_.FindValue(kick.id);
  if (stored == nullptr) return;
  const ObservedToken& token = *stored;
  // The player's next login can arrive before the kick does, so an older epoch is not enough.
  const UnixTime arrival_time =
      token.local_arrival ? EstimateLeaderTime(*token.local_arrival) : token.arrival_time;
  if (token.arrival_epoch >= kick.epoch || arrival_time > map_.GetSanction(kick.id).kicked_at)
    return;
  uncommitted_kicks_[kick.id] = {kick.id, kick.epoch, token.issued_at + 1us, token.expires_at};
}

bool KickTracker::IsKicked(const Identity& identity) const {
  const auto entry = uncommitted_kicks_.find(identity.player_id);
  return identity.issued_at < map_.GetRevocationTime(identity.player_id) ||
         (entry != uncommitted_kicks_.end() && identity.issued_at < entry->second.issued_before);
}

void KickTracker::SendReports() {
  if (!unsent_tokens_.empty() && clock_.now >= token_send_time_) {
    token_send_time_ = clock_.now + kTokenBatchInterval;
    for (const auto& [id, tokens] : std::exchange(unsent_tokens_, {}))
      network_.SendReliableMessage(id, PeerChannel::kUsedToken, Serialize(tokens));
  }
  if (clock_.now < report_time_) return;
  report_time_ = clock_.now + kReportInterval;
  network_.SendMessage(map_.GetLeader(), PeerChannel::kMap,
                       Serialize(MapMessage(TimeRequest{clock_.now})));
  for (const auto& [player_id, kick] : uncommitted_kicks_) {
    network_.SendMessage(map_.GetLeader(), PeerChannel::kMap,
                         Serialize(MapMessage(KickReport{kick})));
  }
}

}  // namespace localemix
