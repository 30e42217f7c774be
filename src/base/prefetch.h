#pragma once

#include <cstddef>

namespace localemix {

// Starts loading every cache line of `object`, so that their misses overlap.
template <typename Object>
[[gnu::always_inline]] inline void PrefetchObject(const Object& object) {
  constexpr size_t kLineSize = 64;
  const char* bytes = reinterpret_cast<const char*>(&object);
  for (size_t offset = 0; offset < sizeof(Object); offset += kLineSize)
    __builtin_prefetch(bytes + offset);
  __builtin_prefetch(bytes + sizeof(Object) - 1);
}

}  // namespace localemix
