#include "sdk/playout.h"

#include <gtest/gtest.h>

#include "tests/sdk/test_signals.h"

namespace localemix {
namespace {

constexpr EncoderSettings kMixSettings{.channel_count = 2, .complexity = 0, .bitrate = 96000};
constexpr double kFrequency = 210;
constexpr double kToneRms = kToneAmplitude / std::numbers::sqrt2;

// A mixer that sends a tone on the left channel, and a device that pulls it. Each mix arrives only
// at its play time, which is the worst case.
struct PlayoutFixture {
  void RunUntil(Duration end) {
    std::vector<float> block(kOutputChannels * block_size);
    while (GetOutputTime(left.size()) < end) {
      const TimePoint now{GetOutputTime(left.size())};
      while (mix.play_time <= now) SendMix();
      playout.PullSamples(now, block);
      for (size_t index = 0; index < block.size(); index += kOutputChannels) {
        left.push_back(block[index]);
        right.push_back(block[index + 1]);
      }
    }
  }

  void SendMix() {
    std::vector<float> samples(kOutputChannels * static_cast<size_t>(ToSamples(mix.duration)));
    for (size_t index = 0; index < samples.size() && is_audible; index += kOutputChannels) {
      samples[index] = SampleTone(kFrequency, tone_index++ / kSampleRate);
    }
    mix.payload = encoder.Encode(samples, payload);
    if (!is_dropping) playout.EnqueueMix(mix);
    mix.play_time += mix.duration;
  }

  // Sends one tone burst, and returns the milliseconds from its play time until it is output.
  double MeasureAddedDelay() {
    is_audible = false;
    RunUntil(mix.play_time.time_since_epoch() + 1s);
    const size_t first_index = left.size();
    const Duration start = mix.play_time.time_since_epoch();
    is_audible = true;
    tone_index = kSampleRate / kFrequency / 4;
    RunUntil(start + 400ms + GetOutputTime(block_size));
    const size_t onset = FindOnset(std::span(left).subspan(first_index), kToneAmplitude / 2);
    return ToMilliseconds(GetOutputTime(first_index + onset) - start - kCodecLookAhead);
  }

  Duration GetOutputTime(size_t index) const {
    return FromMilliseconds(1000 * static_cast<double>(index) / sample_rate / (1 + drift));
  }

  int sample_rate = kSampleRate;
  size_t block_size = 480;
  double drift = 0;
  Playout playout{sample_rate};
  AudioEncoder encoder{kMixSettings};
  ScheduledMix mix{.play_time = TimePoint{3ms}, .fencing_token = 1, .duration = 20ms};
  std::array<uint8_t, kMaxMixPayloadSize> payload{};
  double tone_index = 0;
  bool is_audible = true;
  bool is_dropping = false;
  std::vector<float> left;
  std::vector<float> right;
};

TEST(PlayoutDelayTest, AddsOneBlockAtAnyRateAndBlockSize) {
  for (const int sample_rate : {8000, 16000, 44100, 48000, 96000}) {
    for (const size_t block_size : {1, 64, 441, 4096}) {
      PlayoutFixture fixture{sample_rate, block_size};
      // The margin and time scaling take 0.75 ms, and a conversion 24 frames of the lower rate.
      const double conversion_ms =
          sample_rate == kSampleRate ? 0 : 24000.0 / std::min(sample_rate, kSampleRate);
      const double expected_ms =
          1000.0 * static_cast<double>(block_size) / sample_rate + conversion_ms + 0.75;
      EXPECT_NEAR(fixture.MeasureAddedDelay(), expected_ms, 0.2)
          << sample_rate << " " << block_size;
    }
  }
}

// DeviceClockTest covers a full hour. Without correction, 15 bursts would drift by 4 ms.
TEST(PlayoutDelayTest, StaysConstantWhileDeviceDrifts) {
  for (const double drift : {200e-6, -200e-6}) {
    PlayoutFixture fixture{kSampleRate, 512, drift};
    for (int burst = 0; burst < 15; ++burst) EXPECT_NEAR(fixture.MeasureAddedDelay(), 11.42, 0.3);
  }
}

struct PlayoutTest : ::testing::TestWithParam<int>, PlayoutFixture {
  PlayoutTest() {
    mix.duration = GetParam() * 1ms;
    RunUntil(200ms);
  }

  double MeasureLevel(Duration start, Duration duration) const {
    return MeasureRms(std::span(left).subspan(static_cast<size_t>(ToSamples(start)),
                                              static_cast<size_t>(ToSamples(duration))));
  }

  // The largest step between samples after the start, relative to the tone's own.
  double MeasureLargestStep() const {
    float step = 0;
    for (size_t index = kFrameSamples; index < left.size(); ++index)
      step = std::max(step, std::abs(left[index] - left[index - 1]));
    return step / SampleTone(kFrequency, 1.0 / kSampleRate);
  }

  void ExpectContinuousTone() {
    RunUntil(500ms);
    EXPECT_LT(MeasureLargestStep(), 2.5);
    for (Duration time = 50ms; time < 490ms; time += 1ms)
      ASSERT_GT(MeasureLevel(time, 5ms), 0.4 * kToneRms) << time.count();
  }
};

TEST_P(PlayoutTest, PlaysEachChannelAtItsLevel) {
  ExpectContinuousTone();
  EXPECT_NEAR(MeasureLevel(100ms, 300ms), kToneRms, 0.01);
  EXPECT_LT(MeasureRms(right), 0.001);
}

TEST_P(PlayoutTest, ConcealsLostMix) {
  is_dropping = true;
  SendMix();
  is_dropping = false;
  ExpectContinuousTone();
}

TEST_P(PlayoutTest, ConcealsGapWhenBufferGrows) {
  mix.play_time += 7100us;
  ExpectContinuousTone();
}

TEST_P(PlayoutTest, CrossFadesWhenBufferShrinks) {
  SendMix();
  mix.play_time -= 2380us;  // Half a period of the tone.
  ExpectContinuousTone();
}

TEST_P(PlayoutTest, CrossFadesToEncoderOfNewFencingToken) {
  encoder = AudioEncoder(kMixSettings);
  ++mix.fencing_token;
  ExpectContinuousTone();
}

TEST_P(PlayoutTest, FadesToSilenceAndBackAroundOutage) {
  is_dropping = true;
  RunUntil(400ms);
  EXPECT_EQ(MeasureLevel(300ms, 100ms), 0);
  is_dropping = false;
  RunUntil(1s);
  EXPECT_NEAR(MeasureLevel(900ms, 100ms), kToneRms, 0.02);
  EXPECT_LT(MeasureLargestStep(), 2.5);
}

TEST_P(PlayoutTest, RecoversFromMalformedPayload) {
  const Bytes malformed = {0xFF, 0xFF};
  mix.payload = malformed;
  playout.EnqueueMix(mix);
  mix.play_time += mix.duration;
  RunUntil(700ms);
  EXPECT_NEAR(MeasureLevel(600ms, 100ms), kToneRms, 0.02);
}

TEST_P(PlayoutTest, DropsMixesThatExpiredWhileDevicePaused) {
  left.resize(10 * kSampleRate);
  while (mix.play_time < TimePoint{9s}) SendMix();
  mix.play_time = TimePoint{11s};
  RunUntil(12s);
  EXPECT_EQ(MeasureLevel(10100ms, 800ms), 0);
  EXPECT_NEAR(MeasureAddedDelay(), 10.6, 0.2);
}

INSTANTIATE_TEST_SUITE_P(MixMilliseconds, PlayoutTest, ::testing::Values(5, 10, 20));

}  // namespace
}  // namespace localemix
