#include "mixing/mix_encoder.h"

#include <algorithm>

#include "codec/tagged_codec.h"

namespace localemix {
namespace {

// For the same quality, each further packet in 20 ms needs this many more bit/s.
constexpr int kPacketBitrate = 16000;
// The packet size enforces it, because libopus narrows the stereo image of a low target bitrate.
constexpr int kMaxNarrowbandBitrate = 20000;

}  // namespace

void MixEncoder::EncodeMixes(const MixEngineConfig& config, std::span<MixEncodeRequest> requests) {
  for (auto& [encoder, samples, payload] : requests)
    payload = payload.first(encoder->EncodeMix(config, samples, payload).size());
}

ByteView MixEncoder::EncodeMix(const MixEngineConfig& config, std::span<const float> samples,
                               MutableByteView buffer) {
  const Duration duration = Duration(1s) * std::ssize(samples) / 2 / config.sample_rate;
  const auto packet_count = static_cast<int>(kFrameDuration / duration);
  const int bitrate = config.bitrate + (packet_count - 1) * kPacketBitrate;
  if (config.is_narrowband)
    buffer = buffer.first(kFrameDuration * (kMaxNarrowbandBitrate / 8) / 1s);
  if (config.codec == Codec::kTagged) {
    const size_t size = duration * (bitrate / 8) / 1s;
    const MutableByteView payload = buffer.first(std::clamp(size, kFingerprintSize, buffer.size()));
    EncodeTaggedMix(samples, payload);
    return payload;
  }
  if (!opus_) opus_.emplace(EncoderSettings{.channel_count = 2, .sample_rate = config.sample_rate});
  opus_->SetComplexity(config.complexity);
  opus_->SetNarrowband(config.is_narrowband);
  opus_->SetBitrate(bitrate);
  return opus_->Encode(samples, buffer);
}

}  // namespace localemix
