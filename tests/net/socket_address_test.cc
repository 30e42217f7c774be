#include "net/socket_address.h"

#include <gtest/gtest.h>

#include "net/file_descriptor.h"

namespace localemix {
namespace {

TEST(SocketAddressTest, OnlyAListeningSocketOccupiesATcpPort) {
  FileDescriptor listener(socket(AF_INET, SOCK_STREAM, 0));
  const int is_enabled = 1;
  setsockopt(listener.GetValue(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
  SocketAddress address = ToSocketAddress(MakeIpv4Address(kLoopbackIp, 0));
  socklen_t size = sizeof(address);
  ASSERT_EQ(bind(listener.GetValue(), &address.generic, size), 0);
  ASSERT_EQ(listen(listener.GetValue(), 1), 0);
  ASSERT_EQ(getsockname(listener.GetValue(), &address.generic, &size), 0);
  EXPECT_FALSE(CanBind(FromSocketAddress(address), SOCK_STREAM));
  {
    // The server's end closes first, and so stays in TIME_WAIT.
    const FileDescriptor client(socket(AF_INET, SOCK_STREAM, 0));
    ASSERT_EQ(connect(client.GetValue(), &address.generic, size), 0);
    const FileDescriptor server(accept(listener.GetValue(), nullptr, nullptr));
  }
  listener = FileDescriptor();
  EXPECT_TRUE(CanBind(FromSocketAddress(address), SOCK_STREAM));
}

}  // namespace
}  // namespace localemix
