#pragma once

// Authenticated encryption where no counter exists: XChaCha20-Poly1305 with a 128-bit nonce,
// padded with zeros. An envelope is a header in the clear, the ciphertext and the tag.

#include <optional>

#include "protocol/cipher.h"

namespace localemix {

inline constexpr size_t kEnvelopeNonceSize = 16;

// The nonce is a part of the header.
struct EnvelopeLayout {
  size_t nonce_offset = 0;
  size_t header_size = 0;
};

// `envelope` holds the header, the plaintext and room for the tag. Encrypts in place.
void SealEnvelope(const Key& key, EnvelopeLayout layout, MutableByteView envelope);

// Returns the plaintext, inside `output`, or nullopt if `envelope` is forged, truncated or too
// large for `output`.
std::optional<ByteView> OpenEnvelope(const Key& key, EnvelopeLayout layout, ByteView envelope,
                                     MutableByteView output);

}  // namespace localemix
