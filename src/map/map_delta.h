#pragma once

#include <optional>
#include <string>

#include "map/placement_map.h"
#include "map/policy.h"
#include "protocol/media.h"
#include "protocol/member.h"

namespace localemix {

// The first byte of every encoded MapDelta.
inline constexpr uint8_t kMapFormatVersion = 1;
inline constexpr Epoch kNoEpoch{0};

struct MapVersion {
  Epoch epoch{};
  Digest digest = 0;
  bool operator==(const MapVersion&) const = default;
};

struct Site {
  SiteId id{};
  std::string name;
  LOCALEMIX_FIELDS(id, name)
  bool operator==(const Site&) const = default;
};

// What a moderator has decided about one player.
struct Sanction {
  bool is_muted = false;
  bool is_banned = false;
  UnixTime kicked_at{};  // Tokens issued before this time are refused.
  LOCALEMIX_FIELDS(is_muted, is_banned, kicked_at)
  bool operator==(const Sanction&) const = default;
};

struct PlayerSanction {
  PlayerId id{};
  Sanction sanction;
  LOCALEMIX_FIELDS(id, sanction)
  bool operator==(const PlayerSanction&) const = default;
};

struct MapChange {
  std::optional<NodeId> leader;
  std::optional<Policy> policy;
  std::optional<WorldSettings> world_settings;
  TableChange<Site> sites;
  TableChange<Member> members;
  TableChange<PlayerSanction> sanctions;
  PlacementChange placement;
  LOCALEMIX_FIELDS(leader, policy, world_settings, sites, members, sanctions, placement)
};

// Turns the map of `base_epoch` into that of `epoch`. A snapshot is a delta from the empty map: it
// replaces any older map.
struct MapDelta {
  Epoch epoch{};
  Epoch base_epoch{};
  Digest base_digest = 0;    // Unused in a snapshot.
  uint64_t proposal_id = 0;  // Lets the proposer recognize its commit after a timeout.
  MapChange change;
  LOCALEMIX_FIELDS(epoch, base_epoch, base_digest, proposal_id, change)

  bool IsSnapshot() const { return base_epoch == kNoEpoch; }
};

// The encoding in the store, on the wire and in backups.
Bytes EncodeDelta(const MapDelta& delta);
Result<MapDelta> DecodeDelta(ByteView bytes);

}  // namespace localemix
