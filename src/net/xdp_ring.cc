#include "net/xdp_ring.h"

#include <sys/mman.h>

#include <cstring>

#include "net/socket_address.h"

namespace localemix {

std::shared_ptr<uint8_t> MapMemory(size_t size, int flags, int descriptor, off_t offset) {
  void* const memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, flags, descriptor, offset);
  if (memory == MAP_FAILED) return nullptr;
  return {static_cast<uint8_t*>(memory), [size](uint8_t* start) { munmap(start, size); }};
}

std::shared_ptr<uint8_t> RegisterXdpFrames(const FileDescriptor& socket, size_t frame_count) {
  xdp_umem_reg area;
  std::memset(&area, 0, sizeof(area));  // Newer kernels have a field in its padding.
  area.len = frame_count * kXdpFrameSize;
  area.chunk_size = kXdpFrameSize;
  std::shared_ptr<uint8_t> frames = MapMemory(area.len, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  area.addr = reinterpret_cast<uintptr_t>(frames.get());
  if (!frames || setsockopt(socket.GetValue(), SOL_XDP, XDP_UMEM_REG, &area, sizeof(area)) != 0 ||
      !SetSocketOption(socket, SOL_XDP, XDP_UMEM_FILL_RING, 1))
    return nullptr;
  return frames;
}

std::optional<XdpRing> XdpRing::MapTransmitRing(const FileDescriptor& socket, uint32_t size) {
  return MapRing(socket, XDP_TX_RING, size);
}

std::optional<XdpRing> XdpRing::MapCompletionRing(const FileDescriptor& socket, uint32_t size) {
  return MapRing(socket, XDP_UMEM_COMPLETION_RING, size);
}

std::optional<XdpRing> XdpRing::MapRing(const FileDescriptor& socket, int option, uint32_t size) {
  xdp_mmap_offsets offsets{};
  socklen_t offsets_size = sizeof(offsets);
  if (!SetSocketOption(socket, SOL_XDP, option, static_cast<int>(size)) ||
      getsockopt(socket.GetValue(), SOL_XDP, XDP_MMAP_OFFSETS, &offsets, &offsets_size) != 0)
    return std::nullopt;
  const bool is_transmit = option == XDP_TX_RING;
  XdpRing ring;
  ring.size_ = size;
  ring.offsets_ = is_transmit ? offsets.tx : offsets.cr;
  const size_t entry_size = is_transmit ? sizeof(xdp_desc) : sizeof(uint64_t);
  ring.memory_ = MapMemory(ring.offsets_.desc + size * entry_size, MAP_SHARED, socket.GetValue(),
                           is_transmit ? XDP_PGOFF_TX_RING : XDP_UMEM_PGOFF_COMPLETION_RING);
  return ring.memory_ ? std::optional(ring) : std::nullopt;
}

}  // namespace localemix
