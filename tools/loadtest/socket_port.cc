#include "loadtest/socket_port.h"

#include "net/clock.h"

namespace localemix {

std::span<const CapturedDatagram> SocketPort::ReceiveBatch() {
  for (size_t index = 0; index < input_.size; ++index) input_.ResetHeader(index);
  input_.size = std::max(0, recvmmsg(socket_.GetDescriptor(), input_.headers.data(),
                                     kDatagramBatchSize, MSG_DONTWAIT, nullptr));
  if (input_.size == 0) return {};

  const UnixTime previous_origin = std::exchange(clock_origin_, ReadClockOrigin());
  const TimePoint now = ReadClock();
  for (size_t index = 0; index < input_.size; ++index) {
    msghdr& header = input_.headers[index].msg_hdr;
    const auto timestamp = ReadControlMessage<timespec>(header, SOL_SOCKET, SCM_TIMESTAMPNS);
    const auto packet_info = ReadControlMessage<in_pktinfo>(header, IPPROTO_IP, IP_PKTINFO);
    received_[index] = {
        ToArrivalTime(UnixTime{FromTimespec(timestamp)}, previous_origin, clock_origin_, now),
        FromSocketAddress(input_.slots[index].address),
        FromVirtualAddress(MakeIpv4Address(ntohl(packet_info.ipi_addr.s_addr), 0)),
        ByteView(input_.slots[index].data).first(input_.headers[index].msg_len)};
  }
  return {received_.data(), input_.size};
}

void SocketPort::SendDatagram(EndpointId source, const Address& destination, ByteView data) {
  Slot& slot = output_.slots[output_.size];
  msghdr& header = output_.ResetHeader(output_.size);
  slot.address = ToSocketAddress(destination);
  slot.vector.iov_len = data.size();
  std::copy(data.begin(), data.end(), slot.data.begin());

  header.msg_controllen = CMSG_SPACE(sizeof(in_pktinfo));
  cmsghdr* message = CMSG_FIRSTHDR(&header);
  message->cmsg_len = CMSG_LEN(sizeof(in_pktinfo));
  message->cmsg_level = IPPROTO_IP;
  message->cmsg_type = IP_PKTINFO;
  const in_pktinfo packet_info{.ipi_spec_dst = {htonl(kVirtualNetwork + ToInteger(source))}};
  std::memcpy(CMSG_DATA(message), &packet_info, sizeof(packet_info));
  if (++output_.size == kDatagramBatchSize) Flush();
}

void SocketPort::Flush() {
  if (output_.size == 0) return;
  const int sent_count = sendmmsg(socket_.GetDescriptor(), output_.headers.data(), output_.size, 0);
  unsent_count_ += std::exchange(output_.size, 0) - std::max(sent_count, 0);
}

msghdr& SocketPort::Batch::ResetHeader(size_t index) {
  Slot& slot = slots[index];
  slot.vector = {slot.data.data(), slot.data.size()};
  return headers[index].msg_hdr = {.msg_name = &slot.address,
                                   .msg_namelen = sizeof(slot.address),
                                   .msg_iov = &slot.vector,
                                   .msg_iovlen = 1,
                                   .msg_control = slot.control.data(),
                                   .msg_controllen = slot.control.size()};
}

}  // namespace localemix
