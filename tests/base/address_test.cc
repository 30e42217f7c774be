#include "base/address.h"

#include <gmock/gmock.h>

namespace localemix {
namespace {

using ::testing::HasSubstr;

TEST(AddressTest, ParsesIpv4AsMappedAddress) {
  EXPECT_EQ(ParseAddress("192.0.2.1:7000").value(), MakeIpv4Address(0xC0000201, 7000));
  EXPECT_EQ(ParseAddress("[::ffff:192.0.2.1]:7000").value(), MakeIpv4Address(0xC0000201, 7000));
}

TEST(AddressTest, RoundTripsThroughText) {
  for (const char* text : {"0.0.0.0:0", "192.0.2.1:65535", "[2001:db8::1]:7000", "[::]:1"}) {
    EXPECT_EQ(FormatAddress(ParseAddress(text).value()), text);
  }
}

TEST(AddressTest, ErrorQuotesInvalidText) {
  for (const std::string text :
       {"", "192.0.2.1", "192.0.2.1:", "192.0.2.1:65536", "192.0.2.1:-1", "192.0.2.256:1",
        "example.invalid:1", "2001:db8::1:7000", "[]:1", "[:1", "[192.0.2.1]:1"}) {
    const Result<Address> address = ParseAddress(text);
    ASSERT_FALSE(address) << text;
    EXPECT_THAT(address.error(), HasSubstr('"' + text + '"'));
  }
}

TEST(AddressTest, RejectsEmbeddedNullCharacter) {
  EXPECT_FALSE(ParseAddress(std::string_view("192.0.2.1\0x:1", 13)));
}

}  // namespace
}  // namespace localemix
