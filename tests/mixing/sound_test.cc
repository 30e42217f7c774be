#include <gmock/gmock.h>

#include "base/random.h"
#include "tests/mixing/engine_harness.h"

namespace localemix {
namespace {

// The first frame that a listener at the origin, facing `yaw`, hears from `position`.
PlayedFrame HearFrom(Vector3 position, float yaw = 0, const WorldSettings& world = {}) {
  EngineHarness harness;
  harness.GetEngine().SetWorldSettings(world);
  Player& listener = harness.AddListener();
  listener.pose.yaw = yaw;
  const Player& speaker = harness.AddSpeaker(position);
  harness.RunFor(60ms);
  return listener.recording.frames[speaker.id].at(0);
}

float GetGain(const PlayedFrame& frame) { return std::hypot(frame.gain_left, frame.gain_right); }

TEST(GainTest, DependsOnlyOnDistanceAndFallsWithIt) {
  for (const AttenuationCurve curve :
       {AttenuationCurve::kInverse, AttenuationCurve::kLinear, AttenuationCurve::kExponential}) {
    for (const float distance : {0.0F, 1.0F, 9.0F, 20.0F, 29.5F}) {
      const float gain = GetGain(HearFrom({distance, 0, 0}, 0, {.curve = curve}));
      EXPECT_NEAR(GetGain(HearFrom({0, 0, distance}, 1, {.curve = curve})), gain, 1e-5);
      const float farther_gain = GetGain(HearFrom({0, distance + 10, 0}, 2, {.curve = curve}));
      EXPECT_GT(farther_gain, 0);
      EXPECT_LT(farther_gain, 0.95 * gain);
    }
  }
}

TEST(GainTest, PansByTheListenersOrientation) {
  const PlayedFrame on_right = HearFrom({5, 0, 0});
  EXPECT_NEAR(on_right.gain_right / on_right.gain_left, 4, 1e-3);
  const PlayedFrame on_left = HearFrom({0, -5, 0}, std::numbers::pi / 2);
  EXPECT_NEAR(on_left.gain_left / on_left.gain_right, 4, 1e-3);
}

TEST(GainTest, SpeakerAtTheListenersPositionIsCentered) {
  const PlayedFrame frame = HearFrom({});
  EXPECT_EQ(frame.gain_left, frame.gain_right);
  EXPECT_FLOAT_EQ(GetGain(frame), 1);
}

TEST(GainTest, ScalesWithTheSpeakersVolume) {
  EngineHarness harness;
  const Player& speaker = harness.AddSpeaker({});
  Player& listener = harness.AddListener({}, {.volumes = {{PlayerId{9}, 0}, {speaker.id, 2.5F}}});
  harness.RunFor(60ms);
  EXPECT_FLOAT_EQ(GetGain(listener.recording.frames[speaker.id].at(0)), 2.5F);
}

TEST(GainTest, SpeakerInTheSameVehicleKeepsItsDirection) {
  EngineHarness harness;
  Player& listener = harness.AddListener();
  Player& speaker = harness.AddSpeaker({1, 0, 0});
  listener.pose.velocity = speaker.pose.velocity = {0, 50, 0};
  listener.max_speed = speaker.max_speed = 50;
  speaker.get_delays = MakeConstantDelay(120ms);
  harness.RunFor(1s);
  EXPECT_THAT(
      listener.recording.frames.at(speaker.id),
      testing::Each(testing::Field(&PlayedFrame::gain_right,
                                   testing::FloatNear(HearFrom({1, 0, 0}).gain_right, 1e-3))));
}

// Measures the decoded Opus mixes. The parameter is the engine's sample rate.
class SoundTest : public testing::TestWithParam<int> {
 protected:
  // Returns the samples of 200 ms, after the codecs have settled.
  std::vector<float> RecordSamples() {
    harness.RunFor(200ms);
    listener.recording.samples.clear();
    harness.RunFor(200ms);
    return listener.recording.samples;
  }

  // The largest difference between consecutive samples of a channel.
  static float FindLargestStep(std::span<const float> samples) {
    float step = 0;
    for (size_t index = 2; index < samples.size(); ++index) {
      step = std::max(step, std::abs(samples[index] - samples[index - 2]));
    }
    return step;
  }

  EngineHarness harness{{.bitrate = 128000, .sample_rate = GetParam()}};
  Player& listener = harness.AddListener();
  Player& speaker = harness.AddSpeaker({2, 0, 0});
};

TEST_P(SoundTest, VoiceOnTheRightIsEarlierAndLouderThere) {
  const std::vector<float> samples = RecordSamples();
  const std::complex<double> ratio =
      speaker.tone.MeasureChannel(samples, 1) / speaker.tone.MeasureChannel(samples, 0);
  EXPECT_NEAR(std::abs(ratio), 4, 0.3);
  EXPECT_NEAR(std::arg(ratio) / (2 * std::numbers::pi * speaker.tone.hertz), 625e-6, 30e-6);
}

TEST_P(SoundTest, VoiceBehindLosesOnlyHighFrequencies) {
  for (const auto& [hertz, expected_ratio] : {std::pair{300, 1.0}, std::pair{6000, 0.5}}) {
    speaker.tone.hertz = hertz;
    speaker.pose.position = {0, 2, 0};
    const double front = std::abs(speaker.tone.MeasureChannel(RecordSamples(), 0));
    speaker.pose.position = {0, -2, 0};
    const double rear = std::abs(speaker.tone.MeasureChannel(RecordSamples(), 0));
    EXPECT_NEAR(rear / front, expected_ratio, 0.06);
  }
}

TEST_P(SoundTest, FiftyFullScaleVoicesAtOneMetreDoNotClip) {
  for (int index = 0; index < 50; ++index) harness.AddSpeaker({0, 1, 0}).tone.amplitude = 1;
  harness.RunFor(200ms);
  EXPECT_THAT(listener.recording.samples, testing::Each(testing::FloatNear(0, 1)));
  const std::vector<float> samples = RecordSamples();
  const double amplitude = std::abs(speaker.tone.MeasureChannel(samples, 1));
  EXPECT_GT(amplitude, 0.5);
  // The peak of a clipped tone would lie below the amplitude of its fundamental.
  EXPECT_NEAR(*std::max_element(samples.begin(), samples.end()) / amplitude, 1.05, 0.06);
}

TEST_P(SoundTest, SpinningListenerHearsNoClicks) {
  speaker.tone.hertz = 210;
  listener.yaw_rate = 40;
  EXPECT_LT(FindLargestStep(RecordSamples()),
            1.5 * speaker.tone.amplitude * speaker.tone.GetPhase(1));
}

TEST_P(SoundTest, LostAndStalledFramesMakeNoClicks) {
  speaker.tone.hertz = 210;
  speaker.get_delays = [](int index) {
    return std::vector<Duration>(index == 11 ? 0 : 1, index == 15 ? 28ms : 10ms);
  };
  EXPECT_LT(FindLargestStep(RecordSamples()),
            3 * speaker.tone.amplitude * speaker.tone.GetPhase(1));
}

TEST_P(SoundTest, MalformedPayloadsAffectNoOtherListener) {
  Random random(1);
  Bytes payload(60);
  harness.AddListener({20, 0, 0});
  harness.AddSpeaker({45, 0, 0}).corrupt_frame = [&](VoiceFrame& frame) {
    std::generate(payload.begin(), payload.end(), std::ref(random));
    if (frame.sequence % 2 == 0) payload[0] = frame.payload[0];
    frame.payload = payload;
  };
  EXPECT_LT(FindLargestStep(RecordSamples()),
            1.2 * speaker.tone.amplitude * speaker.tone.GetPhase(1));
  EXPECT_NEAR(std::abs(speaker.tone.MeasureChannel(RecordSamples(), 1)), 0.485, 0.03);
  EXPECT_GT(harness.GetEngine().GetCounters().invalid_frames, 0);
}

INSTANTIATE_TEST_SUITE_P(SampleRates, SoundTest, testing::Values(24000, 48000));

}  // namespace
}  // namespace localemix
