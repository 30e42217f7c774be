#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "map/map_delta.h"
#include "map/site_mixers.h"

namespace localemix {

struct Assignment {
  NodeId owner = kNoNode;  // kNoNode: the map has no opinion, and the listener stays.
  bool is_override = false;
};

// One epoch of the cluster's replicated state: membership, locales, shards, overrides, sanctions
// and settings. A copy takes constant time and is a snapshot that another thread may read.
class LocaleMap {
 public:
  // Returns false, and changes nothing, unless `delta` is a newer snapshot or is based on exactly
  // this map.
  [[nodiscard]] bool ApplyDelta(const MapDelta& delta);
  // Returns the delta that applies `change` as the next epoch.
  MapDelta MakeDelta(MapChange change) const;
  MapDelta MakeSnapshot() const;
  // Returns everything that operators have set, as a change to the empty map. That excludes the
  // leader, the placement, the receipts and the history.
  MapChange ExportConfiguration() const;
  MapChange ExportServers() const;  // Only the sites and members.
  // Ends with the current epoch.
  MapHistory GetHistory() const;

  Epoch GetEpoch() const { return epoch_; }
  // Covers all contents but the epoch and the history. Takes constant time.
  Digest GetDigest() const;
  // Covers what ExportConfiguration returns. Takes constant time.
  Digest GetConfigurationDigest() const;
  MapVersion GetVersion() const { return {epoch_, GetDigest()}; }
  NodeId GetLeader() const { return leader_; }
  Policy GetPolicy() const { return policy_; }
  const WorldSettings& GetWorldSettings() const { return world_settings_; }
  const RecordTable<Site>& GetSites() const { return sites_; }
  // Empty for an unknown site.
  std::string_view GetSiteName(SiteId site) const;
  // Mixers and controllers, ordered by ID.
  std::span<const Member> GetMembers() const { return *ordered_members_; }
  // Changes whenever GetMembers does.
  Digest GetMembersDigest() const { return members_.GetDigest(); }
  const Member* FindMember(NodeId id) const { return members_.FindRecord(id); }
  const RecordTable<PlayerSanction>& GetSanctions() const { return sanctions_; }
  Sanction GetSanction(PlayerId player_id) const;
  size_t GetMutedOrBannedCount() const { return muted_or_banned_count_; }
  const RecordTable<KickRecord>& GetKicks() const { return kicks_; }
  // The player's tokens that were issued before this time, on the backend's clock, are refused.
  UnixTime GetRevocationTime(PlayerId player_id) const;
  const RecordTable<CommandReceipt>& GetReceipts() const { return receipts_; }
  const PlacementMap& GetPlacement() const { return placement_; }

  // Never names an owner that is draining or no longer a member.
  Assignment FindAssignment(const ListenerKey& listener) const;
  // The mixer of `site` that serves the listener's part of the world, or kNoNode if the site has
  // none. Standbys and second uplinks attach to it, which keeps their subscriptions local.
  NodeId FindSiteMixer(const ListenerKey& listener, SiteId site) const;
  // The same among the mixers that are `is_eligible`. Neighbours get the same substitute.
  NodeId FindSiteMixer(const ListenerKey& listener, SiteId site, MixerFilter is_eligible) const;
  const SiteMixers& GetSiteMixers() const { return *site_mixers_; }
  // The nearest site with capacity for a player with `delays`, should `owner_site` be lost. Empty
  // if the player reaches no other site.
  std::optional<SiteId> FindStandbySite(PlayerId player_id, SiteDelays delays,
                                        SiteId owner_site) const;

 private:
  void ApplyChange(const MapChange& change);
  void ApplySanctions(const TableChange<PlayerSanction>& change);

  Epoch epoch_{};
  CopyOnWrite<std::optional<MapHistory>> history_;
  NodeId leader_ = kNoNode;
  Policy policy_ = Policy::kDeadline;
  WorldSettings world_settings_;
  RecordTable<Site> sites_;
  RecordTable<Member> members_;
  RecordTable<PlayerSanction> sanctions_;
  RecordTable<KickRecord> kicks_;
  RecordTable<CommandReceipt> receipts_;
  PlacementMap placement_;
  size_t muted_or_banned_count_ = 0;
  // Derived from `members_`.
  CopyOnWrite<std::vector<Member>> ordered_members_;
  CopyOnWrite<SiteMixers> site_mixers_;
};

}  // namespace localemix
