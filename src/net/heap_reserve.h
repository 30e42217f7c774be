#pragma once

#include <cstddef>
#include <vector>

namespace localemix {

// Faults in memory of the calling thread's heap, and leaves it there for later allocations. The
// first use of a page can take 25 us in a virtual machine, and a cheer needs thousands at once.
class HeapReserve {
 public:
  explicit HeapReserve(size_t size) : chunks_(size / kChunkSize) {
    for (std::vector<char>& chunk : chunks_) chunk.assign(kChunkSize, 1);
    // The allocator returns only free memory beyond the last allocation of each of its regions.
    for (size_t index = 0; index < chunks_.size(); ++index) {
      if ((index + 1) % kChunksPerKeptChunk != 0) chunks_[index] = std::vector<char>();
    }
  }

 private:
  static constexpr size_t kChunkSize = 32 << 10;  // Below the size that gets a mapping of its own.
  static constexpr size_t kChunksPerKeptChunk = 128;

  std::vector<std::vector<char>> chunks_;
};

}  // namespace localemix
