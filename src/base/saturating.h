#pragma once

#include <algorithm>
#include <concepts>
#include <cstdint>
#include <limits>

namespace localemix {

// Stops at the maximum of `T`, which has at most 32 bits.
template <std::unsigned_integral T>
constexpr void AddSaturating(T& sum, uint32_t addend) {
  sum = static_cast<T>(std::min<uint64_t>(uint64_t{sum} + addend, std::numeric_limits<T>::max()));
}

}  // namespace localemix
