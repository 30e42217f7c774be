#include "net/xdp_queue.h"

#include <sys/mman.h>

#include <cstring>

#include "net/deadline_send.h"
#include "net/socket_address.h"

namespace localemix {
namespace {

// Returns null if that fails.
std::shared_ptr<uint8_t> MapMemory(size_t size, int flags, int descriptor, off_t offset) {
  void* const memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, flags, descriptor, offset);
  if (memory == MAP_FAILED) return nullptr;
  return {static_cast<uint8_t*>(memory), [size](uint8_t* start) { munmap(start, size); }};
}

}  // namespace

Result<XdpQueue> XdpQueue::Open(unsigned interface_index, uint32_t queue_index) {
  XdpQueue queue;
  queue.socket_ = FileDescriptor(socket(AF_XDP, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!queue.socket_.IsValid())
    return MakeSystemError("cannot open an AF_XDP socket, which needs CAP_NET_RAW");
  const int descriptor = queue.socket_.GetValue();
  queue.frames_ = MapMemory(kFrameAreaSize, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  xdp_umem_reg area;
  std::memset(&area, 0, sizeof(area));  // Newer kernels have a field in its padding.
  area.addr = reinterpret_cast<uintptr_t>(queue.frames_.get());
  area.len = kFrameAreaSize;
  area.chunk_size = kFrameSize;
  xdp_mmap_offsets offsets{};
  socklen_t offsets_size = sizeof(offsets);
  if (!queue.frames_ || setsockopt(descriptor, SOL_XDP, XDP_UMEM_REG, &area, sizeof(area)) != 0 ||
      !SetSocketOption(queue.socket_, SOL_XDP, XDP_UMEM_FILL_RING, 1) ||
      !SetSocketOption(queue.socket_, SOL_XDP, XDP_UMEM_COMPLETION_RING, kFrameCount) ||
      !SetSocketOption(queue.socket_, SOL_XDP, XDP_TX_RING, kFrameCount) ||
      getsockopt(descriptor, SOL_XDP, XDP_MMAP_OFFSETS, &offsets, &offsets_size) != 0) {
    return MakeSystemError("cannot lock 2 MiB of memory for AF_XDP");
  }
  queue.transmit_ring_ = {MapMemory(offsets.tx.desc + kFrameCount * sizeof(xdp_desc), MAP_SHARED,
                                    descriptor, XDP_PGOFF_TX_RING),
                          offsets.tx};
  queue.completion_ring_ = {MapMemory(offsets.cr.desc + kFrameCount * sizeof(uint64_t), MAP_SHARED,
                                      descriptor, XDP_UMEM_PGOFF_COMPLETION_RING),
                            offsets.cr};
  const sockaddr_xdp address{.sxdp_family = AF_XDP,
                             .sxdp_flags = XDP_COPY,
                             .sxdp_ifindex = interface_index,
                             .sxdp_queue_id = queue_index};
  if (!queue.transmit_ring_.memory || !queue.completion_ring_.memory ||
      bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    return MakeSystemError("cannot bind AF_XDP to queue " + std::to_string(queue_index));
  }
  return queue;
}

MutableByteView XdpQueue::AddFrame(size_t size) {
  LOCALEMIX_CHECK(size <= kFrameSize);
  if (batch_size_ == kMaxBatchSize || (batch_size_ == 0 && !ReclaimFrames())) return {};
  const uint32_t index = (position_ + batch_size_) % kFrameCount;
  if (busy_frames_[index]) return {};
  ++batch_size_;
  transmit_ring_.GetEntry<xdp_desc>(index) = {.addr = index * kFrameSize,
                                              .len = static_cast<uint32_t>(size)};
  return {frames_.get() + index * kFrameSize, size};
}

size_t XdpQueue::SendFramesBefore(TimePoint deadline) {
  transmit_ring_.GetProducer() = position_ + batch_size_;
  mmsghdr empty_message{};
  SendMessagesBefore(socket_.GetValue(), {&empty_message, 1}, deadline);
  const uint32_t sent_count = transmit_ring_.GetConsumer() - position_;
  for (uint32_t index = 0; index < batch_size_; ++index, ++position_) {
    busy_frames_[position_ % kFrameCount] = index < sent_count;
    // A descriptor cannot be taken back, but the kernel skips one outside of the frame area.
    if (index >= sent_count) transmit_ring_.GetEntry<xdp_desc>(position_).addr = kFrameAreaSize;
  }
  batch_size_ = 0;
  return sent_count;
}

bool XdpQueue::ReclaimFrames() {
  // A call may skip only one descriptor.
  for (uint32_t consumer = 0; (consumer = transmit_ring_.GetConsumer()) != position_;) {
    send(socket_.GetValue(), nullptr, 0, 0);
    if (transmit_ring_.GetConsumer() == consumer) break;
  }
  const uint32_t end = completion_ring_.GetProducer();
  for (uint32_t position = completion_ring_.GetConsumer(); position != end; ++position) {
    const uint64_t offset = completion_ring_.GetEntry<uint64_t>(position);
    if (offset < kFrameAreaSize) busy_frames_.reset(offset / kFrameSize);
  }
  completion_ring_.GetConsumer() = end;
  return transmit_ring_.GetConsumer() == position_;
}

}  // namespace localemix
