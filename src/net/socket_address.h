#pragma once

#include <netinet/in.h>

#include <string>
#include <string_view>

#include "base/address.h"
#include "net/file_descriptor.h"

namespace localemix {

// The kernel's form of an Address.
union SocketAddress {
  sockaddr_in6 ipv6;
  sockaddr_in ipv4;
  sockaddr generic;
};

inline constexpr uint32_t kLoopbackIp = 0x7F000001;

// An IPv4-mapped address becomes AF_INET, which dual-stack UDP sockets accept as well.
SocketAddress ToSocketAddress(const Address& address);
Address FromSocketAddress(const SocketAddress& address);

bool SetSocketOption(const FileDescriptor& socket, int level, int option, int value);

// The IP address alone, without brackets or port.
std::string FormatHost(const Address& address);

// `socket_type` is SOCK_DGRAM or SOCK_STREAM. With port 0, tests whether the IP address is local.
// Like the servers, it ignores TCP connections in TIME_WAIT.
bool CanBind(const Address& address, int socket_type);

// Fails for a wildcard IP address and for port 0.
Result<> CheckAdvertisedAddress(const Address& address);
Result<> CheckAdvertisedAddresses(std::span<const Address> addresses, size_t max_count);

// `host` is a name or an IP address. Blocks on the system's resolver.
Result<Address> ResolveHost(const std::string& host, uint16_t port);
// Like ParseAddress, and accepts "name:port" too.
Result<Address> ResolveAddress(std::string_view text);

}  // namespace localemix
