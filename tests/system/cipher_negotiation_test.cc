#include "tests/support/chacha_only_cipher.h"
#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

// The default cipher, which also records the suite of its last packet.
struct RecordingCipher final : Cipher {
  CipherSuite GetPreferredSuite() const override { return GetDefaultCipher().GetPreferredSuite(); }
  void Encrypt(const PacketKey& key, uint64_t nonce, ByteView associated_data, ByteView plaintext,
               MutableByteView output) const override {
    last_suite = key.suite;
    GetDefaultCipher().Encrypt(key, nonce, associated_data, plaintext, output);
  }
  bool Decrypt(const PacketKey& key, uint64_t nonce, ByteView associated_data, ByteView ciphertext,
               MutableByteView output) const override {
    return GetDefaultCipher().Decrypt(key, nonce, associated_data, ciphertext, output);
  }

  mutable std::optional<CipherSuite> last_suite;
};

// As a base class, it outlives the nodes of ClusterTest.
struct TestCiphers {
  ChaChaOnlyCipher chacha_only_cipher;
  RecordingCipher recording_cipher;
};

class CipherNegotiationTest : protected TestCiphers, public ClusterTest {
 protected:
  void ExpectConversation() {
    TestPlayer& first = AddPlayer({.site = 0, .cipher = &chacha_only_cipher});
    TestPlayer& second = AddPlayer({.site = 2, .cipher = &recording_cipher});
    WaitUntilSettled();
    TalkFor(first, 1s);
    TalkFor(second, 1s);
    EXPECT_EQ(first.CountHeardFrames(second), 50U);
    EXPECT_EQ(second.CountHeardFrames(first), 50U);
  }
};

TEST_F(CipherNegotiationTest, EachClientGetsItsPreferredSuite) {
  ExpectConversation();
  EXPECT_EQ(recording_cipher.last_suite, recording_cipher.GetPreferredSuite());
}

TEST_F(CipherNegotiationTest, MixerWithoutAesSelectsChaCha) {
  mixer_cipher_ = &chacha_only_cipher;
  KillSite(2);
  for (const NodeId id : GetSiteMixers(2)) StartMixer(id);
  WaitUntilSettled();
  ExpectConversation();
  recording_cipher.last_suite.reset();
  EXPECT_TRUE(network_.RunUntil(
      [&] { return recording_cipher.last_suite == CipherSuite::kChaCha20Poly1305; }, 1s));
}

}  // namespace
}  // namespace localemix
