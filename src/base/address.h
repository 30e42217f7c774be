#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/result.h"

namespace localemix {

// An IP address and port. IPv4 addresses are stored IPv4-mapped (::ffff:a.b.c.d).
struct Address {
  std::array<uint8_t, 16> ip{};
  uint16_t port = 0;
  // For the source of a datagram at a wildcard socket: which local address received it. It is not a
  // part of the address's identity. See LocalAddressTable.
  uint8_t local_index = 0;
  LOCALEMIX_FIELDS(ip, port)
  auto operator<=>(const Address& other) const { return TieFields() <=> other.TieFields(); }
  bool operator==(const Address& other) const { return TieFields() == other.TieFields(); }
};

// `ip` is in host byte order: 0x7F000001 is 127.0.0.1.
constexpr Address MakeIpv4Address(uint32_t ip, uint16_t port) {
  Address address{.port = port};
  address.ip[10] = address.ip[11] = 0xFF;
  for (int index = 0; index < 4; ++index) {
    address.ip[15 - index] = static_cast<uint8_t>(ip >> (8 * index));
  }
  return address;
}

bool IsIpv4Address(const Address& address);
// True for 0.0.0.0 and [::].
bool IsWildcardAddress(const Address& address);

// Parses "192.0.2.1:7000" or "[2001:db8::1]:7000". Resolves no names.
Result<Address> ParseAddress(std::string_view text);
std::string FormatAddress(const Address& address);
std::vector<std::string> FormatAddresses(std::span<const Address> addresses);

// A DNS name, and the port of every address that it resolves to.
struct HostName {
  std::string name;
  uint16_t port = 0;
  LOCALEMIX_FIELDS(name, port)
  bool operator==(const HostName&) const = default;
};

// Parses "voice.example.com:7400". Refuses IP addresses, mistyped ones included.
Result<HostName> ParseHostName(std::string_view text);
std::string FormatHostName(const HostName& host);

}  // namespace localemix
