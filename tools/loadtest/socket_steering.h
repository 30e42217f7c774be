#pragma once

#include <linux/filter.h>

#include <vector>

#include "net/udp_socket.h"

namespace localemix {

// Lets further sockets bind the port of `descriptor`, or this one bind theirs.
bool AllowSharedPort(int descriptor);

// Binds `count` sockets to `address`. The classic BPF program `code` reads a datagram's UDP payload
// and returns the index of its socket. For an index of `count` or more, and without `code`, the
// kernel hashes the addresses instead. `configure` is that of UdpSocket::Bind.
Result<std::vector<UdpSocket>> BindSteeredSockets(
    Address address, size_t count, std::span<const sock_filter> code,
    const std::function<bool(int descriptor)>& configure = {});

}  // namespace localemix
