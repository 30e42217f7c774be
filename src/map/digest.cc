#include "map/digest.h"

#include <fmt/core.h>
#include <sodium.h>

namespace localemix {

Digest HashBytes(ByteView bytes) {
  static constexpr std::array<uint8_t, crypto_shorthash_siphash24_KEYBYTES> kKey{};
  std::array<uint8_t, crypto_shorthash_siphash24_BYTES> hash;
  crypto_shorthash_siphash24(hash.data(), bytes.data(), bytes.size(), kKey.data());
  return std::bit_cast<Digest>(hash);
}

std::string FormatDigest(Digest digest) { return fmt::format("{:016x}", digest); }

}  // namespace localemix
