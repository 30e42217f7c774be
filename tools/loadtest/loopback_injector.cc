#include "loadtest/loopback_injector.h"

#include <net/if.h>

#include <bit>
#include <fstream>

#include "net/socket_address.h"
#include "net/udp_frame.h"
#include "testbed/return_if_error.h"

namespace localemix {
namespace {

constexpr int kMaxAttemptCount = 10000;

// The kernel routes an injected frame like one from outside, so by default it drops 127.0.0.0/8.
Result<> AcceptLocalAddresses() {
  for (const std::string name : {"route_localnet", "accept_local"}) {
    const std::string path = "/proc/sys/net/ipv4/conf/lo/" + name;
    if (!(std::ofstream(path) << 1 << std::flush)) return MakeSystemError("cannot write " + path);
  }
  return {};
}

}  // namespace

Result<std::vector<LoopbackInjector>> LoopbackInjector::Open(size_t count) {
  const auto shared = std::make_shared<SharedState>();
  std::vector<LoopbackInjector> injectors(count);
  for (size_t index = 0; index < count; ++index) {
    LoopbackInjector& injector = injectors[index];
    injector.shared_ = shared;
    injector.first_frame_index_ = index * kBatchSize;
    injector.socket_ = FileDescriptor(socket(AF_XDP, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    if (!injector.socket_.IsValid())
      return MakeSystemError("cannot open an AF_XDP socket, which needs CAP_NET_RAW");
    sockaddr_xdp address{
        .sxdp_family = AF_XDP,
        .sxdp_flags = XDP_SHARED_UMEM,
        .sxdp_ifindex = if_nametoindex("lo"),
        .sxdp_shared_umem_fd = static_cast<uint32_t>(injectors[0].socket_.GetValue())};
    if (index == 0) {
      address.sxdp_flags = XDP_COPY;
      shared->frames = RegisterXdpFrames(injector.socket_, count * kBatchSize);
      const auto ring =
          XdpRing::MapCompletionRing(injector.socket_, std::bit_ceil(4 * count * kBatchSize));
      if (!shared->frames || !ring) return MakeSystemError("cannot lock memory for AF_XDP");
      shared->completion_ring = *ring;
    }
    const auto ring = XdpRing::MapTransmitRing(injector.socket_, kBatchSize);
    if (!ring || bind(injector.socket_.GetValue(), reinterpret_cast<const sockaddr*>(&address),
                      sizeof(address)) != 0)
      return MakeSystemError("cannot bind AF_XDP to the loopback device");
    injector.transmit_ring_ = *ring;
  }
  LOCALEMIX_RETURN_IF_ERROR(AcceptLocalAddresses());
  return injectors;
}

void LoopbackInjector::SendDatagram(const Address& source, const Address& destination,
                                    ByteView data) {
  const size_t offset = (first_frame_index_ + batch_size_) * kXdpFrameSize;
  const size_t size = kUdpFrameHeaderSize + data.size();
  LOCALEMIX_CHECK(size <= kXdpFrameSize);
  WriteUdpFrame(
      {.source = ToSocketAddress(source).ipv4, .destination = ToSocketAddress(destination).ipv4},
      data, {shared_->frames.get() + offset, size});
  transmit_ring_.GetEntry<xdp_desc>(position_ + batch_size_) = {offset,
                                                                static_cast<uint32_t>(size)};
  if (++batch_size_ == kBatchSize) Flush();
}

// The kernel copies a frame as it consumes its descriptor, so completions are only discarded.
void LoopbackInjector::Flush() {
  if (batch_size_ == 0) return;
  transmit_ring_.GetProducer() = position_ += std::exchange(batch_size_, 0);
  for (int count = 0; transmit_ring_.GetConsumer() != position_; ++count) {
    LOCALEMIX_CHECK(count < kMaxAttemptCount);
    send(socket_.GetValue(), nullptr, 0, MSG_DONTWAIT);
    const std::lock_guard lock(shared_->mutex);
    shared_->completion_ring.GetConsumer() = shared_->completion_ring.GetProducer().load();
  }
}

}  // namespace localemix
