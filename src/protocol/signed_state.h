#pragma once

// A signed state is a concatenation of parts, each with its own signature: a teleport, a role, or a
// FullState with both. It stands for their MergeState, so a client combines updates without a key.

#include "protocol/key_ring.h"
#include "protocol/player_state.h"

namespace localemix {

// Holds a teleport and the longest role.
inline constexpr size_t kMaxSignedStateSize = 576;

struct SignedPart {
  ByteView bytes;
  PlayerState state;
};

// Signs the FullState of a token or a full update.
Bytes SignPlayerState(const KeyEntry& key, const PlayerState& state);
// `state.teleport` has a value.
Bytes SignTeleport(const KeyEntry& key, const PlayerState& state);
// `state.role_version` has a value.
Bytes SignRole(const KeyEntry& key, const PlayerState& state);
// Both of the above.
Bytes SignCheckpoint(const KeyEntry& key, const PlayerState& state);

// These check the fields but no signature, because clients have no key.
Result<std::vector<SignedPart>> SplitSignedState(ByteView signed_state);
// The result may lack a part.
Result<PlayerState> ReadSignedUpdate(ByteView signed_state);
// The result is complete.
Result<PlayerState> ReadPlayerState(ByteView signed_state);

// The same with a check of the signatures.
std::optional<PlayerState> VerifySignedUpdate(const KeyRing& keys, UnixTime now,
                                              ByteView signed_state);
std::optional<PlayerState> VerifyPlayerState(const KeyRing& keys, UnixTime now,
                                             ByteView signed_state);

}  // namespace localemix
