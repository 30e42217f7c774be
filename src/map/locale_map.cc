#include "map/locale_map.h"

namespace localemix {

bool LocaleMap::ApplyDelta(const MapDelta& delta) {
  if (delta.epoch <= epoch_) return false;
  if (delta.IsSnapshot()) {
    *this = LocaleMap();
  } else if (delta.base_epoch != epoch_ || delta.base_digest != GetDigest()) {
    return false;
  }
  ApplyChange(delta.change);
  epoch_ = delta.epoch;
  return true;
}

void LocaleMap::ApplyChange(const MapChange& change) {
  if (change.history) history_.GetMutable() = change.history;
  leader_ = change.leader.value_or(leader_);
  policy_ = change.policy.value_or(policy_);
  world_settings_ = change.world_settings.value_or(world_settings_);
  sites_.ApplyChange(change.sites);
  ApplySanctions(change.sanctions);
  kicks_.ApplyChange(change.kicks);
  receipts_.ApplyChange(change.receipts);
  placement_.ApplyChange(change.placement);
  if (!change.members.IsEmpty()) {
    for (const NodeId id : change.members.removed) {
      const Member* member = FindMember(id);
      if (member != nullptr && history_->has_value()) {
        history_.GetMutable()->AddRemovedMember({id, member->peer_address});
      }
    }
    members_.ApplyChange(change.members);
    ordered_members_.GetMutable() = members_.ListRecords();
    site_mixers_.GetMutable().SetMembers(*ordered_members_);
  }
}

void LocaleMap::ApplySanctions(const TableChange<PlayerSanction>& change) {
  for (const PlayerId player_id : change.removed) {
    muted_or_banned_count_ -= GetSanction(player_id).IsMutedOrBanned();
    sanctions_.EraseRecord(player_id);
  }
  for (const PlayerSanction& record : change.upserted) {
    muted_or_banned_count_ -= GetSanction(record.id).IsMutedOrBanned();
    muted_or_banned_count_ += record.sanction.IsMutedOrBanned();
    sanctions_.PutRecord(record);
  }
}

MapDelta LocaleMap::MakeDelta(MapChange change) const {
  return {.epoch = Epoch{ToInteger(epoch_) + 1},
          .base_epoch = epoch_,
          .base_digest = GetDigest(),
          .change = std::move(change)};
}

MapDelta LocaleMap::MakeSnapshot() const {
  MapDelta snapshot{.epoch = epoch_, .change = ExportConfiguration()};
  snapshot.change.leader = leader_;
  snapshot.change.placement = placement_.ExportContents();
  snapshot.change.receipts.upserted = receipts_.ListRecords();
  snapshot.change.history = *history_;
  return snapshot;
}

MapHistory LocaleMap::GetHistory() const {
  MapHistory history = history_->value_or(MapHistory{});
  if (history.branches.empty()) history.branches.emplace_back();
  history.branches.back().last_epoch = epoch_;
  return history;
}

MapChange LocaleMap::ExportConfiguration() const {
  MapChange change = ExportServers();
  change.policy = policy_;
  change.world_settings = world_settings_;
  change.sanctions.upserted = sanctions_.ListRecords();
  change.kicks.upserted = kicks_.ListRecords();
  return change;
}

MapChange LocaleMap::ExportServers() const {
  return {.sites = {.upserted = sites_.ListRecords()}, .members = {.upserted = *ordered_members_}};
}

Digest LocaleMap::GetDigest() const {
  // The tables that format version 1 lacks add 0 while empty, so its deltas keep their base
  // digests.
  return kicks_.GetDigest() + receipts_.GetDigest() +
         ComputeDigest(std::array{ComputeDigest(leader_), ComputeDigest(policy_),
                                  ComputeDigest(world_settings_), sites_.GetDigest(),
                                  members_.GetDigest(), sanctions_.GetDigest(),
                                  placement_.GetDigest()});
}

Digest LocaleMap::GetConfigurationDigest() const {
  return ComputeDigest(std::array{ComputeDigest(policy_), ComputeDigest(world_settings_),
                                  sites_.GetDigest(), members_.GetDigest(), sanctions_.GetDigest(),
                                  kicks_.GetDigest()});
}

std::string_view LocaleMap::GetSiteName(SiteId site) const {
  const Site* record = sites_.FindRecord(site);
  return record == nullptr ? std::string_view() : record->name;
}

Sanction LocaleMap::GetSanction(PlayerId player_id) const {
  const PlayerSanction* record = sanctions_.FindRecord(player_id);
  return record == nullptr ? Sanction{} : record->sanction;
}

UnixTime LocaleMap::GetRevocationTime(PlayerId player_id) const {
  const KickRecord* kick = kicks_.FindRecord(player_id);
  // A kick of format version 1 has only its own time.
  return kick == nullptr ? GetSanction(player_id).kicked_at : kick->issued_before;
}

}  // namespace localemix
