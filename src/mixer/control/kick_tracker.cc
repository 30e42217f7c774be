#include "mixer/control/kick_tracker.h"

#include "map/map_messages.h"
#include "map/reports.h"

namespace localemix {
namespace {

// Between a controller's wall clock and a mixer's.
constexpr Duration kMaxServerClockError = 10s;

}  // namespace

void KickTracker::ObserveToken(UnixTime now, Epoch epoch, const Identity& identity) {
  ApplyNewKicks();  // A newer token replaces the one that such a kick refuses.
  EraseExpiredTokens(now);
  const auto [entry, is_new] = tokens_.try_emplace(identity.player_id);
  ObservedToken& token = entry->second;
  token.expires_at = std::max(token.expires_at, identity.expires_at);
  if (is_new || identity.issued_at > token.issued_at) {
    token = {identity.issued_at, token.expires_at, epoch, now};
  }
}

// Each insertion inspects two entries, so the table stays within twice its unexpired size.
void KickTracker::EraseExpiredTokens(UnixTime now) {
  for (int count = 0; count < 2 && !tokens_.empty(); ++count) {
    auto entry = tokens_.upper_bound(expiry_cursor_);
    if (entry == tokens_.end()) entry = tokens_.begin();
    expiry_cursor_ = entry->first;
    if (entry->second.expires_at <= now) tokens_.erase(entry);
  }
}

void KickTracker::ApplyNewKicks() {
  if (applied_kicks_.GetDigest() == map_.GetKicks().GetDigest()) return;
  for (size_t index = 0; index < RecordTable<KickRecord>::Records::kShardCount; ++index) {
    const auto& shard = map_.GetKicks().GetRecords().GetShard(index);
    if (&shard == &applied_kicks_.GetRecords().GetShard(index)) continue;  // Shared, so unchanged.
    for (const auto& [player_id, kick] : shard) ApplyKick(kick);
  }
  applied_kicks_ = map_.GetKicks();
  report_time_ = kDistantPast;
  absl::erase_if(uncommitted_kicks_, [&](const auto& entry) {
    const KickRecord* kick = applied_kicks_.FindRecord(entry.first);
    return kick == nullptr || kick->MergeTokens(entry.second) == *kick;
  });
}

void KickTracker::ApplyKick(const KickRecord& kick) {
  const auto entry = tokens_.find(kick.id);
  if (entry == tokens_.end()) return;
  const ObservedToken& token = entry->second;
  // A mixer that was cut off learns of a kick late, possibly after the player's next login.
  const UnixTime latest_kick_time = map_.GetSanction(kick.id).kicked_at + kMaxServerClockError;
  if (token.arrival_epoch >= kick.epoch || token.arrival_time > latest_kick_time) return;
  uncommitted_kicks_[kick.id] = {kick.id, kick.epoch, token.issued_at + 1us, token.expires_at};
}

bool KickTracker::IsKicked(const Identity& identity) const {
  const auto entry = uncommitted_kicks_.find(identity.player_id);
  return identity.issued_at < map_.GetRevocationTime(identity.player_id) ||
         (entry != uncommitted_kicks_.end() && identity.issued_at < entry->second.issued_before);
}

void KickTracker::SendReports(TimePoint now) {
  if (now < report_time_) return;
  report_time_ = now + kReportInterval;
  for (const auto& [player_id, kick] : uncommitted_kicks_) {
    network_.SendMessage(map_.GetLeader(), PeerChannel::kMap,
                         Serialize(MapMessage(KickReport{kick})));
  }
}

}  // namespace localemix
