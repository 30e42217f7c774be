// What is heard on channels, through the C API.

#include "tests/sound/sound_fixture.h"

namespace localemix {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

constexpr uint64_t kRadioId = 7;
constexpr uint64_t kOtherRadioId = 8;
constexpr double kOtherHertz = 2620;

double MeasurePeak(const Recording& recording, double frequency) {
  return std::ranges::max(MeasureAmplitudes(recording, frequency));
}

class RadioTest : public SoundTest {
 protected:
  RadioTest() { memberships_ = {{ChannelId{kRadioId}, true}, {ChannelId{kOtherRadioId}, true}}; }

  static void SetTargets(VirtualGame& game, bool is_proximity, const std::vector<uint64_t>& ids) {
    ASSERT_EQ(localemix_set_voice_targets(game.GetClient(), is_proximity, ids.data(), ids.size()),
              LOCALEMIX_OK);
  }

  Recording RecordRadio(Duration duration) {
    listener_->TakeChannelRecording(kRadioId);
    RunFor(duration);
    return listener_->TakeChannelRecording(kRadioId);
  }

  void StartRadio(const GameDevices& devices = {}) {
    ConnectPair(devices);
    listener_->TakeChannelRecording(kRadioId);
    SetTargets(*speaker_, false, {kRadioId});
    StartTransmitting();
  }

  VirtualGame& AddOtherSpeaker(uint64_t channel_id) {
    VirtualGame& other = AddGame({900, 0, 0});
    other.signal = [](double seconds) { return SampleTone(kOtherHertz, seconds); };
    SetTargets(other, false, {channel_id});
    other.SetTransmitMode(LOCALEMIX_TRANSMIT_ON);
    WaitUntilSettled();
    return other;
  }
};

class RadioFormatTest : public RadioTest, public testing::WithParamInterface<DeviceFormat> {};

TEST_P(RadioFormatTest, ToneHasNoGlitchAndIsNotInTheMix) {
  StartRadio({GetParam(), GetParam()});
  RunFor(4s);
  listener_->TakeRecording();
  EXPECT_THAT(FindGlitches(RecordRadio(20s)), IsEmpty());
  EXPECT_EQ(MeasurePeak(listener_->TakeRecording(), kTestToneHertz), 0);
}

TEST_P(RadioFormatTest, NoSampleReachesTheTargetsOfAnotherTime) {
  StartRadio({.microphone = GetParam()});
  SetTargets(*speaker_, true, {});
  RunFor(3s);
  for (const Duration duration : {157ms, 333ms, 1210ms}) {
    const double press_seconds = GetElapsedSeconds() + 2;
    speaker_->signal = [=](double seconds) {
      const bool is_down =
          seconds >= press_seconds && seconds < press_seconds + ToSeconds(duration);
      return SampleTone(is_down ? kOtherHertz : kTestToneHertz, seconds);
    };
    listener_->TakeChannelRecording(kRadioId);
    RecordListener(2s);
    SetTargets(*speaker_, false, {kRadioId});
    RunFor(duration);
    SetTargets(*speaker_, true, {});
    RunFor(2s);

    const Recording mix = listener_->TakeRecording();
    const Recording radio = listener_->TakeChannelRecording(kRadioId);
    EXPECT_LT(MeasurePeak(mix, kOtherHertz), MeasurePeak(mix, kTestToneHertz) / 20);
    EXPECT_LT(MeasurePeak(radio, kTestToneHertz), MeasurePeak(radio, kOtherHertz) / 10);
  }
}

INSTANTIATE_TEST_SUITE_P(Formats, RadioFormatTest,
                         testing::Values(DeviceFormat{.block_size = 64},
                                         DeviceFormat{.sample_rate = 44100, .block_size = 4096},
                                         DeviceFormat{.sample_rate = 96000, .block_size = 96000}));

TEST_F(RadioTest, PushToTalkKeyLosesNoSpeechAndNeverNamesTheSpeakerToProximity) {
  ConnectPair();
  for (Duration duration = 200ms; duration < 221ms; duration += 3ms) {
    listener_->TakeChannelRecording(kRadioId);
    SetTargets(*speaker_, false, {kRadioId});
    speaker_->SetTransmitMode(LOCALEMIX_TRANSMIT_ON);
    RunFor(duration);
    speaker_->SetTransmitMode(LOCALEMIX_TRANSMIT_OFF);
    SetTargets(*speaker_, true, {});
    RunFor(500ms);
    const std::vector<double> amplitudes =
        MeasureAmplitudes(listener_->TakeChannelRecording(kRadioId), kTestToneHertz);
    const double threshold = std::ranges::max(amplitudes) / 4;
    const auto count =
        std::ranges::count_if(amplitudes, [&](double value) { return value > threshold; });
    EXPECT_NEAR(ToMilliseconds(count * kSlotDuration), ToMilliseconds(duration), 10);
  }
  EXPECT_THAT(listener_->events, testing::Each(Field(&localemix_event::player_id, 0)));
}

TEST_F(RadioTest, ChannelsArePulledApartAndTheirVoicesAreSummed) {
  StartRadio();
  listener_->TakeChannelRecording(kOtherRadioId);
  VirtualGame& other = AddOtherSpeaker(kOtherRadioId);
  const double level = MeasurePeak(RecordRadio(1s), kTestToneHertz);
  EXPECT_LT(MeasurePeak(RecordRadio(1s), kOtherHertz), level / 20);
  EXPECT_NEAR(MeasurePeak(listener_->TakeChannelRecording(kOtherRadioId), kOtherHertz), level,
              level / 4);

  SetTargets(other, false, {kRadioId});
  RunFor(1s);
  const Recording sum = RecordRadio(1s);
  EXPECT_NEAR(MeasurePeak(sum, kTestToneHertz), level, level / 5);
  EXPECT_NEAR(MeasurePeak(sum, kOtherHertz), level, level / 5);
}

TEST_F(RadioTest, VolumeApplies) {
  StartRadio();
  const double level = MeasurePeak(RecordRadio(1s), kTestToneHertz);
  ASSERT_EQ(localemix_set_speaker_volume(listener_->GetClient(), kSpeakerId, 0.25), LOCALEMIX_OK);
  RunFor(100ms);
  EXPECT_NEAR(MeasurePeak(RecordRadio(1s), kTestToneHertz), level / 4, level / 50);
}

TEST_F(RadioTest, SpeechContinuesOnlyOnTheRadioWhileATeleportAwaitsItsUpdate) {
  StartRadio();
  SetTargets(*speaker_, true, {kRadioId});
  RunFor(1s);
  const localemix_pose pose{};
  ASSERT_EQ(localemix_set_tagged_pose(speaker_->GetClient(), &pose, 1), LOCALEMIX_OK);
  EXPECT_THAT(FindGlitches(RecordRadio(1s)), IsEmpty());
  EXPECT_EQ(MeasurePeak(RecordListener(1s), kTestToneHertz), 0);
}

TEST_F(RadioTest, EventsNameTheMembershipsAndTheSpeaker) {
  StartRadio();
  speaker_->SetTransmitMode(LOCALEMIX_TRANSMIT_OFF);
  PlayerState state = ReadPlayerState(tokens_.back().signed_state).value();
  state.channels = {{ChannelId{kRadioId}, false, true}};
  RunFor(1s);
  SendUpdateToCluster(SignNextRole(state));
  RunFor(1s);
  std::vector<std::string> lines;
  for (const localemix_channel_event& event : listener_->channel_events)
    lines.emplace_back(localemix_format_channel_event(&event));
  EXPECT_THAT(
      lines,
      ElementsAre("channel_joined channel_id=7 may_speak=true is_stage=false",
                  "channel_joined channel_id=8 may_speak=true is_stage=false",
                  testing::MatchesRegex(
                      "channel_speaker_started channel_id=7 player_id=101 delay_ms=[3-6]."),
                  "channel_speaker_stopped channel_id=7 player_id=101", "channel_left channel_id=8",
                  "channel_joined channel_id=7 may_speak=false is_stage=true"));
}

TEST_F(RadioTest, BadArgumentsAreNamed) {
  localemix_client* client = AddGame({}).GetClient();
  const std::array<uint64_t, 9> ids{3, 3};
  const auto expect_error = [](bool has_failed, const std::string& message) {
    EXPECT_TRUE(has_failed);
    EXPECT_THAT(localemix_get_last_error(), testing::StartsWith(message));
  };
  expect_error(localemix_set_voice_targets(client, true, nullptr, 1) != 0, "channel_ids is NULL");
  expect_error(localemix_set_voice_targets(client, true, ids.data(), 9) != 0, "channel_count 9");
  expect_error(localemix_set_voice_targets(client, true, ids.data(), 2) != 0,
               "channel_ids has channel_id 3 twice");
  localemix_channel_event event{};
  expect_error(!localemix_poll_channel_event(client, &event), "event.size 0: expected 40");
  std::vector<float> samples(kSampleRate + 1);
  EXPECT_EQ(localemix_pull_channel(client, 0, samples.data(), 1), LOCALEMIX_INVALID_ARGUMENT);
  EXPECT_EQ(localemix_pull_channel(client, 1, samples.data(), samples.size()),
            LOCALEMIX_INVALID_ARGUMENT);
}

}  // namespace
}  // namespace localemix
