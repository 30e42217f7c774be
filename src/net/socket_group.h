#pragma once

#include <vector>

#include "net/udp_socket.h"

namespace localemix {

// Binds `count` sockets to one address, and has the kernel spread the datagrams evenly over them.
// Threads that read one socket together spend most of their time on its lock. Fails if any other
// socket has the address.
Result<std::vector<UdpSocket>> BindSocketGroup(const Address& address, size_t count);

}  // namespace localemix
