#pragma once

#include <mutex>
#include <vector>

#include "base/address.h"
#include "base/bytes.h"
#include "net/xdp_ring.h"

namespace localemix {

// Passes UDP datagrams to the loopback device as whole frames, through AF_XDP. That skips the
// sending half of the kernel's stack, and the receiver sees no difference. Not thread-safe.
class LoopbackInjector {
 public:
  // Returns one for each of `count` threads. Only one process at a time can have them.
  static Result<std::vector<LoopbackInjector>> Open(size_t count);

  // Both addresses are IPv4. Flushes when the batch is full.
  void SendDatagram(const Address& source, const Address& destination, ByteView data);
  void Flush();

 private:
  static constexpr uint32_t kBatchSize = 32;  // The kernel's budget for one call.

  // The device has one queue, whose sockets have to share their frames and completions.
  struct SharedState {
    std::shared_ptr<uint8_t> frames;
    std::mutex mutex;
    XdpRing completion_ring;
  };

  std::shared_ptr<SharedState> shared_;
  FileDescriptor socket_;
  XdpRing transmit_ring_;
  size_t first_frame_index_ = 0;
  uint32_t position_ = 0;  // Of the batch in `transmit_ring_`. Wraps around.
  uint32_t batch_size_ = 0;
};

}  // namespace localemix
