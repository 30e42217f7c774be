#include "mixer/address_scope.h"

#include <algorithm>

namespace localemix {
namespace {

auto ListFamilyAddresses(const Member& mixer, bool is_ipv4) {
  BoundedVector<Address, 1 + kMaxExtraClientAddresses> addresses;
  if (IsIpv4Address(mixer.client_address) == is_ipv4) addresses.push_back(mixer.client_address);
  for (const Address& address : mixer.extra_client_addresses) {
    if (IsIpv4Address(address) == is_ipv4) addresses.push_back(address);
  }
  return addresses;
}

// The formats of RFC 6052, section 2.2: the IPv4 address follows the prefix, and skips byte 8.
constexpr uint8_t kNat64PrefixSizes[] = {12, 8, 7, 6, 5, 4};

Address SynthesizeAddress(ByteView prefix, const Address& ipv4_address) {
  Address address{.port = ipv4_address.port};
  std::ranges::copy(prefix, address.ip.begin());
  size_t index = prefix.size();
  for (const uint8_t byte : std::span(ipv4_address.ip).last(4)) {
    if (index == 8) ++index;
    address.ip[index++] = byte;
  }
  return address;
}

}  // namespace

AddressScope::AddressScope(const Member& self, const Address& destination)
    : is_ipv4_(IsIpv4Address(destination)) {
  const auto addresses = ListFamilyAddresses(self, is_ipv4_);
  const auto* match = std::find(addresses.begin(), addresses.end(), destination);
  if (match != addresses.end()) index_ = static_cast<uint8_t>(match - addresses.begin());
  if (is_ipv4_ || match != addresses.end()) return;
  for (const Address& own_address : ListFamilyAddresses(self, /*is_ipv4=*/true)) {
    for (const uint8_t size : kNat64PrefixSizes) {
      const ByteView prefix = std::span(destination.ip).first(size);
      if (SynthesizeAddress(prefix, own_address).ip != destination.ip) continue;
      nat64_prefix_size_ = size;
      std::ranges::copy(prefix, nat64_prefix_.begin());
      return;
    }
  }
}

Address AddressScope::SelectAddress(const Member& mixer) const {
  const auto addresses = ListFamilyAddresses(mixer, is_ipv4_);
  if (addresses.empty() && nat64_prefix_size_ > 0)
    return SynthesizeAddress(std::span(nat64_prefix_).first(nat64_prefix_size_),
                             mixer.client_address);
  if (addresses.empty()) return mixer.client_address;
  return addresses[index_ < addresses.size() ? index_ : 0];
}

Address AddressScope::TranslateAddresses(std::span<const Member> members,
                                         const Address& address) const {
  for (const Member& member : members) {
    if ((nat64_prefix_size_ > 0 || !member.extra_client_addresses.empty()) &&
        member.client_address == address)
      return SelectAddress(member);
  }
  return address;
}

Directory AddressScope::TranslateAddresses(std::span<const Member> members,
                                           Directory directory) const {
  const auto has_one_address = [](const Member& member) {
    return member.extra_client_addresses.empty();
  };
  if (nat64_prefix_size_ == 0 && std::ranges::all_of(members, has_one_address)) return directory;
  for (auto* mixers : {&directory.mixers, &directory.alternates}) {
    for (MixerEndpoint& mixer : *mixers) mixer.address = TranslateAddresses(members, mixer.address);
  }
  return directory;
}

AttachmentPlan AddressScope::TranslateAddresses(std::span<const Member> members,
                                                AttachmentPlan plan) const {
  for (auto* mixer : {&plan.standby, &plan.redirect}) {
    if (*mixer) (*mixer)->address = TranslateAddresses(members, (*mixer)->address);
  }
  for (SecondUplink& uplink : plan.second_uplinks)
    uplink.mixer.address = TranslateAddresses(members, uplink.mixer.address);
  return plan;
}

}  // namespace localemix
