// Audio is authorized by the state at its capture time, however late its block is pushed.

#include "tests/sound/sound_fixture.h"

namespace localemix {
namespace {

constexpr double kPrivateHertz = 2620;

// The parameter is the microphone's block size.
class CaptureTimeTest : public SoundTest, public testing::WithParamInterface<size_t> {
 protected:
  CaptureTimeTest() {
    ConnectPair({.microphone = {.block_size = GetParam()}});
    StartTransmitting();
    threshold_ = std::ranges::max(MeasureAmplitudes(RecordListener(1s), kTestToneHertz)) / 10;
  }

  // The microphone's tone changes `delay` from now.
  void ScheduleToneChange(double first_hertz, Duration delay, double second_hertz) {
    const double change_seconds = GetElapsedSeconds() + ToSeconds(delay);
    speaker_->signal = [=](double seconds) {
      return SampleTone(seconds < change_seconds ? first_hertz : second_hertz, seconds);
    };
  }

  double MeasureToneMilliseconds(const Recording& recording, double hertz) const {
    const auto is_audible = [&](double amplitude) { return amplitude > threshold_; };
    return 2.5 * static_cast<double>(
                     std::ranges::count_if(MeasureAmplitudes(recording, hertz), is_audible));
  }

 private:
  double threshold_ = 0;
};

TEST_P(CaptureTimeTest, BacklogFromBeforeKeyPressIsNotSent) {
  speaker_->SetTransmitMode(LOCALEMIX_TRANSMIT_OFF);
  RunFor(2s);
  ScheduleToneChange(kPrivateHertz, 1500ms, kTestToneHertz);
  RecordListener(500ms);
  speaker_->microphone.StallUntil(network_.GetElapsedTime() + 1500ms);
  RunFor(1s);
  speaker_->SetTransmitMode(LOCALEMIX_TRANSMIT_ON);
  RunFor(4s);
  const Recording heard = listener_->TakeRecording();
  EXPECT_EQ(MeasureToneMilliseconds(heard, kPrivateHertz), 0);
  EXPECT_GT(MeasureToneMilliseconds(heard, kTestToneHertz), 2000);
}

TEST_P(CaptureTimeTest, AudioFromAfterKeyReleaseIsNotSentAfterOverrun) {
  const Duration block_duration = FromSamples(static_cast<double>(GetParam()));
  speaker_->microphone.Start(
      FromSamples(static_cast<double>(speaker_->microphone.GetFirstIndex())) + 100ms);
  ScheduleToneChange(kTestToneHertz, 300ms + block_duration, kPrivateHertz);
  RunFor(300ms + block_duration);
  speaker_->SetTransmitMode(LOCALEMIX_TRANSMIT_OFF);
  EXPECT_EQ(MeasureToneMilliseconds(RecordListener(3s), kPrivateHertz), 0);
}

TEST_P(CaptureTimeTest, BacklogIsNotPlayedAsCurrentSpeech) {
  speaker_->microphone.StallUntil(network_.GetElapsedTime() + 2s);
  ScheduleToneChange(kPrivateHertz, 500ms, kTestToneHertz);
  RunFor(1900ms);
  EXPECT_EQ(MeasureToneMilliseconds(RecordListener(3s), kPrivateHertz), 0);
}

INSTANTIATE_TEST_SUITE_P(BlockSizes, CaptureTimeTest, testing::Values(480, 4800, 24000));

}  // namespace
}  // namespace localemix
