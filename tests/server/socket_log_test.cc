#include "server/process/socket_log.h"

#include <gmock/gmock.h>

namespace localemix {
namespace {

TEST(SocketLogTest, NamesTheSettingAndBothSizes) {
  const UdpSocket socket = UdpSocket::Bind(MakeIpv4Address(0x7F000001, 0)).value();
  const int size = 100'000;
  ASSERT_EQ(setsockopt(socket.GetDescriptor(), SOL_SOCKET, SO_RCVBUF, &size, sizeof(size)), 0);
  testing::internal::CaptureStderr();
  LogCappedBuffers(socket);
  EXPECT_THAT(testing::internal::GetCapturedStderr(),
              testing::HasSubstr(R"("socket_buffer_is_capped","setting":"net.core.rmem_max",)"
                                 R"("size":100000,"expected_size":)" +
                                 std::to_string(kSocketBufferSize)));
}

}  // namespace
}  // namespace localemix
