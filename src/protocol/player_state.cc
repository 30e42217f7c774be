#include "protocol/player_state.h"

#include <algorithm>

#include "base/text.h"

namespace localemix {
namespace {

Result<> ValidateDistance(const char* name, float distance, float max_distance) {
  if (distance >= 0 && distance <= max_distance) return {};
  return MakeError(std::string(name) + " " + FormatFloat(distance) + ": expected 0 to " +
                   FormatFloat(max_distance) + " m");
}

}  // namespace

PlayerState FullState::ToPlayerState() const {
  PlayerState state = static_cast<const PlayerState&>(*this);
  state.teleport = TeleportStamp{.version = version};
  state.role_version = version;
  state.peak_speed = max_speed;
  return state;
}

Result<> ValidatePlayerState(const PlayerState& state) {
  if (!IsValidPosition(state.position)) {
    return MakeError("position (" + FormatFloat(state.position.x) + ", " +
                     FormatFloat(state.position.y) + ", " + FormatFloat(state.position.z) +
                     "): expected finite coordinates within " + FormatFloat(kMaxCoordinate) +
                     " m of 0");
  }
  for (const float speed : {state.max_speed, state.peak_speed}) {
    if (!(speed >= 0 && speed <= kMaxSpeedLimit)) {
      return MakeError("max_speed " + FormatFloat(speed) + ": expected 0 to " +
                       FormatFloat(kMaxSpeedLimit) + " m/s");
    }
  }
  if (state.teleport && state.teleport->is_numbered && state.teleport->id == 0)
    return MakeError("teleport_id 0 is the token's position: expected at least 1");
  if (state.blocked.size() > kMaxSignedListSize) {
    return MakeError("blocked has " + std::to_string(state.blocked.size()) +
                     " players: expected at most " + std::to_string(kMaxSignedListSize));
  }
  return ValidateDistance("reference_distance", state.voice.reference_distance, kMaxVoiceRange)
      .and_then([&] {
        return ValidateDistance("max_ear_offset", state.voice.max_ear_offset, kMaxEarOffset);
      })
      .and_then([&] { return ValidateMemberships(state.channels); });
}

bool MergeStamp(std::optional<TeleportStamp>& stamp, const std::optional<TeleportStamp>& other) {
  if (!other) return false;
  const std::optional<TeleportStamp> previous = stamp;
  if (!previous || other->Supersedes(*previous)) stamp = other;
  const TeleportStamp& highest = previous && previous->id >= other->id ? *previous : *other;
  stamp->id = highest.id;
  stamp->token_digest = highest.token_digest;
  return stamp != previous;
}

StateChange MergeState(PlayerState& state, const PlayerState& other) {
  const bool takes_position =
      other.teleport && (!state.teleport || other.teleport->Supersedes(*state.teleport));
  StateChange change{.has_teleport = MergeStamp(state.teleport, other.teleport),
                     .has_role = other.role_version > state.role_version};
  if (!change) return change;
  state.player_id = other.player_id;
  if (change.has_role) {
    change.widens_audience = WidensAudience(state, other);
    state.role_version = other.role_version;
    state.max_speed = other.max_speed;
    state.is_performer = other.is_performer;
    state.is_muted = other.is_muted;
    state.is_audited = other.is_audited;
    state.is_recorded = other.is_recorded;
    state.blocked = other.blocked;
    state.voice = other.voice;
    state.channels = other.channels;
  }
  if (takes_position) {
    state.instance = other.instance;
    state.position = other.position;
    state.position_time = other.position_time;
    // Otherwise an earlier role has also applied at this position.
    if (state.role_version <= state.position_time) state.peak_speed = 0;
  }
  state.peak_speed =
      std::max({state.peak_speed, other.peak_speed, state.role_version ? state.max_speed : 0});
  state.version = std::max(state.teleport ? state.teleport->version : UnixTime::min(),
                           state.role_version.value_or(UnixTime::min()));
  return change;
}

bool WidensAudience(const PlayerState& previous, const PlayerState& state) {
  return (previous.is_muted && !state.is_muted) ||
         (state.voice.speak_mask & ~previous.voice.speak_mask) != 0 ||
         std::ranges::any_of(previous.blocked, [&](PlayerId player_id) {
           return std::ranges::count(state.blocked, player_id) == 0;
         });
}

bool IsSameRevision(const PlayerState& first, const PlayerState& second) {
  return first.role_version == second.role_version &&
         (first.teleport && second.teleport ? first.teleport->IsSameTeleport(*second.teleport)
                                            : first.teleport == second.teleport);
}

}  // namespace localemix
