#pragma once

// For both ends of a tunnel on Linux. It is inline because the client library does not link `net`.

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <string_view>

namespace localemix {

// Selects BBR where the host allows it, because the other algorithms slow down after each loss.
// BBR cuts its window to 4 segments 10 s after its start, which stalls a long link beyond the
// failure timeout. Selecting another algorithm in between starts it again, with the same window.
inline void RestartCongestionControl(int descriptor) {
  for (const std::string_view name : {"bbr", "reno", "bbr"}) {
    if (setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) != 0) return;
  }
}

}  // namespace localemix
