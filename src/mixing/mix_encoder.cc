#include "mixing/mix_encoder.h"

#include <algorithm>
#include <bit>

#include "codec/tagged_codec.h"

namespace localemix {
namespace {

// Each halving of the mix length needs this many more bit/s for the same quality.
constexpr int kShortMixBitrate = 16000;

}  // namespace

ByteView MixEncoder::EncodeMix(const MixEngineConfig& config, std::span<const float> samples,
                               MutableByteView buffer) {
  const Duration duration = Duration(1s) * std::ssize(samples) / 2 / config.sample_rate;
  const int halving_count = std::countr_zero<uint64_t>(kFrameDuration / duration);
  const int bitrate = config.bitrate + halving_count * kShortMixBitrate;
  if (config.codec == Codec::kTagged) {
    const size_t size = duration * (bitrate / 8) / 1s;
    const MutableByteView payload = buffer.first(std::clamp(size, kFingerprintSize, buffer.size()));
    EncodeTaggedMix(samples, payload);
    return payload;
  }
  if (!opus_) opus_.emplace(EncoderSettings{.channel_count = 2, .sample_rate = config.sample_rate});
  opus_->SetComplexity(config.complexity);
  opus_->SetBitrate(bitrate);
  return opus_->Encode(samples, buffer);
}

}  // namespace localemix
