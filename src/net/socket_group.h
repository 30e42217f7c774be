#pragma once

#include <vector>

#include "net/udp_socket.h"

namespace localemix {

// A datagram that starts with `first_byte` has the index of its socket at `index_offset`.
struct SocketSelector {
  uint8_t first_byte = 0;
  uint32_t index_offset = 0;
};

// Binds `count` sockets to one address. The first gets every datagram without a valid index. Fails
// if any other socket has the address.
Result<std::vector<UdpSocket>> BindSocketGroup(const Address& address, size_t count,
                                               const SocketSelector& selector);

}  // namespace localemix
