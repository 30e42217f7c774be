#pragma once

#include <cstdint>
#include <vector>

#include "base/time.h"
#include "protocol/cipher.h"

namespace localemix {

struct KeyEntry {
  uint32_t id = 0;
  Key secret{};
  UnixTime signs_from{};  // Accepted before this time too, so that rotations overlap.
  UnixTime expires_at{kDistantFuture.time_since_epoch()};
};

// Keys with overlapping validity. A cluster has one ring for tokens, which the game's backend
// shares, and one for the links between servers.
struct KeyRing {
  std::vector<KeyEntry> keys;

  // Returns null if `id` is unknown or expired at `now`.
  const KeyEntry* FindKey(uint32_t id, UnixTime now) const;
  // Returns the unexpired key with the latest `signs_from` at or before `now`, or null. The
  // highest ID breaks a tie.
  const KeyEntry* FindSigningKey(UnixTime now) const;
};

}  // namespace localemix
