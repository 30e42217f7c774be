#include "net/xdp_sender.h"

#include <netinet/udp.h>

#include <cstring>

#include "net/clock.h"
#include "net/deadline_send.h"
#include "net/udp_frame.h"

namespace localemix {

Result<XdpSender> XdpSender::Open(const std::string& interface_name, uint32_t queue_index,
                                  const Address& local_address) {
  Result<NextHopTable> next_hops = NextHopTable::Open(interface_name);
  if (!next_hops) return MakeError(next_hops.error());
  Result<XdpQueue> queue = XdpQueue::Open(next_hops->GetInterfaceIndex(), queue_index);
  if (!queue) return MakeError(queue.error());
  return XdpSender(std::move(*next_hops), std::move(*queue), local_address);
}

int XdpSender::SendMessagesBefore(int udp_socket, std::span<mmsghdr> messages, TimePoint deadline) {
  const TimePoint now = ReadClock();
  size_t count = 0;
  while (count < messages.size() && TryAddFrame(now, messages[count].msg_hdr)) ++count;
  const size_t sent_count = count > 0 ? queue_.SendFramesBefore(deadline) : 0;
  if (sent_count < count || count == messages.size()) return static_cast<int>(sent_count);
  const int result =
      localemix::SendMessagesBefore(udp_socket, messages.subspan(count, 1), deadline);
  return count == 0 ? result : static_cast<int>(count) + std::max(result, 0);
}

// Returns nullopt if the kernel would choose the address, or for a message with segments.
std::optional<in_addr> XdpSender::FindSourceAddress(const msghdr& message) const {
  constexpr size_t kMappedOffset = sizeof(in6_addr) - sizeof(in_addr);
  const uint8_t* bytes = &local_address_.ip[kMappedOffset];
  if (const cmsghdr* control = CMSG_FIRSTHDR(&message)) {
    if (control->cmsg_level == SOL_UDP) return std::nullopt;
    bytes =
        CMSG_DATA(control) +
        (control->cmsg_level == IPPROTO_IP ? offsetof(in_pktinfo, ipi_spec_dst) : kMappedOffset);
  }
  in_addr address{};
  std::memcpy(&address, bytes, sizeof(address));
  return address.s_addr != INADDR_ANY ? std::optional(address) : std::nullopt;
}

bool XdpSender::TryAddFrame(TimePoint now, const msghdr& message) {
  const auto& destination = *static_cast<const sockaddr_in*>(message.msg_name);
  const std::optional<in_addr> source = FindSourceAddress(message);
  if (destination.sin_family != AF_INET || !source) return false;
  const auto mac_addresses = next_hops_.FindAddresses(now, *source, destination.sin_addr);
  if (!mac_addresses) return false;
  const iovec& payload = *message.msg_iov;
  const MutableByteView frame = queue_.AddFrame(kUdpFrameHeaderSize + payload.iov_len);
  if (frame.empty()) return false;
  WriteUdpFrame({.mac_addresses = *mac_addresses,
                 .source = {AF_INET, htons(local_address_.port), *source},
                 .destination = destination,
                 .ip_id = next_ip_id_++},
                {static_cast<const uint8_t*>(payload.iov_base), payload.iov_len}, frame);
  return true;
}

}  // namespace localemix
