#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <span>

namespace localemix {

// Process groups by the local and the remote port of a connection.
using SocketOwners = std::map<std::pair<uint16_t, uint16_t>, pid_t>;

// Lists the IPv4 TCP connections of `process_groups`. Reads /proc, which takes milliseconds.
SocketOwners ListSocketOwners(std::span<const pid_t> process_groups);

}  // namespace localemix
