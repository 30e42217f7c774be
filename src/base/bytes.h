#pragma once

#include <cstdint>
#include <span>
#include <tuple>
#include <vector>

namespace localemix {

using Bytes = std::vector<uint8_t>;
using ByteView = std::span<const uint8_t>;
using MutableByteView = std::span<uint8_t>;

}  // namespace localemix

// Lists a struct's serialized members in wire order. See base/serialization.h.
#define LOCALEMIX_FIELDS(...)                        \
  auto TieFields() { return std::tie(__VA_ARGS__); } \
  auto TieFields() const { return std::tie(__VA_ARGS__); }
