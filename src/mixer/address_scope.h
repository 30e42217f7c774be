#pragma once

#include <span>

#include "protocol/control_messages.h"
#include "protocol/member.h"

namespace localemix {

// Which of each mixer's addresses one client is told. A client that has reached this mixer at its
// n-th IPv6 address gets the n-th IPv6 address of every other one, and likewise for IPv4. One
// that has reached it through NAT64 gets addresses with the same prefix, for mixers without IPv6.
class AddressScope {
 public:
  AddressScope() = default;
  // `destination` is the address to which the client has sent its Hello for `self`.
  AddressScope(const Member& self, const Address& destination);

  // Falls back on the mixer's first address of the same family, and then on `client_address`.
  Address SelectAddress(const Member& mixer) const;

  // These replace each `client_address` of `members` with the selected one.
  Address TranslateAddresses(std::span<const Member> members, const Address& address) const;
  Directory TranslateAddresses(std::span<const Member> members, Directory directory) const;
  AttachmentPlan TranslateAddresses(std::span<const Member> members, AttachmentPlan plan) const;

 private:
  bool is_ipv4_ = true;
  uint8_t index_ = 0;              // Among the addresses of that family.
  uint8_t nat64_prefix_size_ = 0;  // In bytes. 0 without NAT64.
  std::array<uint8_t, 12> nat64_prefix_{};
};

}  // namespace localemix
