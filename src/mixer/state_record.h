#pragma once

#include "mixer/pose_verifier.h"

namespace localemix {

// What an attachment has verified about its player. It binds that player's other attachments, so
// that a client cannot undo an update or exceed its speed limit by presenting an older state.
struct StateRecord {
  PlayerState state;
  PositionBound bound;
  uint64_t token_digest = 0;  // See DigestToken.
  UnixTime expires_at{};      // Of the ticket.
  bool is_update = false;     // The backend signed `state` after the token.
  // The backend's clock was ahead, so a later token may have a lower version.
  bool is_postdated = false;
  LOCALEMIX_FIELDS(state, bound, token_digest, expires_at, is_update, is_postdated)

  // Whether it binds a client with the token of `digest` and a state of `version`.
  bool AppliesTo(uint64_t digest, UnixTime version) const {
    return version <= state.version && (digest == token_digest || (is_update && !is_postdated));
  }
};

}  // namespace localemix
