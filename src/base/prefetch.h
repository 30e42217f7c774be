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

template <typename Object>
void PrefetchObject(const Object& object) {
  PrefetchBytes(&object, sizeof(Object));
}

}  // namespace localemix
