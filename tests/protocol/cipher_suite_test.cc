#include <gtest/gtest.h>
#include <mbedtls/cipher.h>

#include <cstring>

#include "base/node.h"
#include "base/random.h"
#include "tests/protocol/test_credentials.h"

namespace localemix {
namespace {

constexpr uint64_t kNonce = 0x0102030405060708;

struct CipherSuiteTest : ::testing::TestWithParam<CipherSuite> {
  void SetUp() override {
    if (!cipher.SupportsSuite(key.suite)) GTEST_SKIP() << "the processor lacks this suite";
  }

  Bytes EncryptWithMbedTls(ByteView plaintext) const {
    const mbedtls_cipher_type_t type = key.suite == CipherSuite::kAes256Gcm
                                           ? MBEDTLS_CIPHER_AES_256_GCM
                                           : MBEDTLS_CIPHER_CHACHA20_POLY1305;
    std::array<uint8_t, 12> nonce{};
    std::memcpy(&nonce[4], &kNonce, sizeof(kNonce));
    Bytes output(plaintext.size() + kAuthenticationTagSize);
    size_t output_size = 0;
    mbedtls_cipher_context_t context;
    mbedtls_cipher_init(&context);
    EXPECT_EQ(mbedtls_cipher_setup(&context, mbedtls_cipher_info_from_type(type)), 0);
    EXPECT_EQ(mbedtls_cipher_setkey(&context, key.secret.data(), 256, MBEDTLS_ENCRYPT), 0);
    EXPECT_EQ(mbedtls_cipher_auth_encrypt_ext(&context, nonce.data(), nonce.size(), header.data(),
                                              header.size(), plaintext.data(), plaintext.size(),
                                              output.data(), output.size(), &output_size,
                                              kAuthenticationTagSize),
              0);
    mbedtls_cipher_free(&context);
    return output;
  }

  const Cipher& cipher = GetDefaultCipher();
  const PacketKey key{MakeTestKey(0), GetParam()};
  const Bytes header = Bytes(14, 3);
};

TEST_P(CipherSuiteTest, MatchesMbedTlsInPlaceAtEverySize) {
  Random random(1);
  for (Bytes plaintext; plaintext.size() <= kMaxDatagramSize; plaintext.push_back(random())) {
    Bytes packet = plaintext;
    packet.resize(plaintext.size() + kAuthenticationTagSize);
    const MutableByteView body = MutableByteView(packet).first(plaintext.size());
    cipher.Encrypt(key, kNonce, header, body, packet);
    ASSERT_EQ(packet, EncryptWithMbedTls(plaintext));
    ASSERT_TRUE(cipher.Decrypt(key, kNonce, header, packet, body));
    ASSERT_EQ(CopyBytes(body), plaintext);
  }
}

TEST_P(CipherSuiteTest, RejectsChangedCiphertextHeaderAndNonce) {
  const Bytes packet = EncryptWithMbedTls(Bytes(40, 9));
  DatagramBuffer output;
  EXPECT_TRUE(cipher.Decrypt(key, kNonce, header, packet, output));
  EXPECT_FALSE(cipher.Decrypt(key, kNonce + 1, header, packet, output));
  for (const Bytes& corrupted : MakeCorruptions(packet))
    EXPECT_FALSE(cipher.Decrypt(key, kNonce, header, corrupted, output));
  for (const Bytes& corrupted : MakeCorruptions(header))
    EXPECT_FALSE(cipher.Decrypt(key, kNonce, corrupted, packet, output));
}

INSTANTIATE_TEST_SUITE_P(AllSuites, CipherSuiteTest,
                         ::testing::Values(CipherSuite::kChaCha20Poly1305,
                                           CipherSuite::kAes256Gcm));

}  // namespace
}  // namespace localemix
