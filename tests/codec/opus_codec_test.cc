#include "codec/opus_codec.h"

#include <gtest/gtest.h>

#include <array>

#include "tests/codec/tone.h"

namespace localemix {
namespace {

constexpr Tone kTone{.hertz = 250};

// Passes 10 frames of kTone through `decoder`, and returns the last.
std::vector<float> DecodeTone(AudioDecoder& decoder) {
  AudioEncoder encoder;
  std::array<uint8_t, kMaxVoicePayloadSize> buffer{};
  std::vector<float> samples(kFrameSamples);
  for (size_t index = 0; index < 10; ++index) {
    EXPECT_EQ(decoder.Decode(encoder.Encode(kTone.MakeFrame(index), buffer), samples).size(),
              kFrameSamples);
  }
  return samples;
}

TEST(OpusCodecTest, DelaysVoiceByTheLookAhead) {
  AudioDecoder decoder(1);
  const std::complex<double> response = kTone.MeasureChannel(DecodeTone(decoder), 0, 1) /
                                        kTone.MeasureChannel(kTone.MakeFrame(9), 0, 1);
  EXPECT_NEAR(std::abs(response), 1, 0.05);
  const double expected_phase = kTone.GetPhase(kCodecLookAhead * kSampleRate / 1s);
  EXPECT_NEAR(std::arg(response * std::polar(1.0, expected_phase)), 0, 0.05);
}

TEST(OpusCodecTest, ConcealsLossByContinuingTheVoice) {
  AudioDecoder decoder(1);
  std::vector<float> samples(DecodeTone(decoder).size());
  decoder.ConcealLoss(samples);
  EXPECT_GT(std::abs(kTone.MeasureChannel(samples, 0, 1)), kTone.amplitude / 2);
}

TEST(OpusCodecTest, DecodesEveryMixLengthAndRateAt48Kilohertz) {
  for (const int sample_rate : {24000, 48000}) {
    AudioEncoder encoder({.channel_count = 2, .sample_rate = sample_rate});
    AudioDecoder decoder(2);
    std::array<uint8_t, kMaxMixPayloadSize> buffer{};
    std::vector<float> output(2 * kFrameSamples);
    for (const Duration duration : {20ms, 5ms, 10ms}) {
      const std::vector<float> input(2 * duration * sample_rate / 1s);
      EXPECT_EQ(std::ssize(decoder.Decode(encoder.Encode(input, buffer), output)),
                2 * duration * kSampleRate / 1s);
    }
  }
}

TEST(OpusCodecTest, RejectsEmptyMalformedAndOversizedPackets) {
  AudioDecoder decoder(1);
  std::vector<float> samples(kFrameSamples);
  const Bytes missing_frame_count = {0xFF};
  const Bytes two_frames_of_20_ms = {0xF9, 1, 2};
  for (const Bytes& payload : {Bytes{}, missing_frame_count, two_frames_of_20_ms}) {
    EXPECT_TRUE(decoder.Decode(payload, samples).empty());
  }
}

}  // namespace
}  // namespace localemix
