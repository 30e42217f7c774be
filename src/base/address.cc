#include "base/address.h"

#ifdef _WIN32
#include <ws2tcpip.h>
#else
#include <arpa/inet.h>
#endif

#include <algorithm>

#include "base/text.h"

namespace localemix {
namespace {

constexpr size_t kIpv4Offset = 12;
constexpr Address kIpv4Any = MakeIpv4Address(0, 0);

}  // namespace

bool IsIpv4Address(const Address& address) {
  return std::equal(address.ip.begin(), address.ip.begin() + kIpv4Offset, kIpv4Any.ip.begin());
}

bool IsWildcardAddress(const Address& address) {
  return address.ip == Address{}.ip || address.ip == kIpv4Any.ip;
}

Result<Address> ParseAddress(std::string_view text) {
  const auto make_error = [&](const char* cause) {
    return MakeError("address " + QuoteText(text) + ": " + cause);
  };
  const size_t colon_index = text.rfind(':');
  if (colon_index == std::string_view::npos) return make_error("expected IP:PORT");
  const auto port = ParseInteger<uint16_t>(text.substr(colon_index + 1));
  if (!port) return make_error("expected a port from 0 to 65535");

  Address address = MakeIpv4Address(0, *port);
  const std::string_view host = text.substr(0, colon_index);
  const bool is_ipv6 = host.starts_with('[') && host.ends_with(']');
  const std::string ip(is_ipv6 ? host.substr(1, host.size() - 2) : host);
  uint8_t* const destination = address.ip.data() + (is_ipv6 ? 0 : kIpv4Offset);
  if (ip.find('\0') != std::string::npos ||
      inet_pton(is_ipv6 ? AF_INET6 : AF_INET, ip.c_str(), destination) != 1) {
    return make_error("expected an IPv4 address, or an IPv6 address in brackets");
  }
  return address;
}

std::string FormatAddress(const Address& address) {
  std::array<char, INET6_ADDRSTRLEN> ip{};
  const std::string port = std::to_string(address.port);
  if (IsIpv4Address(address)) {
    inet_ntop(AF_INET, address.ip.data() + kIpv4Offset, ip.data(), ip.size());
    return std::string(ip.data()) + ":" + port;
  }
  inet_ntop(AF_INET6, address.ip.data(), ip.data(), ip.size());
  return std::string("[") + ip.data() + "]:" + port;
}

std::vector<std::string> FormatAddresses(std::span<const Address> addresses) {
  std::vector<std::string> texts(addresses.size());
  std::transform(addresses.begin(), addresses.end(), texts.begin(), FormatAddress);
  return texts;
}

Result<HostName> ParseHostName(std::string_view text) {
  constexpr size_t kMaxNameSize = 253;
  constexpr std::string_view kNameCharacters =
      "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_.";
  const size_t colon_index = text.find(':');
  const std::string_view name = text.substr(0, colon_index);
  const auto port = ParseInteger<uint16_t>(text.substr(colon_index + 1));
  if (colon_index == std::string_view::npos || !port || name.size() > kMaxNameSize ||
      name.find_first_not_of(kNameCharacters) != std::string_view::npos ||
      name.find_first_not_of("0123456789.") == std::string_view::npos) {
    return MakeError("address " + QuoteText(text) +
                     ": expected NAME:PORT, IPV4:PORT or [IPV6]:PORT, with a port up to 65535");
  }
  return HostName{std::string(name), *port};
}

std::string FormatHostName(const HostName& host) {
  return host.name + ":" + std::to_string(host.port);
}

}  // namespace localemix
