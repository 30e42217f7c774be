#pragma once

// A rotation has two steps. The first adds a pending key, which is accepted and never signs. The
// second activates it, and is safe only once every server has loaded it.

#include <filesystem>
#include <functional>

#include "base/result.h"
#include "protocol/key_ring.h"

namespace localemix {

struct KeyRotation {
  // From the activation until the new key signs.
  Duration activation_delay = 10min;
  // From then until the old keys expire. At least the lifetime of a token.
  Duration overlap = 48h;
};

// Takes both steps for a key with `secret`, and drops the keys that are expired at `now`.
void RotateKeyRing(KeyRing& ring, const Key& secret, UnixTime now, const KeyRotation& rotation);

// Runs after the key files are written. If it fails, they get their old content, and
// `update_copies` runs again.
struct KeyUpdateHooks {
  std::function<Result<>()> update_copies = [] { return Result<>(); };
  std::function<Result<>()> report_update = [] { return Result<>(); };
};

// Each takes one step for both rings of the secrets `directory`. Both are safe to interrupt and to
// repeat.
Result<> AddPendingKeys(const std::filesystem::path& directory, UnixTime now,
                        const KeyUpdateHooks& hooks = {});
Result<> ActivatePendingKeys(const std::filesystem::path& directory, UnixTime now,
                             const KeyRotation& rotation, const KeyUpdateHooks& hooks = {});
Result<bool> HasPendingKeys(const std::filesystem::path& directory);

// True if `keys rotate` of release 0.3.0 or earlier was interrupted. It has left keys that sign
// without an activation, and AddPendingKeys makes them pending.
bool HasUnfinishedRotation(const std::filesystem::path& directory);

}  // namespace localemix
