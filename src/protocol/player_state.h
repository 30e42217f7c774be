#pragma once

// What the backend asserts about a player, and the order of those assertions.

#include <optional>
#include <vector>

#include "base/geometry.h"
#include "base/ids.h"
#include "base/result.h"
#include "base/time.h"
#include "protocol/channel_membership.h"
#include "protocol/voice_reach.h"

namespace localemix {

inline constexpr size_t kMaxSignedListSize = 32;
inline constexpr float kMaxSpeedLimit = 1000;  // Metres per second.

// Identifies one teleport of a player. A token and a full update count as unnumbered teleports.
struct TeleportStamp {
  uint32_t id = 0;     // The game's number. An unnumbered teleport keeps the highest one so far.
  UnixTime version{};  // When the backend signed it. A numbered one follows its token.
  bool is_numbered = false;
  bool is_direct = false;     // It reached the cluster without the game, which may not know of it.
  uint64_t token_digest = 0;  // Of the token from which `id` counts, if that is above 0.
  LOCALEMIX_FIELDS(id, version, is_numbered, is_direct, token_digest)
  bool operator==(const TeleportStamp&) const = default;

  bool Supersedes(const TeleportStamp& other) const {
    return is_numbered && other.is_numbered ? id > other.id : version > other.version;
  }
  bool IsSameTeleport(const TeleportStamp& other) const {
    return id == other.id && !Supersedes(other) && !other.Supersedes(*this);
  }
};

// Has two parts that change independently: the teleport and the role. An update may lack one, and
// its fields then have no meaning. A client can read a signed state, but not alter it.
struct PlayerState {
  PlayerId player_id{};
  UnixTime version{};  // The later signing time of the two parts.

  // The teleport. A checkpoint has a later position, which a mixer has verified.
  InstanceId instance{};
  Vector3 position;
  UnixTime position_time{};

  // The role.
  float max_speed = 10;           // Metres per second, at most kMaxSpeedLimit.
  bool is_performer = false;      // Never refused for load.
  bool is_muted = false;          // Nobody hears this player.
  bool is_audited = false;        // Each mix comes with its full manifest.
  std::vector<PlayerId> blocked;  // Neither hears the other. At most kMaxSignedListSize.

  std::optional<TeleportStamp> teleport;
  std::optional<UnixTime> role_version;  // When the backend signed the role.
  float peak_speed = 0;                  // The highest `max_speed` since `position_time`.

  // The fields of the role that a FullState lacks.
  bool is_recorded = false;  // Mixers keep its recent speech for moderators.
  VoiceRole voice;
  ChannelMemberships channels;
  LOCALEMIX_FIELDS(player_id, version, instance, position, position_time, max_speed, is_performer,
                   is_muted, is_audited, blocked, teleport, role_version, peak_speed, is_recorded,
                   voice, channels)
  bool operator==(const PlayerState&) const = default;

  bool IsComplete() const { return teleport && role_version; }
  bool HasExtendedRole() const { return voice != VoiceRole{} || !channels.empty(); }
};

// The encoding of a state in a token and in a full update, whose parts both have `version`.
struct FullState : PlayerState {
  LOCALEMIX_FIELDS(player_id, version, instance, position, position_time, max_speed, is_performer,
                   is_muted, is_audited, blocked)

  PlayerState ToPlayerState() const;
};

struct StateChange {
  bool has_teleport = false;
  bool has_role = false;
  bool widens_audience = false;

  explicit operator bool() const { return has_teleport || has_role; }
};

Result<> ValidatePlayerState(const PlayerState& state);

// Returns true if `stamp` has changed.
bool MergeStamp(std::optional<TeleportStamp>& stamp, const std::optional<TeleportStamp>& other);
// Takes those parts of `other` that are newer. Both number their teleports from the same token.
StateChange MergeState(PlayerState& state, const PlayerState& other);
// Whether `state` lifts the mute or a block of `previous`, or speaks to a further group.
bool WidensAudience(const PlayerState& previous, const PlayerState& state);
// Whether neither has a newer part than the other.
bool IsSameRevision(const PlayerState& first, const PlayerState& second);

}  // namespace localemix
