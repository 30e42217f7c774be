#include "sdk/microphone_processor.h"
#include "tests/sound/loudspeaker_room.h"
#include "tests/sound/sound_fixture.h"
#include "tests/sound/sound_sources.h"

namespace localemix {
namespace {

double ToDecibels(double ratio) { return 20 * std::log10(std::max(ratio, 1e-9)); }

// `signal` starts at `start_seconds`, and silence follows it.
std::function<float(double)> PlaySignal(Signal signal, double start_seconds) {
  return [signal = std::move(signal), start_seconds](double seconds) {
    const double index = std::round((seconds - start_seconds) * kSampleRate);
    return index >= 0 && index < static_cast<double>(signal.size())
               ? signal[static_cast<size_t>(index)]
               : 0.0F;
  };
}

struct RoomFormat {
  GameDevices devices;
  Duration delay = 60ms;
  bool needs_delay_search = false;  // The canceller starts that after 15 s.

  friend std::ostream& operator<<(std::ostream& stream, const RoomFormat& format) {
    return stream << "delay " << format.delay.count() << " us";
  }
};

class MicrophoneProcessingTest : public SoundTest {
 protected:
  static constexpr double kDrift = 100e-6;

  VirtualGame& AddGameWithLoudspeakers(Vector3 position, float gain, RoomFormat format = {}) {
    format.devices.microphone.drift = kDrift;
    VirtualGame& game = AddGame(position, format.devices);
    LoudspeakerRoom& room = rooms_.emplace_back(format.devices.output.sample_rate, format.delay,
                                                gain, kDrift, rooms_.size());
    game.play_output = [&room](size_t index, std::span<float> samples) {
      room.PlaySamples(index, samples);
    };
    game.signal = [&room](double seconds) { return room.SampleEcho(seconds); };
    game.SetTransmitMode(LOCALEMIX_TRANSMIT_ON);
    return game;
  }

  static void SetStages(VirtualGame& game, localemix_processing stages) {
    EXPECT_EQ(localemix_set_microphone_processing(game.GetClient(), stages), LOCALEMIX_OK);
  }

  // Of what `listener_` hears in the last 8 s of 16 s.
  double MeasureLevel(const std::function<void()>& start_sound) {
    start_sound();
    RunFor(8s);
    return ToDecibels(MeasureRms(RecordListener(8s).samples));
  }

  double MeasureLevel(const Signal& signal) {
    return MeasureLevel([&] { speaker_->signal = PlaySignal(signal, GetElapsedSeconds()); });
  }

  std::deque<LoudspeakerRoom> rooms_;
};

class EchoTest : public MicrophoneProcessingTest, public testing::WithParamInterface<RoomFormat> {};

TEST_P(EchoTest, FallsBy35DecibelsDespiteClockDrift) {
  VirtualGame& echoing = AddGameWithLoudspeakers({0, 2, 0}, 0.5F, GetParam());
  speaker_ = listener_ = &AddGame({});
  speaker_->SetTransmitMode(LOCALEMIX_TRANSMIT_ON);
  WaitUntilSettled();
  const Signal words = LoadWords("en", 16s, -20);
  const double echo_level = MeasureLevel(words);
  ASSERT_GT(echo_level, -40);
  SetStages(echoing, LOCALEMIX_PROCESS_ALL);
  if (GetParam().needs_delay_search) MeasureLevel(words);
  const double level = MeasureLevel(words);
  EXPECT_LT(level, echo_level - 35);
}

INSTANTIATE_TEST_SUITE_P(
    Rooms, EchoTest,
    testing::Values(RoomFormat{},
                    RoomFormat{{{.block_size = 256}, {.block_size = 256}}, 20ms, true},
                    RoomFormat{.delay = 200ms, .needs_delay_search = true},
                    RoomFormat{{{.sample_rate = 44100, .block_size = 1024, .jitter = 3ms},
                                {.sample_rate = 22050, .block_size = 512, .jitter = 3ms}},
                               90ms},
                    RoomFormat{{{.block_size = 4096}, {.block_size = 2048}}, 110ms}));

TEST_F(MicrophoneProcessingTest, FourPlayersOnLoudspeakersHowlOnlyWithoutIt) {
  std::vector<VirtualGame*> games;
  for (const Vector3 position : {Vector3{0, 0, 0}, {2, 0, 0}, {0, 2, 0}, {2, 2, 0}})
    games.push_back(&AddGameWithLoudspeakers(position, 0.7F));
  listener_ = games.back();
  WaitUntilSettled();
  const auto speak_briefly = [&] {
    games[0]->signal =
        [&, words = PlaySignal(LoadWords("de", 5s, -20), GetElapsedSeconds())](double seconds) {
          return words(seconds) + rooms_[0].SampleEcho(seconds);
        };
  };
  for (VirtualGame* game : games) SetStages(*game, LOCALEMIX_PROCESS_ALL);
  const double level = MeasureLevel(speak_briefly);
  EXPECT_LT(level, -60);
  for (VirtualGame* game : games) SetStages(*game, 0);
  EXPECT_GT(MeasureLevel(speak_briefly), -20);
  for (VirtualGame* game : games) SetStages(*game, LOCALEMIX_PROCESS_ALL);
  EXPECT_LT(MeasureLevel([] {}), -60);
}

TEST_F(MicrophoneProcessingTest, PassesSpeechDuringAnEcho) {
  VirtualGame& game = AddGameWithLoudspeakers({0, 2, 0}, 0.5F);
  speaker_ = listener_ = &AddGame({});
  speaker_->SetTransmitMode(LOCALEMIX_TRANSMIT_ON);
  SetStages(game, LOCALEMIX_PROCESS_ECHO);
  WaitUntilSettled();
  const auto measure_near_level = [&](const Signal& far_words) {
    game.signal = [&, words = PlaySignal(LoadWords("de", 16s, -20), GetElapsedSeconds())](
                      double seconds) { return words(seconds) + rooms_[0].SampleEcho(seconds); };
    return MeasureLevel(far_words);
  };
  const double level_alone = measure_near_level({});
  const double level = measure_near_level(LoadWords("en", 16s, -20));
  EXPECT_NEAR(level, level_alone, 6);
}

TEST_F(MicrophoneProcessingTest, CancelsTheGamesOwnSoundOnlyIfItIsPushed) {
  VirtualGame& game = AddGameWithLoudspeakers({0, 2, 0}, 0.5F);
  listener_ = &AddGame({});
  SetStages(game, LOCALEMIX_PROCESS_ECHO);
  WaitUntilSettled();
  const Signal dialogue = LoadWords("ru", 16s, -20);
  bool pushes_output = false;
  game.play_output = [&](size_t first_index, std::span<float> samples) {
    for (size_t index = 0; index < samples.size(); ++index)
      samples[index] += dialogue[(first_index + index / 2) % dialogue.size()];
    rooms_[0].PlaySamples(first_index, samples);
    if (!pushes_output) return;
    EXPECT_EQ(localemix_push_output(game.GetClient(), samples.data(), samples.size() / 2),
              LOCALEMIX_OK);
  };
  const double echo_level = MeasureLevel([] {});
  ASSERT_GT(echo_level, -40);
  const double level = MeasureLevel([&] { pushes_output = true; });
  EXPECT_LT(level, echo_level - 35);
}

TEST_F(MicrophoneProcessingTest, KeepsSpeechLowersNoiseAndRaisesAQuietVoice) {
  ConnectPair();
  speaker_->SetTransmitMode(LOCALEMIX_TRANSMIT_ON);
  const auto measure_gain = [&](localemix_processing stages, const Signal& signal) {
    SetStages(*speaker_, 0);
    const double level = MeasureLevel(signal);
    SetStages(*speaker_, stages);
    return MeasureLevel(signal) - level;
  };
  const localemix_processing filters = LOCALEMIX_PROCESS_ECHO | LOCALEMIX_PROCESS_NOISE;
  EXPECT_NEAR(measure_gain(filters, LoadWords("lt", 16s, -25)), 0, 2);
  EXPECT_LT(measure_gain(LOCALEMIX_PROCESS_NOISE, MakeLowPassNoise(2000, 1, 16s, -40)), -12);
  EXPECT_GT(measure_gain(LOCALEMIX_PROCESS_GAIN, LoadWords("lt", 16s, -45)), 10);
}

// Push-to-talk and the reported delays depend on these times.
TEST(MicrophoneProcessorTest, DatesAFrameBackByTheDelayOfItsStages) {
  const Signal input = LoadWords("en", 2s, -25);
  for (localemix_processing stages = 0; stages <= LOCALEMIX_PROCESS_ALL; ++stages) {
    MicrophoneProcessor processor(kSampleRate);
    processor.SetStages(stages);
    Signal output;
    MicrophoneFrame frame;
    for (size_t offset = 0; offset < input.size(); offset += kFrameSamples) {
      frame = {};
      std::copy_n(&input[offset], kFrameSamples, frame.samples.begin());
      processor.ProcessFrame(frame);
      output.insert(output.end(), frame.samples.begin(), frame.samples.end());
    }
    std::vector<double> correlations;
    for (size_t lag = 0; lag < kFrameSamples; ++lag) {
      correlations.push_back(
          std::inner_product(input.begin(), input.end() - kFrameSamples, &output[lag], 0.0));
    }
    EXPECT_NEAR(std::ranges::max_element(correlations) - correlations.begin(),
                ToSamples(TimePoint{} - frame.capture_time), 12)
        << "stages " << stages;
  }
}

}  // namespace
}  // namespace localemix
