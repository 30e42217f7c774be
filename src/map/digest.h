#pragma once

#include <string>

#include "base/serialization.h"

namespace localemix {

// Detects accidental divergence between copies of the map. It does not authenticate them.
using Digest = uint64_t;

// SipHash-2-4 with an all-zero key.
Digest HashBytes(ByteView bytes);

template <typename T>
Digest ComputeDigest(const T& value) {
  std::array<uint8_t, 256> buffer;  // Avoids an allocation for nearly every record.
  const std::optional<ByteView> bytes = SerializeTo(value, buffer);
  return bytes ? HashBytes(*bytes) : HashBytes(Serialize(value));
}

// Returns 16 lower-case hexadecimal digits.
std::string FormatDigest(Digest digest);

}  // namespace localemix
