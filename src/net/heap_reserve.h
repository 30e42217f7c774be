#pragma once

#include <malloc.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <memory>
#include <vector>

#include "base/result.h"

namespace localemix {

// Faults in memory of the calling thread's heap, and leaves it there for later allocations. The
// first use of a page can take 25 us in a virtual machine, and a cheer needs thousands at once.
// Only this memory gets huge pages, because the first use of one would stall the mixing.
class HeapReserve {
 public:
  explicit HeapReserve(size_t total_size) {
    // These are the highest values that the allocator would choose by itself.
    mallopt(M_MMAP_THRESHOLD, 32 << 20);
    mallopt(M_TRIM_THRESHOLD, 64 << 20);
    for (size_t offset = 0; offset < total_size; offset += kMaxBlockSize) {
      const size_t size = std::min(total_size - offset, kMaxBlockSize);
      explicit_bzero(AddBlock(size), size);
    }
    // The padding stays allocated, so the allocator neither merges the blocks nor unmaps them.
    for (Block& block : blocks_) {
      const size_t size = GetPaddingSize(block);
      block.reset(static_cast<char*>(std::realloc(block.release(), size)));
    }
  }

 private:
  struct BlockDeleter {
    void operator()(char* block) const { std::free(block); }
  };
  using Block = std::unique_ptr<char, BlockDeleter>;

  static constexpr size_t kHugePageSize = 2 << 20;
  static constexpr size_t kMaxBlockSize = 28 << 20;  // Two fit in one region of the allocator.

  // The bytes before the first huge page of `block`. Never 0.
  static size_t GetPaddingSize(const Block& block) {
    return kHugePageSize - reinterpret_cast<uintptr_t>(block.get()) % kHugePageSize;
  }

  // Returns the start of `size` bytes on huge pages.
  char* AddBlock(size_t size) {
    const Block& block =
        blocks_.emplace_back(static_cast<char*>(std::malloc(size + kHugePageSize)));
    LOCALEMIX_CHECK(block != nullptr);
    char* start = block.get() + GetPaddingSize(block);
    madvise(start, size, MADV_HUGEPAGE);  // A failure costs only time.
    return start;
  }

  std::vector<Block> blocks_;
};

}  // namespace localemix
