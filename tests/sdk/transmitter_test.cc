#include "sdk/transmitter.h"

#include <gtest/gtest.h>

#include "tests/sdk/test_signals.h"

namespace localemix {
namespace {

struct TransmitterTest : ::testing::Test {
  // Submits noise, with `sound` added at the end of the frame.
  std::optional<EncodedVoice> SubmitFrame(std::span<const float> sound = {}, float gain = 1) {
    MicrophoneFrame frame{
        {.capture_time = capture_time, .send_time = capture_time + kFrameDuration}};
    capture_time += kFrameDuration;
    for (float& sample : frame.samples) sample = noise.DrawSample();
    for (size_t index = 0; index < sound.size(); ++index) {
      frame.samples[kFrameSamples - sound.size() + index] += gain * sound[index];
    }
    return transmitter.EncodeFrame(capture_time, frame);
  }

  int CountSentFrames(Duration duration, std::span<const float> sound = {}) {
    int count = 0;
    for (; duration > 0us; duration -= kFrameDuration) count += SubmitFrame(sound) ? 1 : 0;
    return count;
  }

  Transmitter transmitter{TransmitMode::kVoiceActivity};
  const std::vector<float> vowel = MakeTone(300, kSampleRate, 0, kFrameSamples);
  TimePoint capture_time{};
  RoomNoise noise;
};

TEST_F(TransmitterTest, SendsNoSteadyNoise) {
  CountSentFrames(4s);
  EXPECT_EQ(CountSentFrames(60s), 0);
}

TEST_F(TransmitterTest, SendsFrameInWhichWordStartsWithoutDelay) {
  CountSentFrames(4s);
  const TimePoint expected = capture_time;
  EXPECT_EQ(SubmitFrame(std::span(vowel).first(kSlotSamples), 0.2F).value().capture_time, expected);
}

TEST_F(TransmitterTest, ReportsLevelInEveryModeAndSilenceAfterMicrophoneStops) {
  const std::vector<float> half_scale(kFrameSamples, 0.5F);
  for (const TransmitMode mode : {TransmitMode::kOff, TransmitMode::kOn}) {
    transmitter.SetMode(capture_time, mode);
    SubmitFrame(half_scale);
    const MicrophoneStatus status = transmitter.GetMicrophoneStatus(capture_time);
    EXPECT_NEAR(status.level_db, -6.02, 0.2);
    EXPECT_EQ(status.is_transmitting, mode == TransmitMode::kOn);
  }
  const MicrophoneStatus status = transmitter.GetMicrophoneStatus(capture_time + 1s);
  EXPECT_EQ(status.level_db, -127);
  EXPECT_FALSE(status.is_transmitting);
}

TEST_F(TransmitterTest, DetectsFricativeAtLevelOfNoise) {
  CountSentFrames(4s);
  ASSERT_FALSE(SubmitFrame());
  EXPECT_TRUE(SubmitFrame(MakeTone(6000, kSampleRate, 0, 240), 0.014F));
}

TEST_F(TransmitterTest, SendsSustainedNoteFromFirstFrameThenHangover) {
  EXPECT_EQ(CountSentFrames(10s, vowel), 500);
  EXPECT_NEAR(CountSentFrames(2s), 15, 1);
}

TEST_F(TransmitterTest, PushToTalkOverridesDetectionAndEndsInSilence) {
  transmitter.SetMode(capture_time, TransmitMode::kOff);
  EXPECT_EQ(CountSentFrames(1s, vowel) + CountSentFrames(4s), 0);
  transmitter.SetMode(capture_time, TransmitMode::kOn);
  AudioDecoder decoder(1);
  std::array<float, kFrameSamples> buffer;
  decoder.Decode(SubmitFrame().value().payload, buffer);
  EXPECT_GT(MeasureRms(decoder.Decode(SubmitFrame(vowel).value().payload, buffer)), 0.3);
  transmitter.SetMode(capture_time, TransmitMode::kOff);
  EXPECT_LT(MeasureRms(decoder.Decode(SubmitFrame(vowel).value().payload, buffer).last(240)), 0.02);
  EXPECT_FALSE(SubmitFrame(vowel));
}

// The parameter is the time of the key's release in ms. A frame starts at 40 ms.
class TransmitGateTest : public testing::TestWithParam<int> {};

TEST_P(TransmitGateTest, PassesOnlySamplesCapturedWhileKeyIsDownAndFadesThem) {
  const Duration release_time = GetParam() * 1ms;
  const Duration fade_end = std::max<Duration>(release_time, 40ms + kSlotDuration);
  TransmitGate gate(TransmitMode::kOff);
  gate.SetMode(TimePoint{13ms}, TransmitMode::kOn);
  gate.SetMode(TimePoint{release_time}, TransmitMode::kOff);
  float previous_sample = 0;
  for (Duration start{}; start < 80ms; start += kFrameDuration) {
    const auto is_before = [&](size_t index, Duration time) {
      return start + FromSamples(static_cast<double>(index)) < time;
    };
    MicrophoneFrame frame{{TimePoint{start}}};
    // Any part of a sample captured while the key is up makes the output negative.
    for (size_t index = 0; index < kFrameSamples; ++index)
      frame.samples[index] = !is_before(index, 13ms) && is_before(index, release_time) ? 1 : -1e9F;
    gate.GateFrame(frame, true);
    for (size_t index = 0; index < kFrameSamples; ++index) {
      SCOPED_TRACE(testing::Message() << "start " << start.count() << ", index " << index);
      const float sample = frame.samples[index];
      ASSERT_GE(sample, 0);
      ASSERT_EQ(sample > 0, !is_before(index, 13ms) && is_before(index, fade_end));
      ASSERT_NEAR(sample, std::exchange(previous_sample, sample), 1.01 / kSlotSamples);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(ReleaseTimes, TransmitGateTest, testing::Values(40, 41, 47, 59));

TEST_F(TransmitterTest, SendsNoFadeForKeyReleasedWhileMicrophoneIsStopped) {
  transmitter.SetMode(capture_time, TransmitMode::kOn);
  SubmitFrame(vowel);
  transmitter.SetMode(capture_time, TransmitMode::kOff);
  capture_time += 1s;
  SubmitFrame(vowel);
  EXPECT_FALSE(transmitter.GetMicrophoneStatus(capture_time).is_transmitting);
}

TEST_F(TransmitterTest, PollsOnlyWhileFrameIsExpected) {
  EXPECT_EQ(transmitter.GetNextPollTime(TimePoint{}), kDistantFuture);
  SubmitFrame();
  EXPECT_EQ(transmitter.GetNextPollTime(TimePoint{21ms}), TimePoint{40500us});
  EXPECT_EQ(transmitter.GetNextPollTime(TimePoint{45ms}), TimePoint{45500us});
  EXPECT_EQ(transmitter.GetNextPollTime(TimePoint{1s}), kDistantFuture);
}

}  // namespace
}  // namespace localemix
