#pragma once

#include "protocol/packet.h"
#include "server/process/log.h"

namespace localemix {

// Warns if packets of another protocol version have arrived since `previous`. `sender` is "client"
// or "server".
inline void LogVersionMismatch(std::string_view sender, const PacketErrorCounts& previous,
                               const PacketErrorCounts& current) {
  if (current.wrong_version == previous.wrong_version) return;
  LogWarning("protocol_version_mismatch",
             {{"sender", sender},
              {"expected_version", int{kProtocolVersion}},
              {"packet_count", current.wrong_version - previous.wrong_version}});
}

}  // namespace localemix
