#include <gtest/gtest.h>

#include <complex>
#include <numbers>

#include "base/random.h"
#include "tests/mixing/engine_harness.h"

namespace localemix {
namespace {

constexpr double kHalfRateUtilization = 0.95;

void RunAtUtilization(EngineHarness& harness, double utilization, Duration duration) {
  for (Duration elapsed{}; elapsed < duration; elapsed += 100ms) {
    harness.GetEngine().SetUtilization(harness.GetTime(), utilization);
    harness.RunFor(100ms);
  }
}

// The amplitude of `frequency` in the left channel of the last 200 ms.
double MeasureAmplitude(const Player& listener, double frequency) {
  const std::span samples = std::span(listener.recording.samples).last(2 * kSampleRate / 5);
  std::complex<double> sum;
  for (size_t index = 0; index < samples.size() / 2; ++index) {
    const double phase =
        2 * std::numbers::pi * frequency * static_cast<double>(index) / kSampleRate;
    sum += std::polar<double>(1, phase) * double{samples[2 * index]};
  }
  return 4 * std::abs(sum) / static_cast<double>(samples.size());
}

// The harness compares the samples of each mix with its manifest.
TEST(CrowdMixTest, HoldsEveryVoiceExactlyAtBothRatesAndAcrossLosses) {
  EngineHarness harness;
  Random random(1);
  const auto draw_coordinate = [&] { return static_cast<float>(random() % 5000) / 100 - 25; };
  std::vector<Player*> speakers(600);
  for (Player*& speaker : speakers) {
    speaker = &harness.AddSpeaker({draw_coordinate(), draw_coordinate(), 0});
    speaker->phase = static_cast<int>(random() % 20) * 1ms;
    speaker->get_delays = [&random](int) {
      if (random() % 20 == 0) return std::vector<Duration>{};
      return std::vector<Duration>{10ms + static_cast<int>(random() % 30) * 1ms};
    };
  }
  Player& listener = harness.AddListener(
      {}, {.volumes = {{speakers[0]->id, 0}, {speakers[1]->id, 3}, {speakers[2]->id, 0.01F}}});
  listener.yaw_rate = 5;
  RunAtUtilization(harness, kHalfRateUtilization, 700ms);
  const uint64_t half_rate_slots = harness.GetEngine().GetCounters().half_rate_slots;
  EXPECT_GT(half_rate_slots, 400ms / kSlotDuration);
  RunAtUtilization(harness, 0.3, 300ms);
  EXPECT_EQ(harness.GetEngine().GetCounters().half_rate_slots, half_rate_slots);
  harness.Drain();

  EXPECT_GT(listener.recording.blended_segment_count, 10);
  EXPECT_TRUE(listener.ListHeardFrames(*speakers[0]).empty());
  for (const Player* speaker : std::span(speakers).subspan(1))
    ASSERT_EQ(listener.ListHeardFrames(*speaker).size(), speaker->released_frames.size());
}

TEST(CrowdMixTest, CheerKeepsBlocksMutesAndVolumesAcrossTransfersAndAStalledCore) {
  EngineHarness harness;
  MixEngine& second_core = harness.AddCore();
  Random random(2);
  const auto draw_coordinate = [&] { return static_cast<float>(random() % 4000) / 100 - 20; };
  std::vector<Player*> speakers(600);
  for (Player*& speaker : speakers) {
    speaker = &harness.AddSpeaker({draw_coordinate(), draw_coordinate(), 0});
    speaker->phase = static_cast<int>(random() % 300) * 1ms;
  }
  // Listener `index` mutes that speaker, is blocked by the fourth after it, and doubles the eighth.
  std::vector<Player*> listeners(4);
  for (size_t index = 0; index < listeners.size(); ++index) {
    speakers[index + 8]->pose.position = {0, 20, 0};
    listeners[index] = &harness.AddListener(
        {}, {.volumes = {{speakers[index]->id, 0}, {speakers[index + 8]->id, 2}}});
    speakers[index + 4]->blocked = MakeBlockList({listeners[index]->id});
  }
  for (size_t step = 0; step < 12; ++step) {
    second_core.SetUtilization(harness.GetTime(), kHalfRateUtilization);
    harness.TransferListener(*listeners[step % 4], step / 4 % 2, 1 - step / 4 % 2, 0ms);
    if (step % 4 == 2) harness.SetStalledEngine(step / 4 % 2);
    harness.RunFor(50ms);
    harness.SetStalledEngine(std::nullopt);
    harness.RunFor(50ms);
  }
  harness.Drain();

  EXPECT_GT(second_core.GetCounters().half_rate_slots, 0);
  EXPECT_EQ(second_core.GetCounters().refused_pair_slots, 0);
  EXPECT_EQ(harness.GetEngine().GetCounters().refused_pair_slots, 0);
  for (size_t index = 0; index < listeners.size(); ++index) {
    Player& listener = *listeners[index];
    for (const Player* speaker : speakers) {
      const bool is_excluded = speaker == speakers[index] || speaker == speakers[index + 4];
      ASSERT_EQ(listener.ListHeardFrames(*speaker),
                MakeRange(0, is_excluded ? 0 : static_cast<int>(speaker->released_frames.size())));
    }
    const PlayedFrame& frame = listener.recording.frames[speakers[index + 8]->id].back();
    EXPECT_NEAR(std::hypot(frame.gain_left, frame.gain_right), 0.2, 1e-3);
  }
}

TEST(CrowdMixTest, EachListenerOfAGroupHasItsOwnVolumes) {
  EngineHarness harness;
  std::vector<Player*> speakers(70);
  for (Player*& speaker : speakers) speaker = &harness.AddSpeaker({0, 20, 0});
  std::vector<Player*> listeners;
  listeners.reserve(speakers.size());
  for (const Player* speaker : speakers)
    listeners.push_back(&harness.AddListener({}, {.volumes = {{speaker->id, 2}}}));
  harness.RunFor(100ms);
  for (size_t index = 0; index < listeners.size(); ++index) {
    for (const Player* speaker : speakers) {
      const PlayedFrame& frame = listeners[index]->recording.frames[speaker->id].at(0);
      ASSERT_NEAR(std::hypot(frame.gain_left, frame.gain_right),
                  speaker == speakers[index] ? 0.2 : 0.1, 1e-4);
    }
  }
}

TEST(CrowdMixTest, HalfRateRemovesOnlyTheHighFrequenciesOfFarVoices) {
  EngineHarness harness({.codec = Codec::kOpus, .bitrate = 128000});
  const auto add_tone = [&](float distance, float frequency, float amplitude) -> Player& {
    Player& speaker = harness.AddSpeaker({0, distance, 0});
    speaker.tone = {frequency, amplitude};
    return speaker;
  };
  add_tone(10, 1000, 0.5F);
  add_tone(10, 10000, 0.5F);
  add_tone(2, 8000, 0.1F);
  add_tone(10, 7000, 0.5F).is_performer = true;
  for (int count = 0; count < 512; ++count) add_tone(30, 100, 0);
  const Player& listener = harness.AddListener();
  RunAtUtilization(harness, 0.3, 300ms);
  std::map<int, double> amplitudes;
  for (const int frequency : {1000, 7000, 8000, 10000})
    amplitudes[frequency] = MeasureAmplitude(listener, frequency);
  RunAtUtilization(harness, kHalfRateUtilization, 500ms);
  for (const auto& [frequency, amplitude] : amplitudes) {
    ASSERT_GT(amplitude, 0.02) << frequency;
    EXPECT_NEAR(MeasureAmplitude(listener, frequency) / amplitude, frequency == 10000 ? 0 : 1, 0.15)
        << frequency;
  }
  // A discontinuity between mixes would modulate the tone at their rate.
  EXPECT_LT(MeasureAmplitude(listener, 1000 + 11 * 50), 0.002 * amplitudes[1000]);
}

}  // namespace
}  // namespace localemix
