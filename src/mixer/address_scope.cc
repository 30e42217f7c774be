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

}  // namespace

AddressScope::AddressScope(const Member& self, const Address& destination)
    : is_ipv4_(IsIpv4Address(destination)) {
  const auto addresses = ListFamilyAddresses(self, is_ipv4_);
  const auto* match = std::find(addresses.begin(), addresses.end(), destination);
  if (match != addresses.end()) index_ = static_cast<uint8_t>(match - addresses.begin());
}

Address AddressScope::SelectAddress(const Member& mixer) const {
  const auto addresses = ListFamilyAddresses(mixer, is_ipv4_);
  if (addresses.empty()) return mixer.client_address;
  return addresses[index_ < addresses.size() ? index_ : 0];
}

Address AddressScope::TranslateAddresses(std::span<const Member> members,
                                         const Address& address) const {
  for (const Member& member : members) {
    if (!member.extra_client_addresses.empty() && member.client_address == address)
      return SelectAddress(member);
  }
  return address;
}

Directory AddressScope::TranslateAddresses(std::span<const Member> members,
                                           Directory directory) const {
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
