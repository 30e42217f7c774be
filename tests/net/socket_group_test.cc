#include "net/socket_group.h"

#include <gmock/gmock.h>

#include "tests/net/test_sockets.h"

namespace localemix {
namespace {

const Address kAnyPort = ParseAddress("127.0.0.1:0").value();

constexpr SocketSelector kSelector{.first_byte = 'u', .index_offset = 2};

TEST(SocketGroupTest, RefusesTheAddressOfAnotherGroup) {
  const auto sockets = BindSocketGroup(kAnyPort, 3, kSelector).value();
  EXPECT_THAT(BindSocketGroup(sockets[0].GetLocalAddress(), 3, kSelector).error(),
              testing::HasSubstr("already in use"));
}

TEST(SocketGroupTest, PassesEachDatagramToTheSocketThatItNames) {
  auto sockets = BindSocketGroup(kAnyPort, 3, kSelector).value();
  const UdpSocket sender = BindLoopback();
  for (const char* text : {"u.\2", "u.\1", "u.\3", "p.\1", "u"})
    SendText(sender, sockets[0].GetLocalAddress(), text);
  EXPECT_THAT(ReceiveTexts(sockets[0], 3), testing::UnorderedElementsAre("u.\3", "p.\1", "u"));
  EXPECT_THAT(ReceiveTexts(sockets[1], 1), testing::ElementsAre("u.\1"));
  EXPECT_THAT(ReceiveTexts(sockets[2], 1), testing::ElementsAre("u.\2"));
}

}  // namespace
}  // namespace localemix
