#pragma once

#include <optional>

#include "codec/batch_encoder.h"
#include "codec/opus_codec.h"
#include "mixing/mix_engine.h"

namespace localemix {

class MixEncoder;

struct MixEncodeRequest {
  MixEncoder* encoder = nullptr;
  std::span<const float> samples;  // 5, 10 or 20 ms of interleaved stereo.
  // A buffer of kMaxMixPayloadSize bytes, which EncodeMixes shrinks to the payload.
  MutableByteView payload;
};

// Encodes the consecutive mixes of one lease. The client starts a new decoder with each lease.
class MixEncoder {
 public:
  // This many mixes of equal length cost little more than one.
  static constexpr size_t kBatchSize = 16;

  // Encodes any number of mixes of any lengths, at most one for each encoder. Only
  // `config.complexity` may differ between the calls for an encoder.
  static void EncodeMixes(const MixEngineConfig& config, std::span<MixEncodeRequest> requests);

  // A batch of one. Returns a prefix of `buffer`, which holds kMaxMixPayloadSize bytes.
  ByteView EncodeMix(const MixEngineConfig& config, std::span<const float> samples,
                     MutableByteView buffer);

 private:
  // The first mix selects the encoder for the whole lease: libopus if its complexity is above 0.
  bool UsesBatchEncoder(const MixEngineConfig& config) const;
  // For the tagged codec and libopus. Returns the size of the payload.
  size_t EncodeUnbatched(const MixEngineConfig& config, const MixEncodeRequest& request);

  std::optional<EncoderState> batch_state_;
  std::optional<AudioEncoder> opus_;
};

}  // namespace localemix
