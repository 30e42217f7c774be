#include "protocol/cipher.h"

#include <sodium.h>

#include <cstring>

#include "base/result.h"

namespace localemix {
namespace {

static_assert(sizeof(Key) == crypto_aead_chacha20poly1305_ietf_KEYBYTES);
static_assert(kAuthenticationTagSize == crypto_aead_chacha20poly1305_ietf_ABYTES);
static_assert(sizeof(Key) == crypto_aead_aes256gcm_KEYBYTES);
static_assert(kAuthenticationTagSize == crypto_aead_aes256gcm_ABYTES);

class SodiumCipher final : public Cipher {
 public:
  CipherSuite GetPreferredSuite() const override { return preferred_suite_; }

  void Encrypt(const PacketKey& key, uint64_t nonce, ByteView associated_data, ByteView plaintext,
               MutableByteView output) const override {
    LOCALEMIX_CHECK(SupportsSuite(key.suite));
    LOCALEMIX_CHECK(output.size() >= plaintext.size() + kAuthenticationTagSize);
    const auto encrypt = key.suite == CipherSuite::kAes256Gcm
                             ? crypto_aead_aes256gcm_encrypt
                             : crypto_aead_chacha20poly1305_ietf_encrypt;
    encrypt(output.data(), nullptr, plaintext.data(), plaintext.size(), associated_data.data(),
            associated_data.size(), nullptr, ExpandNonce(nonce).data(), key.secret.data());
  }

  bool Decrypt(const PacketKey& key, uint64_t nonce, ByteView associated_data, ByteView ciphertext,
               MutableByteView output) const override {
    LOCALEMIX_CHECK(output.size() + kAuthenticationTagSize >= ciphertext.size());
    if (!SupportsSuite(key.suite)) return false;
    const auto decrypt = key.suite == CipherSuite::kAes256Gcm
                             ? crypto_aead_aes256gcm_decrypt
                             : crypto_aead_chacha20poly1305_ietf_decrypt;
    return decrypt(output.data(), nullptr, nullptr, ciphertext.data(), ciphertext.size(),
                   associated_data.data(), associated_data.size(), ExpandNonce(nonce).data(),
                   key.secret.data()) == 0;
  }

 private:
  using Nonce = std::array<uint8_t, crypto_aead_chacha20poly1305_ietf_NPUBBYTES>;
  static_assert(sizeof(Nonce) == crypto_aead_aes256gcm_NPUBBYTES);

  // Four zero bytes, then `counter` in little-endian order.
  static Nonce ExpandNonce(uint64_t counter) {
    Nonce nonce{};
    std::memcpy(nonce.data() + nonce.size() - sizeof(counter), &counter, sizeof(counter));
    return nonce;
  }

  const CipherSuite preferred_suite_ = crypto_aead_aes256gcm_is_available() != 0
                                           ? CipherSuite::kAes256Gcm
                                           : CipherSuite::kChaCha20Poly1305;
};

template <typename T>
T GenerateRandomValue() {
  InitializeSodium();
  T value;
  randombytes_buf(&value, sizeof(value));
  return value;
}

}  // namespace

void InitializeSodium() {
  static const int status = sodium_init();
  LOCALEMIX_CHECK(status >= 0);
}

const Cipher& GetDefaultCipher() {
  InitializeSodium();
  // Never destroyed: a game's global objects and the network thread may use it during exit.
  static const auto* const cipher = new SodiumCipher;
  return *cipher;
}

Key GenerateKey() { return GenerateRandomValue<Key>(); }
uint64_t GenerateSeed() { return GenerateRandomValue<uint64_t>(); }

Key DeriveKey(const Key& key, ByteView context) {
  InitializeSodium();
  Key derived_key;
  crypto_generichash(derived_key.data(), derived_key.size(), context.data(), context.size(),
                     key.data(), key.size());
  return derived_key;
}

}  // namespace localemix
