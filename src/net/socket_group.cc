#include "net/socket_group.h"

#include <linux/filter.h>

namespace localemix {
namespace {

bool AllowSharing(int descriptor) {
  const int is_allowed = 1;
  return setsockopt(descriptor, SOL_SOCKET, SO_REUSEPORT, &is_allowed, sizeof(is_allowed)) == 0;
}

// By default the kernel hashes the source address, but one peer may send half of all datagrams.
bool SelectSocketsAtRandom(int descriptor, uint32_t count) {
  std::array<sock_filter, 3> code{{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<uint32_t>(SKF_AD_OFF + SKF_AD_RANDOM)),
      BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, count),
      BPF_STMT(BPF_RET | BPF_A, 0),
  }};
  const sock_fprog program{code.size(), code.data()};
  return setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof(program)) ==
         0;
}

}  // namespace

Result<std::vector<UdpSocket>> BindSocketGroup(const Address& address, size_t count) {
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
    if (!SelectSocketsAtRandom(sockets.back().GetDescriptor(), sockets.size()))
      return MakeSystemError(failure);
  }
  return sockets;
}

}  // namespace localemix
