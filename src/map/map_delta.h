#pragma once

#include <optional>
#include <string>

#include "map/map_history.h"
#include "map/placement_map.h"
#include "map/policy.h"
#include "protocol/media.h"
#include "protocol/member.h"

namespace localemix {

// The first byte of an encoded MapDelta. One without a history or a CapacitySource has version 2.
// DecodeDelta reads every earlier version.
inline constexpr uint8_t kMapFormatVersion = 4;
inline constexpr Epoch kNoEpoch{0};

struct MapVersion {
  Epoch epoch{};
  Digest digest = 0;
  bool operator==(const MapVersion&) const = default;
};

// Equals that of format version 1 while the member has none of the later fields.
Digest ComputeDigest(const Member& member);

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
  UnixTime kicked_at{};  // On a controller's clock. 0 if the player is not kicked.
  LOCALEMIX_FIELDS(is_muted, is_banned, kicked_at)
  bool operator==(const Sanction&) const = default;

  bool IsMutedOrBanned() const { return is_muted || is_banned; }
};

struct PlayerSanction {
  PlayerId id{};
  Sanction sanction;
  LOCALEMIX_FIELDS(id, sanction)
  bool operator==(const PlayerSanction&) const = default;
};

// Which tokens a player's latest kick refuses. The backend's clock may differ from the servers', so
// mixers report the tokens that they had seen before `epoch`, and the leader extends the record.
struct KickRecord {
  PlayerId id{};
  Epoch epoch{};             // Of the kick's commit.
  UnixTime issued_before{};  // On the backend's clock. Tokens issued earlier are refused.
  UnixTime expires_at{};     // When the last of those tokens expires.
  LOCALEMIX_FIELDS(id, epoch, issued_before, expires_at)
  bool operator==(const KickRecord&) const = default;

  // Returns this record, extended by the tokens of `other` if that describes the same kick.
  KickRecord MergeTokens(const KickRecord& other) const {
    if (other.epoch != epoch) return *this;
    return {id, epoch, std::max(issued_before, other.issued_before),
            std::max(expires_at, other.expires_at)};
  }
};

// Records that a command with an idempotency key was committed. It is part of that command's delta,
// so every later leader recognizes a retry.
struct CommandReceipt {
  Digest id = 0;  // Of the idempotency key.
  Digest request_digest = 0;
  UnixTime retained_until{};  // At least.
  LOCALEMIX_FIELDS(id, request_digest, retained_until)
};

struct MapChange {
  std::optional<NodeId> leader;
  std::optional<Policy> policy;
  std::optional<WorldSettings> world_settings;
  TableChange<Site> sites;
  TableChange<Member> members;
  TableChange<PlayerSanction> sanctions;
  PlacementChange placement;
  // Format version 1 ends here.
  TableChange<KickRecord> kicks;
  TableChange<CommandReceipt> receipts;
  LOCALEMIX_FIELDS(leader, policy, world_settings, sites, members, sanctions, placement, kicks,
                   receipts)
  std::optional<MapHistory> history;  // Format versions 3 and 4 append it to the MapDelta.

  // True if it holds only an election or a placement, which a leader would make again.
  bool IsRecomputable() const {
    return !policy && !world_settings && sites.IsEmpty() && members.IsEmpty() &&
           sanctions.IsEmpty() && kicks.IsEmpty() && receipts.IsEmpty();
  }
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
// Returns the epoch of an encoded snapshot in constant time, or nullopt for anything else.
std::optional<Epoch> PeekSnapshotEpoch(ByteView bytes);

}  // namespace localemix
