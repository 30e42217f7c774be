// What is heard when a game changes a voice's range, a filter or an ear offset.

#include "tests/sound/sound_fixture.h"

namespace localemix {
namespace {

using testing::IsEmpty;

bool HasSpeakerEvent(const VirtualGame& game) {
  return std::ranges::any_of(game.events, [](const localemix_event& event) {
    return event.has_player_id || event.player_id != 0;
  });
}

class VoiceRangeTest : public SoundTest {
 protected:
  void SetRange(float range) {
    ASSERT_EQ(localemix_set_voice_range(speaker_->GetClient(), range), LOCALEMIX_OK);
  }
};

class WhisperKeyTest : public VoiceRangeTest, public testing::WithParamInterface<DeviceFormat> {};

TEST_P(WhisperKeyTest, FarListenerHearsNoSampleThatWasCapturedDuringAWhisper) {
  constexpr double kPrivateHertz = 2620;
  ConnectPair({.microphone = GetParam()});
  StartTransmitting();
  for (const Duration duration : {57ms, 333ms, 1210ms}) {
    const double press_seconds = GetElapsedSeconds() + 2;
    speaker_->signal = [=](double seconds) {
      const bool is_down =
          seconds >= press_seconds && seconds < press_seconds + ToSeconds(duration);
      return SampleTone(is_down ? kPrivateHertz : kTestToneHertz, seconds);
    };
    RecordListener(2s);
    SetRange(1);
    RunFor(duration);
    SetRange(INFINITY);
    RunFor(2s);

    const Recording heard = listener_->TakeRecording();
    const std::vector<double> amplitudes = MeasureAmplitudes(heard, kTestToneHertz);
    const double peak = std::ranges::max(amplitudes);
    EXPECT_GT(amplitudes.back(), peak / 2);
    EXPECT_LT(std::ranges::max(MeasureAmplitudes(heard, kPrivateHertz)), peak / 20);
  }
}

TEST_P(WhisperKeyTest, KeyThatAlsoTransmitsNeverNamesTheSpeakerToAFarListener) {
  ConnectPair({.microphone = GetParam()});
  VirtualGame& near_listener = AddGame({0, 2.5, 0});
  WaitUntilSettled();
  for (Duration duration = 100ms; duration < 121ms; duration += 1ms) {
    speaker_->SetTransmitMode(LOCALEMIX_TRANSMIT_ON);
    SetRange(1);
    RunFor(duration);
    SetRange(INFINITY);
    speaker_->SetTransmitMode(LOCALEMIX_TRANSMIT_OFF);
    RunFor(300ms);
  }
  RunFor(2s);
  EXPECT_TRUE(HasSpeakerEvent(near_listener));
  EXPECT_FALSE(HasSpeakerEvent(*listener_));
}

INSTANTIATE_TEST_SUITE_P(Formats, WhisperKeyTest,
                         testing::Values(DeviceFormat{.block_size = 64},
                                         DeviceFormat{.block_size = 4096},
                                         DeviceFormat{.sample_rate = 96000, .block_size = 96000}));

TEST_F(VoiceRangeTest, RangeThatChangesInEachGameFrameCausesNoGlitch) {
  ConnectPair();
  SetRange(30);
  StartTransmitting();
  listener_->TakeRecording();
  for (int index = 0; index < 200; ++index) {
    SetRange(20 + 10 * std::cos(static_cast<float>(index) / 30));
    RunFor(16ms);
  }
  EXPECT_THAT(FindGlitches(listener_->TakeRecording()), IsEmpty());
}

TEST_F(VoiceRangeTest, ChangesOfAFilterCauseNoGlitch) {
  ConnectPair();
  StartTransmitting();
  listener_->TakeRecording();
  for (const float frequency : {1000, 4000, 800, 0, 20000, 900, 0}) {
    ASSERT_EQ(localemix_set_speaker_filter(listener_->GetClient(), kSpeakerId, frequency),
              LOCALEMIX_OK);
    RunFor(207ms);
  }
  EXPECT_THAT(FindGlitches(listener_->TakeRecording(), ToneLevel::kVariable), IsEmpty());
}

TEST_F(VoiceRangeTest, FilterOutlastsAVolumeAMuteAndAFailover) {
  ConnectPair();
  StartTransmitting();
  const auto measure_amplitude = [&] {
    RunFor(3s);
    return MeasureAmplitudes(RecordListener(100ms), kTestToneHertz).back();
  };
  const double unfiltered = measure_amplitude();
  localemix_client* const client = listener_->GetClient();
  ASSERT_EQ(localemix_set_speaker_filter(client, kSpeakerId, kTestToneHertz), LOCALEMIX_OK);
  localemix_set_speaker_volume(client, kSpeakerId, 0.5F);
  localemix_set_speaker_muted(client, kSpeakerId, true);
  localemix_set_speaker_muted(client, kSpeakerId, false);
  EXPECT_NEAR(measure_amplitude() / unfiltered, 0.354, 0.03);
  KillSite(0);
  EXPECT_NEAR(measure_amplitude() / unfiltered, 0.354, 0.03);
  EXPECT_EQ(listener_->GetStatus().failover_count, 1U);
}

}  // namespace
}  // namespace localemix
