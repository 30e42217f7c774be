#pragma once

#include "mixer/pose_verifier.h"

namespace localemix {

// What an attachment has verified about its player. It binds that player's other attachments, so
// that a client cannot undo an update or exceed its speed limit by presenting an older state.
// Mixers store it on disk, so a change of its fields needs a migration.
struct StateRecord {
  PlayerState state;
  PositionBound bound;
  UpdateProgress progress;
  uint64_t token_digest = 0;  // See DigestToken.
  uint64_t login_generation = 0;
  UnixTime expires_at{};   // Of the ticket.
  bool is_update = false;  // The backend signed `state` after the token.
  // The backend's clock was ahead, so a later token may have a lower version.
  bool is_postdated = false;
  LOCALEMIX_FIELDS(state, bound, progress, token_digest, login_generation, expires_at, is_update,
                   is_postdated)

  // Whether it binds a client with the token of `identity` and a state of `version`.
  bool AppliesTo(const Identity& identity, UnixTime version) const {
    if (version > state.version) return false;
    if (DigestToken(identity) == token_digest) return true;
    // Within the clock skew of the signing hosts, only the generation orders two logins.
    const bool is_later_login = identity.login_generation > login_generation &&
                                state.version <= identity.issued_at + kMaxWallClockSkew;
    return is_update && !is_postdated && !is_later_login;
  }
};

}  // namespace localemix
