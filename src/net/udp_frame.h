#pragma once

#include <netinet/in.h>

#include <array>

#include "base/bytes.h"

namespace localemix {

// Of Ethernet, IPv4 and UDP together.
inline constexpr size_t kUdpFrameHeaderSize = 42;

struct UdpFrameHeader {
  std::array<uint8_t, 12> mac_addresses{};  // The destination's, then the source's.
  sockaddr_in source{};
  sockaddr_in destination{};
  uint16_t ip_id = 0;
};

// `frame` holds kUdpFrameHeaderSize + payload.size() bytes.
void WriteUdpFrame(const UdpFrameHeader& header, ByteView payload, MutableByteView frame);

}  // namespace localemix
