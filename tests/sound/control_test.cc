// What is heard when a player presses a key, changes a volume, or is suspended.

#include "tests/sound/sound_fixture.h"

namespace localemix {
namespace {

using testing::IsEmpty;

class PushToTalkTest : public SoundTest, public testing::WithParamInterface<DeviceFormat> {};

TEST_P(PushToTalkTest, SendsExactlyTheAudioCapturedWhileKeyIsDown) {
  constexpr double kPrivateHertz = 2620;
  ConnectPair({.microphone = GetParam()});
  StartTransmitting();
  speaker_->SetTransmitMode(LOCALEMIX_TRANSMIT_OFF);
  for (const Duration duration : {57ms, 333ms, 1210ms}) {
    const double press_seconds = GetElapsedSeconds() + 2;
    speaker_->signal = [=](double seconds) {
      const bool is_down =
          seconds >= press_seconds && seconds < press_seconds + ToSeconds(duration);
      return SampleTone(is_down ? kTestToneHertz : kPrivateHertz, seconds);
    };
    RecordListener(2s);
    speaker_->SetTransmitMode(LOCALEMIX_TRANSMIT_ON);
    RunFor(duration);
    speaker_->SetTransmitMode(LOCALEMIX_TRANSMIT_OFF);
    RunFor(2s);

    const Recording heard = listener_->TakeRecording();
    const std::vector<double> amplitudes = MeasureAmplitudes(heard, kTestToneHertz);
    const double peak = std::ranges::max(amplitudes);
    const auto window_count =
        std::ranges::count_if(amplitudes, [&](double amplitude) { return amplitude > peak / 3; });
    EXPECT_NEAR(2.5 * static_cast<double>(window_count), ToMilliseconds(duration),
                5 + 0.006 * ToMilliseconds(duration));
    EXPECT_LT(std::ranges::max(MeasureAmplitudes(heard, kPrivateHertz)), peak / 20);
  }
}

INSTANTIATE_TEST_SUITE_P(Formats, PushToTalkTest,
                         testing::Values(DeviceFormat{.block_size = 64},
                                         DeviceFormat{.block_size = 4096},
                                         DeviceFormat{.sample_rate = 8000, .block_size = 4096},
                                         DeviceFormat{.sample_rate = 96000, .block_size = 96000}));

class SuspensionTest : public SoundTest, public testing::WithParamInterface<int> {
 protected:
  SuspensionTest() {
    ConnectPair({.output = {.sample_rate = GetParam()}});
    StartTransmitting();
    listener_->output.Stop();
  }

  void EndSpeechDuring(Duration duration) {
    RunFor(duration / 2);
    speaker_->SetTransmitMode(LOCALEMIX_TRANSMIT_OFF);
    RunFor(duration / 2);
  }

  void ExpectSilenceThenNewSpeech() {
    listener_->output.Start(network_.GetElapsedTime());
    EXPECT_EQ(MeasureRms(RecordListener(5s).samples), 0);
    for (const localemix_event& event : listener_->events)
      EXPECT_NE(event.type, LOCALEMIX_EVENT_OVER_BUDGET) << localemix_format_event(&event);
    StartTransmitting();
    EXPECT_THAT(FindGlitches(RecordListener(1s)), IsEmpty());
  }
};

TEST_P(SuspensionTest, PlaysNothingOldAfterPullingStops) {
  EndSpeechDuring(6s);
  ExpectSilenceThenNewSpeech();
}

TEST_P(SuspensionTest, PlaysNothingOldAfterProcessStops) {
  network_.PauseNode(listener_->GetAddress());
  EndSpeechDuring(30s);
  network_.ResumeNode(listener_->GetAddress());
  ExpectSilenceThenNewSpeech();
}

INSTANTIATE_TEST_SUITE_P(SampleRates, SuspensionTest, testing::Values(8000, 48000));

class VolumeTest : public SoundTest {
 protected:
  void ExpectRamps() {
    StartTransmitting();
    const double full_level = MeasureRms(RecordListener(1s).samples);
    // The odd interval moves the changes through the tone's phases.
    for (int round = 0; round < 5; ++round) {
      for (const float volume : {0.2F, 1.0F, 0.0F, 1.0F}) {
        localemix_client* client = listener_->GetClient();
        ASSERT_EQ(localemix_set_speaker_muted(client, kSpeakerId, volume == 0), LOCALEMIX_OK);
        if (volume > 0) localemix_set_speaker_volume(client, kSpeakerId, volume);
        RunFor(263ms);
      }
    }
    const Recording heard = listener_->TakeRecording();
    EXPECT_THAT(FindGlitches(heard, ToneLevel::kVariable), IsEmpty());
    EXPECT_NEAR(MeasureRms(heard.samples) / full_level, std::sqrt(2.04 / 4), 0.05);
  }
};

// The parameter says whether another voice continues the mix.
class SpeakerBlockTest : public SoundTest, public testing::WithParamInterface<bool> {};

TEST_P(SpeakerBlockTest, IsCrossFaded) {
  ConnectPair();
  if (GetParam()) AddGame({3, 0, 0}).SetTransmitMode(LOCALEMIX_TRANSMIT_ON);
  StartTransmitting();
  const double full_level = MeasureRms(RecordListener(1s).samples);
  for (int count = 0; count < 20; ++count) {
    localemix_set_player_blocked(speaker_->GetClient(), kSpeakerId + 1, count % 2 == 0);
    RunFor(263ms);
  }
  const Recording heard = listener_->TakeRecording();
  EXPECT_THAT(FindGlitches(heard, ToneLevel::kVariable), IsEmpty());
  EXPECT_NEAR(MeasureRms(heard.samples) / full_level, std::sqrt(0.5), 0.05);
}

INSTANTIATE_TEST_SUITE_P(OtherVoice, SpeakerBlockTest, testing::Bool());

TEST_F(VolumeTest, RampsOnlyVoice) {
  ConnectPair();
  ExpectRamps();
}

TEST_F(VolumeTest, RampsWhileAnotherVoiceContinuesTheMix) {
  ConnectPair();
  AddGame({3, 0, 0}).SetTransmitMode(LOCALEMIX_TRANSMIT_ON);
  ExpectRamps();
}

}  // namespace
}  // namespace localemix
