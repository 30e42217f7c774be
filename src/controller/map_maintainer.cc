#include "controller/map_maintainer.h"

#include "map/reports.h"

namespace localemix {

void MapMaintainer::HandleKickReport(const KickRecord& report) {
  KickRecord& merged = reports_[report.id];
  merged = report.MergeTokens(merged);
}

std::optional<MapChange> MapMaintainer::TakeChange(UnixTime now) {
  MapChange change;
  for (const auto& [player_id, report] : std::exchange(reports_, {})) {
    const KickRecord* kick = map_.GetKicks().FindRecord(player_id);
    if (kick != nullptr && kick->MergeTokens(report) != *kick) {
      change.kicks.upserted.push_back(kick->MergeTokens(report));
    }
  }
  if (change.kicks.IsEmpty() && now >= next_scan_time_) {
    next_scan_time_ = now + kReportInterval;  // Commits no more often than the solver does.
    shard_index_ = (shard_index_ + 1) % RecordTable<PlayerSanction>::Records::kShardCount;
    RemoveExpiredKicks(now, change);
    RemoveExpiredReceipts(now, change);
  }
  if (change.kicks.IsEmpty() && change.receipts.IsEmpty()) return std::nullopt;
  return change;
}

void MapMaintainer::RemoveExpiredKicks(UnixTime now, MapChange& change) const {
  for (auto [player_id, record] : map_.GetSanctions().GetRecords().GetShard(shard_index_)) {
    const UnixTime kicked_at = std::exchange(record.sanction.kicked_at, {});
    if (kicked_at == UnixTime{}) continue;
    const KickRecord* kick = map_.GetKicks().FindRecord(player_id);
    // A kick of format version 1 has no record of its tokens' lifetime, and was permanent.
    if (kick == nullptr || now < kick->expires_at + kRetention.expired_kick) continue;
    change.kicks.removed.push_back(player_id);
    if (record.sanction == Sanction{}) {
      change.sanctions.removed.push_back(player_id);
    } else {
      change.sanctions.upserted.push_back(record);
    }
  }
}

void MapMaintainer::RemoveExpiredReceipts(UnixTime now, MapChange& change) const {
  const auto& receipts = map_.GetReceipts().GetRecords();
  if (receipts.size() <= kMinReceiptCount) return;
  std::vector<CommandReceipt> shard;
  for (const auto& entry : receipts.GetShard(shard_index_)) shard.push_back(entry.second);
  std::ranges::sort(shard, std::greater(), &CommandReceipt::retained_until);
  constexpr size_t kShardCount = RecordTable<CommandReceipt>::Records::kShardCount;
  for (size_t index = kMinReceiptCount / kShardCount; index < shard.size(); ++index) {
    if (shard[index].retained_until <= now) change.receipts.removed.push_back(shard[index].id);
  }
}

}  // namespace localemix
