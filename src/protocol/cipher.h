#pragma once

#include <array>
#include <cstdint>

#include "base/bytes.h"

namespace localemix {

using Key = std::array<uint8_t, 32>;
inline constexpr size_t kAuthenticationTagSize = 16;

// Every endpoint supports the first.
enum class CipherSuite : uint8_t { kChaCha20Poly1305, kAes256Gcm, kMaxValue = kAes256Gcm };

// The suite of a connection whose two ends prefer `first` and `second`.
constexpr CipherSuite NegotiateSuite(CipherSuite first, CipherSuite second) {
  return first == second ? first : CipherSuite::kChaCha20Poly1305;
}

// The key of one direction of a connection. It holds no AES key schedule, whose cache misses would
// cost as much as its computation. See journal/packet-cipher.md.
struct PacketKey {
  Key secret{};
  CipherSuite suite{};
};

// Authenticated encryption of the packets of an established connection. Thread-safe.
class Cipher {
 public:
  virtual ~Cipher() = default;

  // The faster of the suites that it supports. Encrypt requires a supported one.
  virtual CipherSuite GetPreferredSuite() const = 0;
  bool SupportsSuite(CipherSuite suite) const {
    return NegotiateSuite(suite, GetPreferredSuite()) == suite;
  }

  // `output` holds plaintext.size() + kAuthenticationTagSize bytes, and may start at `plaintext`.
  virtual void Encrypt(const PacketKey& key, uint64_t nonce, ByteView associated_data,
                       ByteView plaintext, MutableByteView output) const = 0;
  // `output` holds ciphertext.size() - kAuthenticationTagSize bytes. Fails for an unsupported
  // suite.
  [[nodiscard]] virtual bool Decrypt(const PacketKey& key, uint64_t nonce, ByteView associated_data,
                                     ByteView ciphertext, MutableByteView output) const = 0;
};

// Prefers AES-256-GCM if libsodium has it in hardware on this processor.
const Cipher& GetDefaultCipher();

// Initializes libsodium once. Thread-safe. Every function of this directory calls it as needed.
void InitializeSodium();

// Both draw from the operating system's random source.
Key GenerateKey();
uint64_t GenerateSeed();

// Keyed BLAKE2b-256 of `context`.
Key DeriveKey(const Key& key, ByteView context);

}  // namespace localemix
