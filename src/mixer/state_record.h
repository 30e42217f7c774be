#pragma once

#include "mixer/pose_verifier.h"

namespace localemix {

// What an attachment has verified about its player, or an update that the backend has sent to the
// cluster. It binds that player's attachments, so that a client cannot undo an update or exceed its
// speed limit by presenting an older state. See stored_record.h for its form on disk.
struct StateRecord {
  PlayerState state;
  PositionBound bound;
  uint64_t token_digest = 0;      // See DigestToken.
  uint64_t login_generation = 0;  // 0 while only the backend has named the token.
  UnixTime expires_at{};          // Of the ticket.
  bool is_update = false;         // The backend signed a part of `state` after the token.
  // The backend's clock was ahead, so a later token may have a lower version.
  bool is_postdated = false;
  // From the backend, for the tokens that precede its arrival. `state` has only one part, and no
  // teleport number.
  bool is_direct = false;
  LOCALEMIX_FIELDS(state, bound, token_digest, login_generation, expires_at, is_update,
                   is_postdated, is_direct)

  // `update` has reached this mixer at `now`. A numbered teleport gives a record of its token, and
  // any other update one for each part.
  static std::vector<StateRecord> FromDirectUpdate(UnixTime now, const PlayerState& update);

  // `state` without the parts that do not apply to the token of `identity`.
  PlayerState SelectBindingParts(const Identity& identity) const;
  // `bound` for a player who is under the same teleport, and under the role of `current`.
  PositionBound WidenBound(TimePoint now, UnixTime unix_time, const PlayerState& current) const;
  // `other` has the same `token_digest`.
  void MergeRecord(TimePoint now, UnixTime unix_time, const StateRecord& other);
};

}  // namespace localemix
