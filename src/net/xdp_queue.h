#pragma once

#include <bitset>
#include <memory>

#include "base/bytes.h"
#include "base/time.h"
#include "net/xdp_ring.h"

namespace localemix {

// An AF_XDP socket that only sends Ethernet frames. It uses copy mode, in which the kernel reads
// the ring only during a system call, so deadlines hold as for sendmmsg. Not thread-safe.
class XdpQueue {
 public:
  // Below the kernel's budget for one call.
  static constexpr size_t kMaxBatchSize = 31;

  static Result<XdpQueue> Open(unsigned interface_index, uint32_t queue_index);

  // Returns the buffer of a further frame for the next SendFramesBefore. It is empty if the batch
  // is full or the kernel still holds that buffer.
  MutableByteView AddFrame(size_t size);
  // Returns how many of the first frames have left. The others never will.
  size_t SendFramesBefore(TimePoint deadline);

 private:
  static constexpr uint32_t kFrameCount = 1024;
  static constexpr uint64_t kFrameAreaSize = kFrameCount * kXdpFrameSize;

  // Returns false while the ring still holds cancelled frames.
  bool ReclaimFrames();

  std::shared_ptr<uint8_t> frames_;
  FileDescriptor socket_;
  XdpRing transmit_ring_;
  XdpRing completion_ring_;
  std::bitset<kFrameCount> busy_frames_;  // Sent, and not completed yet.
  uint32_t position_ = 0;                 // Of the batch in `transmit_ring_`. Wraps around.
  uint32_t batch_size_ = 0;
};

}  // namespace localemix
