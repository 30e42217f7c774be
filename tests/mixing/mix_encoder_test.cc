#include "mixing/mix_encoder.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

namespace localemix {
namespace {

std::vector<float> MakeMix(const MixEngineConfig& config, Duration duration, size_t seed) {
  std::vector<float> samples(2 * duration * config.sample_rate / 1s);
  for (size_t index = 0; index < samples.size(); ++index)
    samples[index] = 0.3F * std::sin(0.01F * static_cast<float>((seed + 1) * index));
  return samples;
}

Bytes EncodeAlone(MixEncoder& encoder, const MixEngineConfig& config,
                  std::span<const float> samples) {
  Bytes payload(kMaxMixPayloadSize);
  payload.resize(encoder.EncodeMix(config, samples, payload).size());
  return payload;
}

TEST(MixEncoderTest, EncodesMixesOfAllLengthsInOneCall) {
  constexpr size_t kMixCount = 3 * MixEncoder::kBatchSize + 4;
  constexpr std::array<size_t, 3> kPayloadSizes = {100, 70, 55};
  for (const Codec codec : {Codec::kOpus, Codec::kTagged}) {
    const MixEngineConfig config{.codec = codec};
    std::vector<MixEncoder> encoders(kMixCount);
    std::vector<std::vector<float>> mixes(kMixCount);
    std::vector<Bytes> buffers(kMixCount, Bytes(kMaxMixPayloadSize));
    std::vector<MixEncodeRequest> requests;
    for (size_t index = 0; index < kMixCount; ++index) {
      mixes[index] = MakeMix(config, kFrameDuration / (1 << index % 3), index);
      requests.push_back({&encoders[index], mixes[index], buffers[index]});
    }
    MixEncoder::EncodeMixes(config, requests);
    for (size_t index = 0; index < kMixCount; ++index) {
      MixEncoder encoder;
      EXPECT_EQ(requests[index].payload.size(), kPayloadSizes[index % 3]);
      EXPECT_TRUE(
          std::ranges::equal(requests[index].payload, EncodeAlone(encoder, config, mixes[index])));
    }
  }
}

// The other encoder would lack the overlap and the energies of the previous mix.
TEST(MixEncoderTest, KeepsItsEncoderWhenTheComplexityChanges) {
  const MixEngineConfig batch_config;
  const MixEngineConfig libopus_config{.complexity = 5};
  const std::vector<float> mix = MakeMix(batch_config, kFrameDuration, 1);
  MixEncoder changed;
  MixEncoder unchanged;
  for (const MixEngineConfig& config : {batch_config, libopus_config})
    EXPECT_EQ(EncodeAlone(changed, config, mix), EncodeAlone(unchanged, batch_config, mix));

  MixEncoder encoder;
  AudioEncoder libopus({2, 0, batch_config.bitrate, batch_config.sample_rate});
  Bytes buffer(kMaxMixPayloadSize);
  for (const MixEngineConfig& config : {libopus_config, batch_config}) {
    libopus.SetComplexity(config.complexity);
    EXPECT_TRUE(std::ranges::equal(EncodeAlone(encoder, config, mix), libopus.Encode(mix, buffer)));
  }
}

}  // namespace
}  // namespace localemix
