#pragma once

#include <cstring>

#include "protocol/cipher.h"

namespace localemix {

// A stand-in for encryption in large simulations. It copies the plaintext, and its tag detects only
// a wrong key or nonce.
class ChecksumCipher final : public Cipher {
 public:
  CipherSuite GetPreferredSuite() const override { return CipherSuite::kAes256Gcm; }

  void Encrypt(const PacketKey& key, uint64_t nonce, ByteView /*associated_data*/,
               ByteView plaintext, MutableByteView output) const override {
    if (!plaintext.empty()) std::memmove(output.data(), plaintext.data(), plaintext.size());
    std::memcpy(&output[plaintext.size()], MakeTag(key, nonce).data(), kAuthenticationTagSize);
  }

  bool Decrypt(const PacketKey& key, uint64_t nonce, ByteView /*associated_data*/,
               ByteView ciphertext, MutableByteView output) const override {
    const size_t size = ciphertext.size() - kAuthenticationTagSize;
    std::memmove(output.data(), ciphertext.data(), size);
    return std::memcmp(&ciphertext[size], MakeTag(key, nonce).data(), kAuthenticationTagSize) == 0;
  }

 private:
  static std::array<uint64_t, 2> MakeTag(const PacketKey& key, uint64_t nonce) {
    std::array<uint64_t, 2> tag{0, nonce};
    std::memcpy(tag.data(), key.secret.data(), sizeof(uint64_t));
    return tag;
  }
};

}  // namespace localemix
