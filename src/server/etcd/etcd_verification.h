#pragma once

// etcd's database has no checksums, and both a recovery and a rejoin copy it as a file. The map's
// records have digests, so reading them shows whether a copy is intact.

#include <optional>

#include "server/config/settings.h"
#include "server/etcd/etcd_image.h"

namespace localemix {

// A pause of this process, or a concurrent compaction, can fail an attempt.
inline constexpr int kVerificationAttemptCount = 3;

// Reads the map from the running member at `client_address`, and replays its records.
Result<> VerifyStoredMap(const Address& client_address,
                         const std::filesystem::path& secrets_directory, int attempt_count);

// Runs etcd on a temporary copy of `data`, from ReadEtcdImage, while this member is stopped.
// Returns what is wrong with the data, or nullopt if it is intact. Fails if no etcd can run on this
// host.
Result<std::optional<std::string>> FindCorruption(const EtcdSettings& settings,
                                                  const EtcdImage& data, uint64_t founding_term);

// Deletes the copy that an interrupted FindCorruption has left.
void RemoveVerificationCopies(const EtcdSettings& settings);

}  // namespace localemix
