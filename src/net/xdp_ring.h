#pragma once

#include <linux/if_xdp.h>

#include <atomic>
#include <memory>
#include <optional>

#include "net/file_descriptor.h"

// The memory that an AF_XDP socket shares with the kernel.

namespace localemix {

inline constexpr uint64_t kXdpFrameSize = 2048;

// Calls mmap for reading and writing. Returns null if that fails.
std::shared_ptr<uint8_t> MapMemory(size_t size, int flags, int descriptor, off_t offset);

// Gives `socket` memory for `frame_count` frames, which it only sends. Returns null if that fails.
std::shared_ptr<uint8_t> RegisterXdpFrames(const FileDescriptor& socket, size_t frame_count);

class XdpRing {
  template <typename T>
  T* GetField(uint64_t offset) const {
    return reinterpret_cast<T*>(memory_.get() + offset);
  }

 public:
  // Each sets errno if it fails. `size` is a power of two.
  static std::optional<XdpRing> MapTransmitRing(const FileDescriptor& socket, uint32_t size);
  static std::optional<XdpRing> MapCompletionRing(const FileDescriptor& socket, uint32_t size);

  auto GetProducer() const { return std::atomic_ref(*GetField<uint32_t>(offsets_.producer)); }
  auto GetConsumer() const { return std::atomic_ref(*GetField<uint32_t>(offsets_.consumer)); }
  template <typename T>
  T& GetEntry(uint32_t position) const {
    return GetField<T>(offsets_.desc)[position & (size_ - 1)];
  }

 private:
  static std::optional<XdpRing> MapRing(const FileDescriptor& socket, int option, uint32_t size);

  std::shared_ptr<uint8_t> memory_;
  xdp_ring_offset offsets_{};
  uint32_t size_ = 0;
};

}  // namespace localemix
