#include "mixer/address_scope.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

Member MakeMixer(const char* address, std::initializer_list<const char*> extra_addresses) {
  Member mixer{.client_address = ParseAddress(address).value()};
  for (const char* text : extra_addresses)
    mixer.extra_client_addresses.push_back(ParseAddress(text).value());
  return mixer;
}

TEST(AddressScopeTest, SelectsTheAddressWithTheSameFamilyAndIndex) {
  const Member self = MakeMixer("192.0.2.1:1", {"[2001:db8::1]:1", "10.0.0.1:1"});
  const auto select_address = [&](const char* destination, const Member& mixer) {
    return FormatAddress(
        AddressScope(self, ParseAddress(destination).value()).SelectAddress(mixer));
  };
  const Member other = MakeMixer("192.0.2.2:2", {"10.0.0.2:2", "[2001:db8::2]:2"});
  EXPECT_EQ(select_address("192.0.2.1:1", other), "192.0.2.2:2");
  EXPECT_EQ(select_address("10.0.0.1:1", other), "10.0.0.2:2");
  EXPECT_EQ(select_address("[2001:db8::1]:1", other), "[2001:db8::2]:2");
  EXPECT_EQ(select_address("[2001:db8::9]:9", other), "[2001:db8::2]:2");
  EXPECT_EQ(select_address("10.0.0.1:1", MakeMixer("192.0.2.3:3", {})), "192.0.2.3:3");
  EXPECT_EQ(select_address("[2001:db8::1]:1", MakeMixer("192.0.2.3:3", {})), "192.0.2.3:3");
}

}  // namespace
}  // namespace localemix
