#include "loadtest/capture_ring.h"

#include <net/ethernet.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <netinet/udp.h>
#include <sys/mman.h>

#include "base/prefetch.h"
#include "loadtest/socket_steering.h"
#include "net/clock.h"
#include "net/udp_frame.h"
#include "net/xdp_ring.h"

namespace localemix {
namespace {

// The ring holds about as many datagrams as a UdpSocket.
constexpr uint32_t kBlockSize = 1 << 20;
constexpr uint32_t kBlockCount = 32;
constexpr uint32_t kFrameSize = 1408;
constexpr uint32_t kFramesPerBlock = kBlockSize / kFrameSize;
constexpr uint32_t kFrameCount = kBlockCount * kFramesPerBlock;
constexpr int kLargePacketBufferSize = 8 << 20;
constexpr int kIgnoreOutgoingFlag = 0x4000;  // PACKET_FANOUT_FLAG_IGNORE_OUTGOING, of Linux 6.2.

// struct virtio_net_hdr, whose header file is not valid C++.
struct OffloadHeader {
  uint8_t flags;
  uint8_t gso_type;
  uint16_t header_size;
  uint16_t segment_size;  // 0 unless the packet holds several datagrams.
  uint16_t checksum_start;
  uint16_t checksum_offset;
};

struct [[gnu::packed]] PacketHeaders {
  OffloadHeader offload;
  ether_header ethernet;
  iphdr ip;
  udphdr udp;
};
static_assert(sizeof(PacketHeaders) == sizeof(OffloadHeader) + kUdpFrameHeaderSize);

std::vector<sock_filter> MakePortFilter(uint16_t udp_port) {
  constexpr uint32_t kPlainIpv4 = 0x45;  // The version, and a header without options.
  return {LoadIpField(BPF_H, offsetof(iphdr, daddr)),
          BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kVirtualNetwork >> 16, 0, 7),
          LoadIpField(BPF_B, 0),
          BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kPlainIpv4, 0, 5),
          LoadIpField(BPF_B, offsetof(iphdr, protocol)),
          BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, IPPROTO_UDP, 0, 3),
          LoadIpField(BPF_H, sizeof(iphdr) + offsetof(udphdr, dest)),
          BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, udp_port, 0, 1),
          BPF_STMT(BPF_RET | BPF_K, UINT32_MAX),
          BPF_STMT(BPF_RET | BPF_K, 0)};
}

}  // namespace

Result<std::vector<CaptureRing>> CaptureRing::Open(UdpSocket socket, size_t count,
                                                   std::span<const sock_filter> steering_code) {
  const auto discarding_socket = std::make_shared<UdpSocket>(std::move(socket));
  const int descriptor = discarding_socket->GetDescriptor();
  const int is_enabled = 1;
  const sock_filter discard = BPF_STMT(BPF_RET | BPF_K, 0);
  // With UDP_GRO, the kernel does not split a packet only to discard its segments.
  if (!AttachProgram(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, {&discard, 1}) ||
      setsockopt(descriptor, SOL_UDP, UDP_GRO, &is_enabled, sizeof(is_enabled)) != 0)
    return MakeSystemError("cannot filter a UDP socket");

  const uint16_t udp_port = discarding_socket->GetLocalAddress().port;
  // The port is this process's alone, so it also serves as the ID of the group.
  const int group = (PACKET_FANOUT_CBPF | kIgnoreOutgoingFlag) << 16 | udp_port;
  std::vector<CaptureRing> rings(count);
  for (CaptureRing& ring : rings) {
    ring.discarding_socket_ = discarding_socket;
    LOCALEMIX_RETURN_IF_ERROR(ring.OpenSocket(udp_port));
    if (!SetSocketOption(ring.socket_, SOL_PACKET, PACKET_FANOUT, group))
      return MakeSystemError("PACKET_FANOUT");
  }
  if (!AttachProgram(rings[0].socket_.GetValue(), SOL_PACKET, PACKET_FANOUT_DATA, steering_code))
    return MakeSystemError("PACKET_FANOUT_DATA");
  return rings;
}

Result<> CaptureRing::OpenSocket(uint16_t udp_port) {
  socket_ = FileDescriptor(socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int descriptor = socket_.GetValue();
  const tpacket_req size{kBlockSize, kBlockCount, kFrameSize, kFrameCount};
  if (!socket_.IsValid() || !SetSocketOption(socket_, SOL_PACKET, PACKET_VERSION, TPACKET_V2) ||
      !SetSocketOption(socket_, SOL_PACKET, PACKET_VNET_HDR, 1) ||
      !SetSocketOption(socket_, SOL_PACKET, PACKET_COPY_THRESH, 1) ||
      !SetSocketOption(socket_, SOL_SOCKET, SO_RCVBUFFORCE, kLargePacketBufferSize) ||
      !AttachProgram(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, MakePortFilter(udp_port)) ||
      setsockopt(descriptor, SOL_PACKET, PACKET_RX_RING, &size, sizeof(size)) != 0)
    return MakeSystemError("cannot create a packet ring");
  memory_ = MapMemory(size_t{kBlockSize} * kBlockCount, MAP_SHARED, descriptor, 0);
  // For ETH_P_IP, the kernel would clone each packet for its own stack.
  const sockaddr_ll address{.sll_family = AF_PACKET,
                            .sll_protocol = htons(ETH_P_ALL),
                            .sll_ifindex = static_cast<int>(if_nametoindex("lo"))};
  if (!memory_ ||
      bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0)
    return MakeSystemError("cannot bind a packet ring to the loopback device");
  clock_origin_ = ReadClockOrigin();
  return {};
}

tpacket2_hdr& CaptureRing::GetFrame(size_t position) const {
  const size_t index = position % kFrameCount;
  return *reinterpret_cast<tpacket2_hdr*>(memory_.get() + index / kFramesPerBlock * kBlockSize +
                                          index % kFramesPerBlock * kFrameSize);
}

std::span<const CapturedDatagram> CaptureRing::ReceiveBatch() {
  constexpr size_t kPrefetchDistance = 8;
  constexpr size_t kUsualFrameSize = 256;
  for (; released_position_ < position_; ++released_position_) {
    std::atomic_ref(GetFrame(released_position_).tp_status)
        .store(TP_STATUS_KERNEL, std::memory_order_release);
  }
  batch_.clear();
  large_packets_.clear();
  const auto is_ready = [&](size_t position) {
    return (std::atomic_ref(GetFrame(position).tp_status).load(std::memory_order_acquire) &
            TP_STATUS_USER) != 0;
  };
  size_t end = position_;
  for (; end < position_ + kDatagramBatchSize && is_ready(end); ++end) {
    PrefetchBytes(&GetFrame(end), kUsualFrameSize);
    PrefetchBytes(&GetFrame(end + kPrefetchDistance), 1);
  }
  if (end == position_) return {};

  const UnixTime previous_origin = std::exchange(clock_origin_, ReadClockOrigin());
  const TimePoint now = ReadClock();
  for (; position_ < end; ++position_) {
    const tpacket2_hdr& frame = GetFrame(position_);
    const UnixTime timestamp{FromTimespec({frame.tp_sec, frame.tp_nsec})};
    AppendDatagrams(ToArrivalTime(timestamp, previous_origin, clock_origin_, now),
                    ReadPacket(frame));
  }
  return batch_;
}

// The kernel queues a packet that exceeds its frame on the socket.
ByteView CaptureRing::ReadPacket(const tpacket2_hdr& frame) {
  const size_t size = sizeof(OffloadHeader) + frame.tp_len;
  if (frame.tp_snaplen == frame.tp_len)
    return {reinterpret_cast<const uint8_t*>(&frame) + frame.tp_mac - sizeof(OffloadHeader), size};
  if ((frame.tp_status & TP_STATUS_COPY) == 0) return {};
  Bytes& packet = large_packets_.emplace_back(size);
  const bool is_read = recv(socket_.GetValue(), packet.data(), size, 0) == std::ssize(packet);
  return is_read ? packet : ByteView();
}

void CaptureRing::AppendDatagrams(TimePoint send_time, ByteView packet) {
  PacketHeaders headers{};
  if (packet.size() < sizeof(headers)) {
    ++drop_count_;
    return;
  }
  std::memcpy(&headers, packet.data(), sizeof(headers));
  const Address source = MakeIpv4Address(ntohl(headers.ip.saddr), ntohs(headers.udp.source));
  const EndpointId destination = FromVirtualAddress(MakeIpv4Address(ntohl(headers.ip.daddr), 0));
  ByteView payload = packet.subspan(sizeof(headers));
  const size_t segment_size =
      headers.offload.segment_size > 0 ? headers.offload.segment_size : payload.size();
  if (segment_size > kMaxDatagramSize) return;
  while (!payload.empty()) {
    const ByteView data = payload.first(std::min(segment_size, payload.size()));
    batch_.push_back({send_time, source, destination, data});
    payload = payload.subspan(data.size());
  }
}

uint64_t CaptureRing::CountDrops() {
  tpacket_stats statistics{};  // Each reading resets them.
  socklen_t size = sizeof(statistics);
  getsockopt(socket_.GetValue(), SOL_PACKET, PACKET_STATISTICS, &statistics, &size);
  return drop_count_ += statistics.tp_drops;
}

}  // namespace localemix
