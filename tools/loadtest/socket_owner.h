#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <span>

namespace localemix {

// Returns the one of `process_groups` that holds the IPv4 TCP connection from `local_port` to
// `remote_port`. Reads /proc, which takes milliseconds.
std::optional<pid_t> FindSocketOwner(uint16_t local_port, uint16_t remote_port,
                                     std::span<const pid_t> process_groups);

}  // namespace localemix
