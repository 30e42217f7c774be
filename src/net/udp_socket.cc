#include "net/udp_socket.h"

#include <linux/sock_diag.h>

#include <algorithm>
#include <cstring>

#include "net/clock.h"
#include "net/xdp_sender.h"

namespace localemix {
namespace {

// Two readings of the clock origin that differ by more than this reveal a step.
constexpr Duration kClockStepThreshold = 100us;

bool RequestLocalAddresses(const FileDescriptor& socket, int family) {
  return family == AF_INET6 ? SetSocketOption(socket, IPPROTO_IPV6, IPV6_RECVPKTINFO, 1)
                            : SetSocketOption(socket, IPPROTO_IP, IP_PKTINFO, 1);
}

// Without CAP_NET_ADMIN, net.core.rmem_max and net.core.wmem_max limit the sizes.
void EnlargeBuffers(const FileDescriptor& socket) {
  for (const int option : {SO_RCVBUF, SO_SNDBUF, SO_RCVBUFFORCE, SO_SNDBUFFORCE}) {
    SetSocketOption(socket, SOL_SOCKET, option, kSocketBufferSize);
  }
}

UnixTime GetKernelTimestamp(const msghdr& header) {
  const cmsghdr* control = CMSG_FIRSTHDR(&header);
  LOCALEMIX_CHECK(control != nullptr && control->cmsg_type == SCM_TIMESTAMPNS);
  timespec timestamp{};
  std::memcpy(&timestamp, CMSG_DATA(control), sizeof(timestamp));
  return UnixTime{FromTimespec(timestamp)};
}

}  // namespace

TimePoint ToArrivalTime(UnixTime timestamp, UnixTime previous_origin, UnixTime origin,
                        TimePoint now) {
  if (std::chrono::abs(origin - previous_origin) > kClockStepThreshold) return now;
  return std::min(TimePoint{timestamp - origin}, now);
}

ReceiveBuffer::ReceiveBuffer() {
  for (size_t index = 0; index < kDatagramBatchSize; ++index) ResetHeader(index);
}

void ReceiveBuffer::ResetHeader(size_t index) {
  Slot& slot = slots_[index];
  slot.vector = {slot.data.data(), slot.data.size()};
  headers_[index].msg_hdr = {.msg_name = &slot.source,
                             .msg_namelen = sizeof(slot.source),
                             .msg_iov = &slot.vector,
                             .msg_iovlen = 1,
                             .msg_control = slot.control.data(),
                             .msg_controllen = slot.control.size()};
}

UdpSocket::UdpSocket(FileDescriptor descriptor)
    : descriptor_(std::move(descriptor)), clock_origin_(ReadClockOrigin()) {}

Result<UdpSocket> UdpSocket::Bind(const Address& address,
                                  const std::function<bool(int descriptor)>& configure) {
  const SocketAddress local_address = ToSocketAddress(address);
  const int family = local_address.generic.sa_family;
  FileDescriptor descriptor(socket(family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor.IsValid() || !SetSocketOption(descriptor, SOL_SOCKET, SO_TIMESTAMPNS, 1) ||
      (family == AF_INET6 && !SetSocketOption(descriptor, IPPROTO_IPV6, IPV6_V6ONLY, 0)) ||
      (IsWildcardAddress(address) && !RequestLocalAddresses(descriptor, family)) ||
      (configure && !configure(descriptor.GetValue())) ||
      bind(descriptor.GetValue(), &local_address.generic, sizeof(local_address)) != 0) {
    return MakeSystemError("cannot bind UDP address " + FormatAddress(address));
  }
  EnlargeBuffers(descriptor);
  UdpSocket result(std::move(descriptor));
  if (IsWildcardAddress(address)) result.address_table_ = std::make_shared<LocalAddressTable>();
  return result;
}

Address UdpSocket::GetLocalAddress() const {
  SocketAddress address{};
  socklen_t size = sizeof(address);
  LOCALEMIX_CHECK(getsockname(GetDescriptor(), &address.generic, &size) == 0);
  return FromSocketAddress(address);
}

Result<> UdpSocket::EnableXdp(const std::string& interface_name, uint32_t queue_index) {
  Result<XdpSender> sender = XdpSender::Open(interface_name, queue_index, GetLocalAddress());
  if (!sender) return MakeError(sender.error());
  xdp_sender_ = std::make_shared<XdpSender>(std::move(*sender));
  return {};
}

uint64_t UdpSocket::GetDropCount() const {
  std::array<uint32_t, SK_MEMINFO_VARS> values{};
  socklen_t size = sizeof(values);
  getsockopt(GetDescriptor(), SOL_SOCKET, SO_MEMINFO, values.data(), &size);
  return values[SK_MEMINFO_DROPS];
}

std::span<ReceivedDatagram> UdpSocket::ReceiveBatch(ReceiveBuffer& buffer) {
  const int result =
      recvmmsg(GetDescriptor(), buffer.headers_.data(), kDatagramBatchSize, 0, nullptr);
  const size_t count = std::max(result, 0);
  const UnixTime origin = ReadClockOrigin();
  const TimePoint now = ReadClock();
  for (size_t index = 0; index < count; ++index) {
    mmsghdr& header = buffer.headers_[index];
    ReceiveBuffer::Slot& slot = buffer.slots_[index];
    const bool is_truncated = (header.msg_hdr.msg_flags & MSG_TRUNC) != 0;
    buffer.datagrams_[index] = {
        .arrival = ToArrivalTime(GetKernelTimestamp(header.msg_hdr), clock_origin_, origin, now),
        .source = FromSocketAddress(slot.source),
        .data = MutableByteView(slot.data).first(is_truncated ? 0 : header.msg_len)};
    // The local address follows the timestamp.
    const cmsghdr* control =
        address_table_ ? CMSG_NXTHDR(&header.msg_hdr, CMSG_FIRSTHDR(&header.msg_hdr)) : nullptr;
    if (control != nullptr)
      buffer.datagrams_[index].source.local_index = address_table_->FindOrAddAddress(*control);
    buffer.ResetHeader(index);
  }
  if (count < kDatagramBatchSize) clock_origin_ = origin;
  return std::span(buffer.datagrams_).first(count);
}

}  // namespace localemix
