#include "mixing/mix_encoder.h"

#include <algorithm>
#include <bit>

#include "codec/tagged_codec.h"

namespace localemix {
namespace {

// For the same quality, each further packet in 20 ms needs this many more bit/s.
constexpr size_t kPacketBitrate = 16000;
constexpr size_t kFrameRate = 1s / kFrameDuration;

// The number of such mixes in 20 ms: 1, 2 or 4.
size_t CountPackets(const MixEngineConfig& config, const MixEncodeRequest& request) {
  return 2 * config.sample_rate / kFrameRate / request.samples.size();
}

size_t GetBitrate(const MixEngineConfig& config, size_t packet_count) {
  return config.bitrate + (packet_count - 1) * kPacketBitrate;
}

size_t GetPayloadSize(const MixEngineConfig& config, size_t packet_count) {
  static_assert(kMinEncodedMixSize >= kFingerprintSize);
  return std::clamp(GetBitrate(config, packet_count) / (8 * kFrameRate * packet_count),
                    kMinEncodedMixSize, kMaxMixPayloadSize);
}

// Collects requests of one duration.
class PendingBatch {
 public:
  void AddRequest(int sample_rate, const EncodeRequest& request) {
    requests_[count_++] = request;
    if (count_ == requests_.size()) Flush(sample_rate);
  }

  void Flush(int sample_rate) {
    EncodeBatch(sample_rate, std::span(requests_).first(count_));
    count_ = 0;
  }

 private:
  std::array<EncodeRequest, MixEncoder::kBatchSize> requests_;
  size_t count_ = 0;
};

}  // namespace

void MixEncoder::EncodeMixes(const MixEngineConfig& config, std::span<MixEncodeRequest> requests) {
  std::array<PendingBatch, 3> batches;
  for (MixEncodeRequest& request : requests) {
    auto& [encoder, samples, payload] = request;
    if (!encoder->UsesBatchEncoder(config)) {
      payload = payload.first(encoder->EncodeUnbatched(config, request));
      continue;
    }
    if (!encoder->batch_state_) encoder->batch_state_.emplace();
    const size_t packet_count = CountPackets(config, request);
    payload = payload.first(GetPayloadSize(config, packet_count));
    batches.at(std::countr_zero(packet_count))
        .AddRequest(config.sample_rate, {&*encoder->batch_state_, samples, payload});
  }
  for (PendingBatch& batch : batches) batch.Flush(config.sample_rate);
}

ByteView MixEncoder::EncodeMix(const MixEngineConfig& config, std::span<const float> samples,
                               MutableByteView buffer) {
  MixEncodeRequest request{this, samples, buffer};
  EncodeMixes(config, {&request, 1});
  return request.payload;
}

bool MixEncoder::UsesBatchEncoder(const MixEngineConfig& config) const {
  return config.codec == Codec::kOpus && !opus_ && (batch_state_ || config.complexity == 0);
}

size_t MixEncoder::EncodeUnbatched(const MixEngineConfig& config, const MixEncodeRequest& request) {
  const size_t packet_count = CountPackets(config, request);
  if (config.codec == Codec::kTagged) {
    const size_t size = GetPayloadSize(config, packet_count);
    EncodeTaggedMix(request.samples, request.payload.first(size));
    return size;
  }
  if (!opus_) opus_.emplace(EncoderSettings{.channel_count = 2, .sample_rate = config.sample_rate});
  opus_->SetComplexity(config.complexity);
  opus_->SetBitrate(static_cast<int>(GetBitrate(config, packet_count)));
  return opus_->Encode(request.samples, request.payload).size();
}

}  // namespace localemix
