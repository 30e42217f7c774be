#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <cstdint>
#include <cstring>
#include <ctime>

namespace localemix {

// Holds what a UdpSocket on the IPv4 wildcard address attaches to a datagram.
struct alignas(cmsghdr) ControlBuffer
    : std::array<uint8_t, CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(sizeof(in_pktinfo))> {};

// Returns zeros if `header` has no such message.
template <typename T>
T ReadControlMessage(msghdr& header, int level, int type) {
  T value{};
  for (cmsghdr* message = CMSG_FIRSTHDR(&header); message;
       message = CMSG_NXTHDR(&header, message)) {
    if (message->cmsg_level == level && message->cmsg_type == type) {
      std::memcpy(&value, CMSG_DATA(message), sizeof(value));
    }
  }
  return value;
}

}  // namespace localemix
