#pragma once

#include "base/result.h"
#include "protocol/cipher.h"

namespace localemix {

// The default cipher as it behaves on a processor without AES instructions.
class ChaChaOnlyCipher final : public Cipher {
 public:
  CipherSuite GetPreferredSuite() const override { return CipherSuite::kChaCha20Poly1305; }

  void Encrypt(const PacketKey& key, uint64_t nonce, ByteView associated_data, ByteView plaintext,
               MutableByteView output) const override {
    LOCALEMIX_CHECK(SupportsSuite(key.suite));
    GetDefaultCipher().Encrypt(key, nonce, associated_data, plaintext, output);
  }

  bool Decrypt(const PacketKey& key, uint64_t nonce, ByteView associated_data, ByteView ciphertext,
               MutableByteView output) const override {
    return SupportsSuite(key.suite) &&
           GetDefaultCipher().Decrypt(key, nonce, associated_data, ciphertext, output);
  }
};

}  // namespace localemix
