#include "mixer/core/sealed_resume_point.h"

#include "base/serialization.h"
#include "base/text.h"
#include "protocol/envelope.h"

namespace localemix {
namespace {

constexpr EnvelopeLayout kLayout{0, kEnvelopeNonceSize};

Key DeriveSealingKey(const KeyEntry& peer_key) {
  return DeriveKey(peer_key.secret, ToByteView("resume point"));
}

}  // namespace

Bytes SealResumePoint(const KeyEntry& peer_key, const ResumePoint& resume_point) {
  Bytes sealed = Serialize(resume_point);
  const Key nonce = DeriveKey(DeriveKey(peer_key.secret, ToByteView("resume point nonce")), sealed);
  sealed.insert(sealed.begin(), nonce.begin(), nonce.begin() + kEnvelopeNonceSize);
  sealed.resize(std::max(sealed.size() + kAuthenticationTagSize, kSealedResumePointSize));
  SealEnvelope(DeriveSealingKey(peer_key), kLayout, sealed);
  return sealed;
}

Bytes MakeClientCopy(Bytes sealed) {
  sealed.resize(kSealedResumePointSize);
  return sealed;
}

std::optional<ResumePoint> OpenResumePoint(const KeyRing& peer_keys, ByteView sealed) {
  Bytes buffer(sealed.size());
  for (const KeyEntry& key : peer_keys.keys) {
    const std::optional<ByteView> plaintext =
        OpenEnvelope(DeriveSealingKey(key), kLayout, sealed, buffer);
    ResumePoint resume_point;
    if (plaintext && Reader(*plaintext).Read(resume_point)) return resume_point;
  }
  return std::nullopt;
}

}  // namespace localemix
