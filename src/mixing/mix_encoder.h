#pragma once

#include <optional>

#include "codec/opus_codec.h"
#include "mixing/mix_engine.h"

namespace localemix {

// Encodes the consecutive mixes of one lease. The client starts a new decoder with each lease.
class MixEncoder {
 public:
  // Returns a prefix of `buffer`, which holds kMaxMixPayloadSize bytes. Only `config.complexity`
  // and `config.is_narrowband` may differ between calls.
  ByteView EncodeMix(const MixEngineConfig& config, std::span<const float> samples,
                     MutableByteView buffer);

 private:
  std::optional<AudioEncoder> opus_;  // Created for the first mix.
};

}  // namespace localemix
