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

TEST(AddressScopeTest, KeepsTheNat64PrefixOfEachLength) {
  const Member self = MakeMixer("192.0.2.33:1", {});
  const Member other = MakeMixer("198.51.100.7:2", {});
  for (const auto& [destination, expected] :
       {std::pair("[64:ff9b::c000:221]:1", "[64:ff9b::c633:6407]:2"),
        {"[2001:db8:c000:221::]:1", "[2001:db8:c633:6407::]:2"},
        {"[2001:db8:1c0:2:21::]:1", "[2001:db8:1c6:3364:7::]:2"},
        {"[2001:db8:122:c000:2:2100::]:1", "[2001:db8:122:c633:64:700::]:2"},
        {"[2001:db8:122:3c0:0:221::]:1", "[2001:db8:122:3c6:33:6407::]:2"},
        {"[2001:db8:122:344:c0:2:2100:0]:1", "[2001:db8:122:344:c6:3364:700:0]:2"}}) {
    const AddressScope scope(self, ParseAddress(destination).value());
    EXPECT_EQ(scope.TranslateAddresses({&other, 1}, other.client_address),
              ParseAddress(expected).value())
        << destination;
    EXPECT_EQ(FormatAddress(scope.SelectAddress(MakeMixer("192.0.2.3:3", {"[2001:db8::3]:3"}))),
              "[2001:db8::3]:3");
  }
}

}  // namespace
}  // namespace localemix
