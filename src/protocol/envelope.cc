#include "protocol/envelope.h"

#include <sodium.h>

#include <algorithm>

#include "base/result.h"

namespace localemix {
namespace {

using Nonce = std::array<uint8_t, crypto_aead_xchacha20poly1305_ietf_NPUBBYTES>;

Nonce ReadNonce(EnvelopeLayout layout, ByteView envelope) {
  LOCALEMIX_CHECK(layout.nonce_offset + kEnvelopeNonceSize <= layout.header_size);
  Nonce nonce{};
  std::copy_n(envelope.data() + layout.nonce_offset, kEnvelopeNonceSize, nonce.begin());
  return nonce;
}

}  // namespace

void SealEnvelope(const Key& key, EnvelopeLayout layout, MutableByteView envelope) {
  LOCALEMIX_CHECK(envelope.size() >= layout.header_size + kAuthenticationTagSize);
  InitializeSodium();
  const MutableByteView body = envelope.subspan(layout.header_size);
  crypto_aead_xchacha20poly1305_ietf_encrypt(
      body.data(), nullptr, body.data(), body.size() - kAuthenticationTagSize, envelope.data(),
      layout.header_size, nullptr, ReadNonce(layout, envelope).data(), key.data());
}

std::optional<ByteView> OpenEnvelope(const Key& key, EnvelopeLayout layout, ByteView envelope,
                                     MutableByteView output) {
  const size_t overhead = layout.header_size + kAuthenticationTagSize;
  if (envelope.size() < overhead || envelope.size() - overhead > output.size()) return std::nullopt;
  InitializeSodium();
  const ByteView body = envelope.subspan(layout.header_size);
  if (crypto_aead_xchacha20poly1305_ietf_decrypt(
          output.data(), nullptr, nullptr, body.data(), body.size(), envelope.data(),
          layout.header_size, ReadNonce(layout, envelope).data(), key.data()) != 0) {
    return std::nullopt;
  }
  return output.first(envelope.size() - overhead);
}

}  // namespace localemix
