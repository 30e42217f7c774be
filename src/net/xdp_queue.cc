#include "net/xdp_queue.h"

#include "net/deadline_send.h"

namespace localemix {

Result<XdpQueue> XdpQueue::Open(unsigned interface_index, uint32_t queue_index) {
  XdpQueue queue;
  queue.socket_ = FileDescriptor(socket(AF_XDP, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!queue.socket_.IsValid())
    return MakeSystemError("cannot open an AF_XDP socket, which needs CAP_NET_RAW");
  queue.frames_ = RegisterXdpFrames(queue.socket_, kFrameCount);
  if (!queue.frames_) return MakeSystemError("cannot lock 2 MiB of memory for AF_XDP");
  const auto transmit_ring = XdpRing::MapTransmitRing(queue.socket_, kFrameCount);
  const auto completion_ring = XdpRing::MapCompletionRing(queue.socket_, kFrameCount);
  const sockaddr_xdp address{.sxdp_family = AF_XDP,
                             .sxdp_flags = XDP_COPY,
                             .sxdp_ifindex = interface_index,
                             .sxdp_queue_id = queue_index};
  if (!transmit_ring || !completion_ring ||
      bind(queue.socket_.GetValue(), reinterpret_cast<const sockaddr*>(&address),
           sizeof(address)) != 0) {
    return MakeSystemError("cannot bind AF_XDP to queue " + std::to_string(queue_index));
  }
  queue.transmit_ring_ = *transmit_ring;
  queue.completion_ring_ = *completion_ring;
  return queue;
}

MutableByteView XdpQueue::AddFrame(size_t size) {
  LOCALEMIX_CHECK(size <= kXdpFrameSize);
  if (batch_size_ == kMaxBatchSize || (batch_size_ == 0 && !ReclaimFrames())) return {};
  const uint32_t index = (position_ + batch_size_) % kFrameCount;
  if (busy_frames_[index]) return {};
  ++batch_size_;
  transmit_ring_.GetEntry<xdp_desc>(index) = {.addr = index * kXdpFrameSize,
                                              .len = static_cast<uint32_t>(size)};
  return {frames_.get() + index * kXdpFrameSize, size};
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
    if (offset < kFrameAreaSize) busy_frames_.reset(offset / kXdpFrameSize);
  }
  completion_ring_.GetConsumer() = end;
  return transmit_ring_.GetConsumer() == position_;
}

}  // namespace localemix
