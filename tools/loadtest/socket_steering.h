#pragma once

#include <linux/filter.h>

#include <vector>

#include "net/udp_socket.h"

namespace localemix {

// Loads the BPF_B, BPF_H or BPF_W at `offset` from the start of a packet's IP header.
constexpr sock_filter LoadIpField(uint16_t width, uint32_t offset) {
  return BPF_STMT(BPF_LD | width | BPF_ABS, static_cast<uint32_t>(SKF_NET_OFF) + offset);
}

// Sets a socket option whose value is a classic BPF program.
bool AttachProgram(int descriptor, int level, int option, std::span<const sock_filter> code);

// Lets further sockets bind the port of `descriptor`, or this one bind theirs.
bool AllowSharedPort(int descriptor);

// Binds `count` sockets to `address`. The classic BPF program `code` reads a datagram's UDP payload
// and returns the index of its socket. `configure` is that of UdpSocket::Bind.
Result<std::vector<UdpSocket>> BindSteeredSockets(
    Address address, size_t count, std::span<const sock_filter> code,
    const std::function<bool(int descriptor)>& configure = {});

}  // namespace localemix
