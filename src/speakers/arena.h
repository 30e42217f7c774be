#pragma once

#include <array>
#include <span>

#include "base/prefetch.h"
#include "base/result.h"
#include "speakers/object_pool.h"

namespace localemix {

// Allocates trivially destructible objects at consecutive addresses, and frees all of them at once.
// So their writer and their readers touch few pages and no unused cache line. Not thread-safe.
class Arena {
 public:
  struct alignas(64) Chunk {
    Chunk() {}  // NOLINT(modernize-use-equals-default): leaves `bytes` uninitialized.
    std::array<std::byte, 8192> bytes;
  };

  explicit Arena(ObjectPool<Chunk>& pool) : pool_(pool) {}
  Arena(const Arena&) = delete;
  ~Arena() {
    for (std::unique_ptr<Chunk>& chunk : chunks_) pool_.ReturnObject(std::move(chunk));
  }

  // Returns uninitialized storage for `count` objects, which must fit in a Chunk.
  template <typename Object>
  Object* Allocate(size_t count = 1) {
    static_assert(std::is_trivially_destructible_v<Object>);
    const size_t size = count * sizeof(Object);
    size_t offset = (used_size_ + alignof(Object) - 1) / alignof(Object) * alignof(Object);
    if (offset + size >= sizeof(Chunk)) {
      LOCALEMIX_CHECK(size < sizeof(Chunk));
      chunks_.push_back(pool_.TakeObject());
      offset = 0;
    }
    used_size_ = offset + size;
    return reinterpret_cast<Object*>(&chunks_.back()->bytes[offset]);
  }
  template <typename Object>
  std::span<const Object> CopyObjects(std::span<const Object> objects) {
    Object* copy = Allocate<Object>(objects.size());
    std::uninitialized_copy(objects.begin(), objects.end(), copy);
    return {copy, objects.size()};
  }
  // Speeds up the writes to the next `size` bytes.
  void PrefetchStorage(size_t size) const {
    const size_t own_size = std::min(size, sizeof(Chunk) - used_size_);
    if (own_size > 0) PrefetchBytes(&chunks_.back()->bytes[used_size_], own_size);
    if (const Chunk* next = pool_.PeekObject(0))
      PrefetchBytes(next, std::min(size - own_size, sizeof(Chunk)));
  }

 private:
  ObjectPool<Chunk>& pool_;
  std::vector<std::unique_ptr<Chunk>> chunks_;
  size_t used_size_ = sizeof(Chunk);  // Of the last chunk.
};

}  // namespace localemix
