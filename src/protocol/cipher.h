#pragma once

#include <array>
#include <cstdint>

#include "base/bytes.h"

namespace localemix {

using Key = std::array<uint8_t, 32>;
inline constexpr size_t kAuthenticationTagSize = 16;

// Authenticated encryption of the packets of an established connection. Thread-safe.
class Cipher {
 public:
  virtual ~Cipher() = default;

  // `output` holds plaintext.size() + kAuthenticationTagSize bytes, and may start at `plaintext`.
  virtual void Encrypt(const Key& key, uint64_t nonce, ByteView associated_data, ByteView plaintext,
                       MutableByteView output) const = 0;
  // `output` holds ciphertext.size() - kAuthenticationTagSize bytes.
  [[nodiscard]] virtual bool Decrypt(const Key& key, uint64_t nonce, ByteView associated_data,
                                     ByteView ciphertext, MutableByteView output) const = 0;
};

// ChaCha20-Poly1305 (RFC 8439).
const Cipher& GetDefaultCipher();

// Initializes libsodium once. Thread-safe. Every function of this directory calls it as needed.
void InitializeSodium();

// Both draw from the operating system's random source.
Key GenerateKey();
uint64_t GenerateSeed();

// Keyed BLAKE2b-256 of `context`.
Key DeriveKey(const Key& key, ByteView context);

}  // namespace localemix
