#pragma once

#include "net/udp_socket.h"

namespace localemix {

// Warns for each buffer of `socket` that the kernel has capped, and names the setting to raise.
void LogCappedBuffers(const UdpSocket& socket);

}  // namespace localemix
