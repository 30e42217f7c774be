#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <memory>
#include <thread>
#include <vector>

namespace localemix {

// Faults in memory of the calling thread's heap, and leaves it there for later allocations. The
// first use of a page can take 25 us in a virtual machine, and a cheer needs thousands at once.
class HeapReserve {
 public:
  // With kBackground, another thread takes nearly all page faults.
  enum class Mode : uint8_t { kBlocking, kBackground };

  explicit HeapReserve(size_t size, Mode mode = Mode::kBlocking) : chunks_(size / sizeof(Chunk)) {
    for (auto& chunk : chunks_) chunk = std::make_unique_for_overwrite<Chunk>();
    if (mode == Mode::kBlocking) {
      TouchAndFreeChunks();
    } else {
      thread_ = std::jthread([this] { TouchAndFreeChunks(); });
    }
  }
  HeapReserve(const HeapReserve&) = delete;
  HeapReserve& operator=(const HeapReserve&) = delete;

 private:
  using Chunk = std::array<char, 120 << 10>;  // Below the size that gets a mapping of its own.
  static constexpr size_t kChunksPerKeptChunk = 64;

  void TouchAndFreeChunks() {
    for (size_t index = 0; index < chunks_.size(); ++index) {
      // A plain store before the deletion would be optimized away.
      explicit_bzero(chunks_[index]->data(), sizeof(Chunk));
      // The allocator returns only free memory beyond the last allocation of each of its regions.
      if ((chunks_.size() - 1 - index) % kChunksPerKeptChunk != 0) chunks_[index].reset();
    }
  }

  std::vector<std::unique_ptr<Chunk>> chunks_;
  std::jthread thread_;
};

}  // namespace localemix
