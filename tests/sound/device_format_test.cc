#include "tests/sound/sound_fixture.h"
#include "tests/support/known_issue.h"

namespace localemix {
namespace {

constexpr std::array kSampleRates = {8000,  11025, 16000, 22050, 24000,
                                     32000, 44100, 48000, 88200, 96000};
constexpr size_t kMinBlockSize = 64;

// Block sizes are log-uniform up to one second.
DeviceFormat DrawFormat(uint64_t seed) {
  Random random(seed);
  const int sample_rate = kSampleRates[seed % kSampleRates.size()];
  const auto block_size =
      static_cast<size_t>(kMinBlockSize * std::pow(static_cast<double>(sample_rate) / kMinBlockSize,
                                                   random.DrawFraction()));
  return {.sample_rate = sample_rate,
          .block_size = block_size,
          .min_block_size = random() % 2 == 0 ? block_size : kMinBlockSize,
          .is_called_at_block_start = random() % 2 == 0,
          .jitter = 2ms,
          .drift = 400e-6 * (random.DrawFraction() - 0.5)};
}

std::vector<DeviceFormat> ListFormats() {
  std::vector<DeviceFormat> formats = {
      {.block_size = 960},
      {.block_size = 1024},
      {.sample_rate = 96000, .block_size = kMinBlockSize},
      {.sample_rate = 8000, .block_size = 8000},
      {.sample_rate = 96000, .block_size = 96000, .jitter = 10ms},
      {.block_size = 48000, .min_block_size = kMinBlockSize, .is_called_at_block_start = true},
      // One call for each game frame, at 20, 5, and 5 to 20 frames a second.
      {.block_size = 2400},
      {.block_size = 9600},
      {.block_size = 9600, .min_block_size = 2400},
      // Several calls in each game frame.
      {.block_size = 1024, .batch_period = 50ms},
      {.sample_rate = 44100, .block_size = 512, .batch_period = 200ms}};
  // Blocks of 100 to 130 ms make the pair marginal, so it gets mixes of 10 or 5 ms.
  for (size_t block_size = 4800; block_size <= 6240; block_size += 240)
    formats.push_back({.block_size = block_size});
  for (uint64_t seed = 0; seed < 2 * kSampleRates.size(); ++seed)
    formats.push_back(DrawFormat(seed));
  return formats;
}

class DeviceFormatTest : public SoundTest, public testing::WithParamInterface<DeviceFormat> {
 protected:
  void ExpectCleanTone(GameDevices devices) {
    devices.microphone.is_called_at_block_start = false;
    ConnectPair(devices);
    StartTransmitting();
    EXPECT_THAT(FindGlitches(RecordListener(10s)), testing::IsEmpty());
    EXPECT_TRUE(speaker_->GetStatus().is_transmitting);
  }
};

TEST_P(DeviceFormatTest, MicrophoneHasNoGlitch) { ExpectCleanTone({.microphone = GetParam()}); }

TEST_P(DeviceFormatTest, OutputHasNoGlitch) { ExpectCleanTone({.output = GetParam()}); }

INSTANTIATE_TEST_SUITE_P(Formats, DeviceFormatTest, testing::ValuesIn(ListFormats()));

using BatchedCallsTest = DeviceFormatTest;

TEST_P(BatchedCallsTest, MicrophoneHasNoGlitch) { ExpectCleanTone({.microphone = GetParam()}); }

INSTANTIATE_TEST_SUITE_P(
    Formats, BatchedCallsTest,
    testing::Values(DeviceFormat{.block_size = 960, .batch_period = 1s},
                    DeviceFormat{.block_size = 960, .batch_period = 700ms},
                    DeviceFormat{.sample_rate = 44100, .block_size = 128, .batch_period = 900ms},
                    DeviceFormat{.block_size = 4096, .batch_period = 800ms},
                    DeviceFormat{.block_size = 1024, .batch_period = 500ms},
                    DeviceFormat{.block_size = 1024, .batch_period = 260ms}));

using DeviceFormatKnownIssueTest = SoundTest;

TEST_F(DeviceFormatKnownIssueTest, IrregularMicrophoneBlocksCauseNoGlitch) {
  ConnectPair({.microphone = {.sample_rate = 44100,
                              .block_size = 6372,
                              .min_block_size = kMinBlockSize,
                              .jitter = 2ms}});
  StartTransmitting();
  const Recording heard = RecordListener(60s);
  ASSERT_LT(MeasureSilencePercent(heard), 1);
  ExpectKnownFailure([&] { EXPECT_THAT(FindGlitches(heard), testing::IsEmpty()); });
}

// The parameter is the pace of the speaker's pushes and of the listener's pulls, in real time.
class SlowDeviceTest : public SoundTest,
                       public testing::WithParamInterface<std::tuple<double, double>> {};

TEST_P(SlowDeviceTest, PlaysNothingThatWasPushedOver500MsAgo) {
  const auto [push_pace, pull_pace] = GetParam();
  ConnectPair({.microphone = {.drift = push_pace - 1}, .output = {.drift = pull_pace - 1}});
  StartTransmitting();
  const auto measure_peak = [&](Duration duration) {
    return std::ranges::max(MeasureAmplitudes(RecordListener(duration), kTestToneHertz));
  };
  ASSERT_GT(measure_peak(10s), 0.05);
  speaker_->signal = [](double /*seconds*/) { return 0.0F; };
  RunFor(500ms);
  EXPECT_LT(measure_peak(5s), 0.005);
}

INSTANTIATE_TEST_SUITE_P(Paces, SlowDeviceTest,
                         testing::Combine(testing::Values(0.33, 0.9, 1),
                                          testing::Values(0.33, 0.9, 1)));

}  // namespace
}  // namespace localemix
