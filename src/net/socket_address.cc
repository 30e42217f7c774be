#include "net/socket_address.h"

#include <netdb.h>

#include <cstring>
#include <sstream>

#include "base/text.h"

namespace localemix {
namespace {

// getaddrinfo reads 10.0.2.010 as 10.0.2.8. Numbers below 8 are equal in both bases.
bool HasAmbiguousOctet(const std::string& host) {
  if (host.find_first_not_of("0123456789.") != std::string::npos) return false;
  std::istringstream octets(host);
  for (std::string octet; std::getline(octets, octet, '.');) {
    if (octet.starts_with('0') && ParseInteger<uint32_t>(octet) >= 8U) return true;
  }
  return false;
}

}  // namespace

SocketAddress ToSocketAddress(const Address& address) {
  SocketAddress result{};
  if (IsIpv4Address(address)) {
    result.ipv4 = {.sin_family = AF_INET, .sin_port = htons(address.port)};
    std::memcpy(&result.ipv4.sin_addr, std::span(address.ip).last<4>().data(), 4);
  } else {
    result.ipv6 = {.sin6_family = AF_INET6, .sin6_port = htons(address.port)};
    std::memcpy(&result.ipv6.sin6_addr, address.ip.data(), address.ip.size());
  }
  return result;
}

Address FromSocketAddress(const SocketAddress& address) {
  if (address.generic.sa_family == AF_INET) {
    return MakeIpv4Address(ntohl(address.ipv4.sin_addr.s_addr), ntohs(address.ipv4.sin_port));
  }
  Address result{.port = ntohs(address.ipv6.sin6_port)};
  std::memcpy(result.ip.data(), &address.ipv6.sin6_addr, result.ip.size());
  return result;
}

bool SetSocketOption(const FileDescriptor& socket, int level, int option, int value) {
  return setsockopt(socket.GetValue(), level, option, &value, sizeof(value)) == 0;
}

std::string FormatHost(const Address& address) {
  std::string text = FormatAddress(address);
  text.resize(text.rfind(':'));
  return IsIpv4Address(address) ? text : text.substr(1, text.size() - 2);
}

bool CanBind(const Address& address, int socket_type) {
  const SocketAddress local_address = ToSocketAddress(address);
  const FileDescriptor probe(
      socket(local_address.generic.sa_family, socket_type | SOCK_CLOEXEC, 0));
  const int reuses_address = socket_type == SOCK_STREAM ? 1 : 0;
  setsockopt(probe.GetValue(), SOL_SOCKET, SO_REUSEADDR, &reuses_address, sizeof(reuses_address));
  return bind(probe.GetValue(), &local_address.generic, sizeof(local_address)) == 0;
}

Result<> CheckAdvertisedAddress(const Address& address) {
  if (IsWildcardAddress(address) || address.port == 0) {
    return MakeError("expected an address that others can reach, not a wildcard or port 0");
  }
  return {};
}

Result<> CheckAdvertisedAddresses(std::span<const Address> addresses, size_t max_count) {
  if (addresses.size() > max_count) {
    return MakeError("expected at most " + std::to_string(max_count) + " addresses, not " +
                     std::to_string(addresses.size()));
  }
  for (const Address& address : addresses) {
    if (const Result<> result = CheckAdvertisedAddress(address); !result)
      return MakeError(FormatAddress(address) + ": " + result.error());
  }
  return {};
}

Result<Address> ResolveHost(const std::string& host, uint16_t port) {
  if (HasAmbiguousOctet(host)) {
    return MakeError("host " + QuoteText(host) +
                     " has a number with a leading zero, which could be octal; remove the zero");
  }
  const addrinfo hints{.ai_socktype = SOCK_DGRAM};
  addrinfo* entries = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &entries); error != 0) {
    return MakeError("cannot resolve host " + QuoteText(host) + ": " + gai_strerror(error));
  }
  SocketAddress first_entry{};
  std::memcpy(&first_entry, entries->ai_addr, entries->ai_addrlen);
  freeaddrinfo(entries);
  return Address{.ip = FromSocketAddress(first_entry).ip, .port = port};
}

Result<Address> ResolveAddress(std::string_view text) {
  if (text.starts_with('[')) return ParseAddress(text);
  const size_t colon_index = text.find(':');
  const auto port = ParseInteger<uint16_t>(text.substr(colon_index + 1));
  if (colon_index == std::string_view::npos || !port) {
    return MakeError("expected HOST:PORT or [IPV6]:PORT, with a port from 0 to 65535");
  }
  return ResolveHost(std::string(text.substr(0, colon_index)), *port);
}

}  // namespace localemix
