#include "loadtest/socket_steering.h"

namespace localemix {

bool AttachProgram(int descriptor, int level, int option, std::span<const sock_filter> code) {
  std::vector<sock_filter> instructions(code.begin(), code.end());
  const sock_fprog program{static_cast<uint16_t>(instructions.size()), instructions.data()};
  return setsockopt(descriptor, level, option, &program, sizeof(program)) == 0;
}

bool AllowSharedPort(int descriptor) {
  const int is_allowed = 1;
  return setsockopt(descriptor, SOL_SOCKET, SO_REUSEPORT, &is_allowed, sizeof(is_allowed)) == 0;
}

Result<std::vector<UdpSocket>> BindSteeredSockets(
    Address address, size_t count, std::span<const sock_filter> code,
    const std::function<bool(int descriptor)>& configure) {
  std::vector<UdpSocket> sockets;
  while (sockets.size() < count) {
    // With SO_REUSEPORT set before bind, port 0 could pick the port of another load test.
    Result<UdpSocket> socket = UdpSocket::Bind(address, [&](int descriptor) {
      return (!configure || configure(descriptor)) &&
             (address.port == 0 || AllowSharedPort(descriptor));
    });
    if (!socket) return MakeError(socket.error());
    AllowSharedPort(socket->GetDescriptor());
    address = socket->GetLocalAddress();
    sockets.push_back(std::move(*socket));
  }
  if (count > 1 &&
      !AttachProgram(sockets.back().GetDescriptor(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, code)) {
    return MakeSystemError("SO_ATTACH_REUSEPORT_CBPF on " + FormatAddress(address));
  }
  return sockets;
}

}  // namespace localemix
