#include <gtest/gtest.h>

#include "codec/tagged_codec.h"
#include "mixing/mix_encoder.h"

namespace localemix {
namespace {

// Narrowband can start while a 5 ms mix is still scheduled.
TEST(NarrowbandTest, ShortMixHasRoomForItsFingerprint) {
  const MixEngineConfig config{.codec = Codec::kTagged, .is_narrowband = true};
  const std::vector<float> samples(2 * config.sample_rate / 200);
  Bytes buffer(kMaxMixPayloadSize);
  EXPECT_GE(MixEncoder().EncodeMix(config, samples, buffer).size(), kFingerprintSize);
}

}  // namespace
}  // namespace localemix
