#pragma once

#include <filesystem>
#include <functional>

#include "base/result.h"
#include "protocol/key_ring.h"

namespace localemix {

struct KeyRotation {
  // Until the new key signs. Every server must have reloaded its keys by then.
  Duration activation_delay = 10min;
  // From then until the old keys expire. At least the lifetime of a token.
  Duration overlap = 48h;
};

// Adds a key with `secret`, limits the validity of the others, and drops those expired at `now`.
void RotateKeyRing(KeyRing& ring, const Key& secret, UnixTime now, const KeyRotation& rotation);

// Rotates both rings of the secrets `directory`, and calls `update_copies` and `report_rotation`.
// After a failure it restores the files and their copies. If that fails too, or the process dies,
// the rotation is unfinished, and the next one keeps its keys from signing.
Result<> RotateKeys(
    const std::filesystem::path& directory, UnixTime now, const KeyRotation& rotation,
    const std::function<Result<>()>& update_copies = [] { return Result<>(); },
    const std::function<Result<>()>& report_rotation = [] { return Result<>(); });

bool HasUnfinishedRotation(const std::filesystem::path& directory);

}  // namespace localemix
