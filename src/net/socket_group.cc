#include "net/socket_group.h"

#include <linux/filter.h>

namespace localemix {
namespace {

bool AllowSharing(int descriptor) {
  const int is_allowed = 1;
  return setsockopt(descriptor, SOL_SOCKET, SO_REUSEPORT, &is_allowed, sizeof(is_allowed)) == 0;
}

// The program reads the UDP payload. A load beyond its end returns 0.
bool AttachSelector(int descriptor, uint32_t count, const SocketSelector& selector) {
  std::array<sock_filter, 6> code{{
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, selector.first_byte, 0, 3),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, selector.index_offset),
      BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, count, 1, 0),
      BPF_STMT(BPF_RET | BPF_A, 0),
      BPF_STMT(BPF_RET | BPF_K, 0),
  }};
  const sock_fprog program{code.size(), code.data()};
  return setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof(program)) ==
         0;
}

}  // namespace

Result<std::vector<UdpSocket>> BindSocketGroup(const Address& address, size_t count,
                                               const SocketSelector& selector) {
  // The first socket allows sharing only once it is bound, so that it joins no other group.
  Result<UdpSocket> first = UdpSocket::Bind(address);
  if (!first) return MakeError(first.error());
  const Address bound_address = first->GetLocalAddress();
  const std::string failure = "cannot share UDP address " + FormatAddress(bound_address);
  if (!AllowSharing(first->GetDescriptor())) return MakeSystemError(failure);

  std::vector<UdpSocket> sockets;
  sockets.push_back(std::move(*first));
  while (sockets.size() < count) {
    Result<UdpSocket> socket = UdpSocket::Bind(bound_address, AllowSharing);
    if (!socket) return MakeError(socket.error());
    socket->ShareAddressTable(sockets.front());
    sockets.push_back(std::move(*socket));
    if (!AttachSelector(sockets.back().GetDescriptor(), sockets.size(), selector))
      return MakeSystemError(failure);
  }
  return sockets;
}

}  // namespace localemix
