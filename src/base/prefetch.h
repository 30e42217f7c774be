#pragma once

#include <cstddef>

namespace localemix {

// Starts loading every cache line of the `size` bytes at `address`, so that their misses overlap.
inline void PrefetchBytes(const void* address, size_t size) {
  constexpr size_t kLineSize = 64;
  const char* bytes = static_cast<const char*>(address);
  for (size_t offset = 0; offset < size; offset += kLineSize) __builtin_prefetch(bytes + offset);
  if (size > 0) __builtin_prefetch(bytes + size - 1);
  // Without a side effect, GCC deletes the calls of every function that only prefetches.
  asm volatile("");
}

// From `first` up to `end`, which are members of one object.
inline void PrefetchRange(const void* first, const void* end) {
  PrefetchBytes(first, static_cast<const char*>(end) - static_cast<const char*>(first));
}

template <typename Object>
void PrefetchObject(const Object& object) {
  PrefetchBytes(&object, sizeof(Object));
}

}  // namespace localemix
