// The joins between mixes that the mixer's encoder has produced with its default settings.

#include <gmock/gmock.h>

#include <numeric>

#include "mixing/mix_encoder.h"
#include "sdk/playout.h"
#include "tests/sdk/test_signals.h"
#include "tests/sound/recording.h"

namespace localemix {
namespace {

using testing::IsEmpty;

class MixJoinTest : public testing::TestWithParam<int> {
 protected:
  MixJoinTest() {
    RunFor(200ms);
    heard_.samples.clear();
  }

  // Each mix arrives 5 ms before its play time. `stretch` scales the interval between play times.
  void RunFor(Duration duration, double stretch = 1) {
    std::array<float, kOutputChannels * kSlotSamples> block{};
    for (const TimePoint end = now_ + duration; now_ < end; now_ += kSlotDuration) {
      while (mix_.play_time <= (lateness_ > 0ms ? now_ - 5ms : now_ + 5ms)) SendMix(stretch);
      playout_.PullSamples(now_, block);
      std::ranges::copy(ExtractChannel(block, 0), std::back_inserter(heard_.samples));
    }
  }

  void StartNewEncoder() {
    encoder_ = {};
    ++mix_.fencing_token;
    fade_start_ = tone_seconds_;
  }

  // The next mix replaces the last `overlap` of its predecessor.
  void RewindNextMix(Duration overlap) {
    mix_.overlap = overlap;
    mix_.play_time -= overlap;
    tone_seconds_ -= ToSeconds(overlap);
  }
  // Sends the next mix, and runs until 5 ms before its play time plus `elapsed`.
  void SendMixAndRun(Duration elapsed) {
    const TimePoint end = mix_.play_time - 5ms + elapsed;
    SendMix(1);
    RunFor(end - now_);
  }

  ScheduledMix mix_{.fencing_token = 1, .duration = GetParam() * 1ms};
  Duration lateness_{};  // Of the next mix, which then arrives after an underrun.
  Recording heard_{.sample_rate = kSampleRate};

 private:
  void SendMix(double stretch) {
    constexpr double kFadeSeconds = 0.002;
    const MixEngineConfig config;
    std::vector<float> samples;
    for (int64_t count = mix_.duration * config.sample_rate / 1s; count > 0; --count) {
      const auto gain =
          static_cast<float>(std::min((tone_seconds_ - fade_start_) / kFadeSeconds, 1.0));
      samples.insert(samples.end(), 2, gain * SampleTone(kTestToneHertz, tone_seconds_));
      tone_seconds_ += 1.0 / config.sample_rate;
    }
    std::array<uint8_t, kMaxMixPayloadSize> payload{};
    ScheduledMix mix = mix_;
    mix_.overlap = {};
    mix.play_time += std::exchange(lateness_, {});
    mix.payload = encoder_.EncodeMix(config, samples, payload);
    playout_.EnqueueMix(mix);
    mix_.play_time += FromSamples(stretch * ToSamples(mix_.duration));
  }

  Playout playout_{kSampleRate};
  MixEncoder encoder_;
  TimePoint now_{};
  double tone_seconds_ = 0;
  double fade_start_ = 0;
};

TEST_P(MixJoinTest, ResamplesStretchedSchedule) {
  RunFor(3s, 1.005);
  RunFor(3s, 0.995);
  EXPECT_THAT(FindGlitches(heard_), IsEmpty());
}

TEST_P(MixJoinTest, ResamplesStepOfOneSlot) {
  for (const Duration step : {kSlotDuration, -kSlotDuration}) {
    mix_.play_time += step;
    RunFor(1s);
  }
  EXPECT_THAT(FindGlitches(heard_), IsEmpty());
}

TEST_P(MixJoinTest, SplicesLargerStepBackward) {
  for (Duration step = 3100us; step < 40ms; step += 1700us) {
    mix_.play_time -= step;
    RunFor(200ms);
  }
  EXPECT_THAT(FindGlitches(heard_), IsEmpty());
}

TEST_P(MixJoinTest, ReturnsToItsScheduleRightAfterAnUnderrun) {
  RunFor(200ms);
  const std::vector<float> punctual = std::exchange(heard_.samples, {});
  lateness_ = 2ms;
  RunFor(100ms);
  heard_.samples.clear();
  RunFor(200ms);  // The tone repeats every 50 ms, and 0.2 ms of delay would turn it by 45 degrees.
  const auto correlate = [&](const std::vector<float>& samples) {
    return std::inner_product(punctual.begin(), punctual.end(), samples.begin(), 0.0);
  };
  EXPECT_GT(correlate(heard_.samples), 0.7 * correlate(punctual));
}

TEST_P(MixJoinTest, BridgesChangeOfEncoder) {
  for (int index = 0; index < 20; ++index) {
    StartNewEncoder();
    RunFor(200ms + mix_.duration);
  }
  EXPECT_THAT(FindGlitches(heard_), IsEmpty());
}

TEST_P(MixJoinTest, ReplacesTheEndOfAWholeMix) {
  const Duration duration = mix_.duration;
  for (int index = 0; index < 30; ++index) {
    const Duration overlap = (index % 3 + 1) * 5ms;
    mix_.duration = kFrameDuration;
    SendMixAndRun(kFrameDuration - overlap);
    mix_.duration = duration;
    RewindNextMix(overlap);
    RunFor(100ms);
  }
  EXPECT_THAT(FindGlitches(heard_), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(MixMilliseconds, MixJoinTest, testing::Values(5, 10, 20));

}  // namespace
}  // namespace localemix
