#include "server/process/socket_log.h"

#include "server/process/log.h"

namespace localemix {

void LogCappedBuffers(const UdpSocket& socket) {
  for (const auto& [option, setting] :
       {std::pair(SO_RCVBUF, "net.core.rmem_max"), std::pair(SO_SNDBUF, "net.core.wmem_max")}) {
    int size = 0;
    socklen_t length = sizeof(size);
    LOCALEMIX_CHECK(getsockopt(socket.GetDescriptor(), SOL_SOCKET, option, &size, &length) == 0);
    size /= 2;  // Linux reports twice the size that was set.
    if (size >= kSocketBufferSize) continue;
    LogWarning("socket_buffer_is_capped", {{"setting", std::string_view(setting)},
                                           {"size", size},
                                           {"expected_size", kSocketBufferSize}});
  }
}

}  // namespace localemix
