#include "mixer/state_record.h"

#include <algorithm>

#include "base/random.h"

namespace localemix {
namespace {

// Exceeds the lifetime of a renewed ticket. An attachment extends it by a record of its own.
constexpr Duration kDirectUpdateLifetime = 1h;

bool IsBetterBound(TimePoint now, float max_speed, const PositionBound& bound,
                   const PositionBound& stored) {
  const float radius = bound.GetRadius(now, max_speed);
  const float stored_radius = stored.GetRadius(now, max_speed);
  // Of two bounds that contradict each other, the later is from an attachment that did not yet know
  // the earlier.
  if (GetLength(bound.center - stored.center) > radius + stored_radius)
    return bound.time < stored.time;
  return radius <= stored_radius;
}

}  // namespace

std::vector<StateRecord> StateRecord::FromDirectUpdate(UnixTime now, const PlayerState& update) {
  if (update.teleport && update.teleport->is_numbered) {
    StateRecord record{.state = update,
                       .token_digest = update.teleport->token_digest,
                       .expires_at = update.version + kDirectUpdateLifetime,
                       .is_update = true,
                       .is_postdated = update.version > now + kMaxWallClockSkew};
    record.state.teleport->is_direct = true;
    return {std::move(record)};
  }
  std::vector<StateRecord> records;
  const auto add_record = [&](uint64_t part_index) -> PlayerState& {
    records.push_back(
        {.state = update,
         .token_digest = HashInteger(HashInteger(ToInteger(update.player_id)) + part_index),
         .expires_at = now + kDirectUpdateLifetime,
         .is_update = true,
         .is_direct = true});
    return records.back().state;
  };
  if (update.role_version) add_record(0).teleport.reset();
  if (update.teleport) {
    PlayerState& state = add_record(1);
    state.role_version.reset();
    state.teleport->is_direct = true;
  }
  return records;
}

PlayerState StateRecord::SelectBindingParts(const Identity& identity) const {
  if (!is_direct && DigestToken(identity) == token_digest) return state;
  // Within the clock skew of the signing hosts, only the generation orders two logins.
  const bool is_later_login = !is_direct && identity.login_generation > login_generation;
  const auto is_binding = [&](UnixTime version) {
    // Whatever the backend's clock says, an update is not meant for a token that follows its
    // arrival.
    if (is_direct && identity.issued_at - kMaxWallClockSkew > expires_at - kDirectUpdateLifetime)
      return false;
    return is_update && !is_postdated &&
           version > identity.issued_at + (is_later_login ? kMaxWallClockSkew : 0us);
  };
  PlayerState parts = state;
  if (parts.role_version && !is_binding(*parts.role_version)) parts.role_version.reset();
  if (parts.teleport && !is_binding(parts.teleport->version)) parts.teleport.reset();
  // Each token has its own numbers.
  if (parts.teleport)
    parts.teleport = {.version = parts.teleport->version, .is_direct = parts.teleport->is_direct};
  return parts;
}

PositionBound StateRecord::WidenBound(TimePoint now, UnixTime unix_time,
                                      const PlayerState& current) const {
  if (!current.role_version || state.role_version >= current.role_version) return bound;
  // The limit has changed, after `bound.time` or so shortly before that the attachment did not
  // know.
  const Duration age = std::max(now - bound.time, unix_time - *current.role_version);
  PositionBound widened = bound;
  widened.radius += ComputeAllowedDistance(
      std::max(state.max_speed, current.peak_speed) - std::min(state.max_speed, current.max_speed),
      age + kMaxWallClockSkew);
  return widened;
}

void StateRecord::MergeRecord(TimePoint now, UnixTime unix_time, const StateRecord& other) {
  if (is_direct) {
    if (other.state.version > state.version) *this = other;
    return;
  }
  PlayerState merged = state;
  const StateChange change = MergeState(merged, other.state);
  const bool is_same_teleport = merged.teleport && other.state.teleport &&
                                merged.teleport->IsSameTeleport(*other.state.teleport);
  const PositionBound other_bound = other.WidenBound(now, unix_time, merged);
  bound = WidenBound(now, unix_time, merged);
  if (change.has_teleport ||
      (is_same_teleport && IsBetterBound(now, merged.max_speed, other_bound, bound)))
    bound = other_bound;
  if (is_same_teleport) merged.teleport->is_direct &= other.state.teleport->is_direct;
  if (other.state.version == merged.version) is_postdated = other.is_postdated;
  state = std::move(merged);
  is_update |= other.is_update;
  login_generation = std::max(login_generation, other.login_generation);
  expires_at = std::max(expires_at, other.expires_at);
}

}  // namespace localemix
