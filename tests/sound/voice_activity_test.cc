#include "tests/sound/sound_fixture.h"
#include "tests/sound/sound_sources.h"
#include "tests/support/known_issue.h"

namespace localemix {
namespace {

constexpr Duration kDuration = 20s;

Signal MakeQuietRoom() { return MakeLowPassNoise(2000, 1, kDuration, -70); }
Signal MakeFanNoise() { return MakeLowPassNoise(100, 2, kDuration, -50); }

// Returns the percentage of the frames that voice activity sends. With `voice`, which is added
// after 2 s, only frames that are at most 10 dB below its mean level count.
double MeasureSentPercent(const Signal& noise, const Signal& voice = {}) {
  const Signal clean = AddSignal(Signal(noise.size()), voice, 2s);
  const Signal noisy = AddSignal(noise, clean);
  const double min_level = voice.empty() ? 0 : MeasureRms(voice) / std::sqrt(10);
  MicrophoneQueue queue;
  Capture capture(kSampleRate, queue);
  Transmitter transmitter(TransmitMode::kVoiceActivity);
  double frame_count = 0;
  double sent_count = 0;
  TimePoint now{};
  for (size_t start = 0; start < noisy.size(); start += kFrameSamples) {
    capture.PushSamples(now += kFrameDuration, std::span(noisy).subspan(start, kFrameSamples));
    const bool is_sent = transmitter.EncodeFrame(now, *queue.PeekFront()).has_value();
    queue.PopFront();
    if (MeasureRms(std::span(clean).subspan(start, kFrameSamples)) < min_level) continue;
    ++frame_count;
    sent_count += is_sent ? 1 : 0;
  }
  return 100 * sent_count / frame_count;
}

TEST(VoiceActivityTest, RejectsFans) {
  for (const auto& [cutoff_hertz, order] : {std::pair{30, 1}, {100, 2}, {100, 4}, {400, 1}}) {
    for (const double level_db : {-50, -35}) {
      EXPECT_LE(MeasureSentPercent(MakeLowPassNoise(cutoff_hertz, order, kDuration, level_db)), 5)
          << cutoff_hertz << " Hz, order " << order << ", " << level_db << " dBFS";
    }
  }
}

TEST(VoiceActivityTest, RejectsHum) {
  EXPECT_LE(MeasureSentPercent(AddSignal(MakeQuietRoom(), MakeSungNote(120, kDuration, -50))), 5);
}

Signal MakeMainsHum(double hertz, Duration duration, double level_db) {
  Signal hum(static_cast<size_t>(ToSamples(duration)));
  for (size_t index = 0; index < hum.size(); ++index) {
    for (int order = 1; order <= 5; ++order) {
      hum[index] += SampleTone(order * hertz, static_cast<double>(index) / kSampleRate) /
                    static_cast<float>(order);
    }
  }
  const auto gain = static_cast<float>(std::pow(10, level_db / 20) / MeasureRms(hum));
  for (float& sample : hum) sample *= gain;
  return hum;
}

// Until 15 s have passed, it could be a sung note.
TEST(VoiceActivityTest, RejectsLoudHumWithin20Seconds) {
  for (const double hertz : {50, 60, 120}) {
    for (const double noise_db : {-90, -52, -46}) {
      const Signal room =
          AddSignal(MakeLowPassNoise(2000, 1, 50s, noise_db), MakeMainsHum(hertz, 49s, -35), 1s);
      EXPECT_LE(MeasureSentPercent(room), 40) << hertz << " Hz, noise at " << noise_db;
    }
  }
}

TEST(VoiceActivityTest, DropoutsDoNotMakeHumANoteAgain) {
  Signal room = AddSignal(MakeLowPassNoise(2000, 1, 100s, -70), MakeMainsHum(60, 100s, -35));
  for (Duration start = 5s; start < 99s; start += 10'003ms) {
    std::fill_n(room.begin() + std::lround(ToSamples(start)), 2 * kFrameSamples, 0.0F);
  }
  EXPECT_LE(MeasureSentPercent(room), 20);
}

TEST(VoiceActivityKnownIssueTest, RejectsWhiteNoiseWithDropouts) {
  Signal noise = MakeLowPassNoise(0, /*order=*/0, kDuration, -35);
  EXPECT_LE(MeasureSentPercent(noise), 5);
  for (Duration start = 1s; start < kDuration; start += 1003ms)
    std::fill_n(noise.begin() + std::lround(ToSamples(start)), 2 * kFrameSamples, 0.0F);
  const double sent_percent = MeasureSentPercent(noise);
  // The end of each dropout may pass as a consonant.
  ExpectKnownFailure([&] { EXPECT_LE(sent_percent, 20); });
}

TEST(VoiceActivityTest, PassesLowNoteWithoutHarmonics) {
  Signal note(6 * kSampleRate);
  for (size_t index = 0; index < note.size(); ++index)
    note[index] = SampleTone(110, static_cast<double>(index) / kSampleRate);
  const auto gain = static_cast<float>(std::pow(10, -25.0 / 20) / MeasureRms(note));
  for (float& sample : note) sample *= gain;
  // The note is a quarter of the time.
  EXPECT_GE(MeasureSentPercent(AddSignal(MakeLowPassNoise(2000, 1, 24s, -46), note, 18s)), 24);
}

TEST(VoiceActivityTest, SpeechDoesNotMakeHumANoteAgain) {
  Signal room = MakeMainsHum(60, 100s, -35);
  const Signal words = LoadWords("en", 1s, -20);
  for (Duration start = 5s; start < 100s; start += 10s) room = AddSignal(room, words, start);
  EXPECT_THAT(MeasureSentPercent(room), testing::AllOf(testing::Gt(8), testing::Lt(35)));
}

TEST(VoiceActivityTest, RejectsTyping) {
  for (const Duration decay : {2ms, 5ms, 10ms, 20ms}) {
    EXPECT_LE(MeasureSentPercent(AddSignal(MakeQuietRoom(), MakeTyping(decay, 19s), 1s)), 5)
        << decay.count();
  }
}

TEST(VoiceActivityTest, RejectsTypingInReverberantRoom) {
  const Signal typing = AddReverberation(MakeTyping(5ms, 19s), 400ms, -15);
  EXPECT_LE(MeasureSentPercent(AddSignal(MakeQuietRoom(), typing, 1s)), 5);
}

TEST(VoiceActivityTest, RejectsDcOffset) {
  const Signal room = MakeQuietRoom();
  EXPECT_EQ(MeasureSentPercent(AddSignal(room, Signal(room.size(), 0.05F))), 0);
}

TEST(VoiceActivityTest, PassesHeldNotes) {
  const Signal noise = MakeFanNoise();
  for (const double hertz : {82, 220, 880}) {
    for (const double level_db : {-30, -42})
      EXPECT_EQ(MeasureSentPercent(noise, MakeSungNote(hertz, 7s, level_db)), 100) << hertz;
  }
}

TEST(VoiceActivityTest, PassesHeldNoteBelowLevelOfLastingRumble) {
  const Signal note = AddSignal(Signal(27 * kSampleRate), MakeSungNote(440, 7s, -42), 20s);
  EXPECT_GE(MeasureSentPercent(MakeLowPassNoise(30, 4, 30s, -35), note), 99);
}

// The mean over the speakers.
double MeasureSentSpeechPercent(const Signal& noise, double level_db) {
  double sum = 0;
  for (const char* language : kSpeechLanguages)
    sum += MeasureSentPercent(noise, LoadWords(language, 18s, level_db));
  return sum / kSpeechLanguages.size();
}

TEST(VoiceActivityTest, PassesSoftSpeechBesideFan) {
  EXPECT_GE(MeasureSentSpeechPercent(MakeFanNoise(), -45), 95);
}

TEST(VoiceActivityTest, PassesSpeechDuringTyping) {
  EXPECT_GE(MeasureSentSpeechPercent(AddSignal(MakeQuietRoom(), MakeTyping(5ms, kDuration)), -26),
            90);
}

TEST(VoiceActivityTest, PassesSoftSpeechDuringTyping) {
  const Signal noise = AddSignal(MakeQuietRoom(), MakeTyping(5ms, kDuration));
  EXPECT_GE(MeasureSentSpeechPercent(noise, -45), 90);
}

TEST_F(SoundTest, HeldNoteIsHeardWholeWithVoiceActivity) {
  ConnectPair();
  speaker_->signal = [start = GetElapsedSeconds() + 4](double seconds) {
    constexpr float kGain = 0.0894F;  // To -30 dBFS.
    return seconds < start ? 0 : kGain * SampleTone(kTestToneHertz, seconds);
  };
  RunFor(1s);
  speaker_->SetTransmitMode(LOCALEMIX_TRANSMIT_VOICE_ACTIVITY);
  RunFor(3s + kDelayBudget);
  EXPECT_THAT(FindGlitches(RecordListener(7s)), testing::IsEmpty());
}

TEST_F(SoundTest, DcOffsetCausesNoThumpAndNoLevel) {
  ConnectPair({.microphone = {.sample_rate = 44100}});
  speaker_->signal = [](double seconds) {
    constexpr float kGain = 0.00283F;  // To -60 dBFS.
    return 0.05F + kGain * SampleTone(kTestToneHertz, seconds);
  };
  RunFor(1s);
  StartTransmitting();
  EXPECT_NEAR(speaker_->GetStatus().microphone_level_db, -60, 1);
  EXPECT_EQ(listener_->events.back().type, LOCALEMIX_EVENT_SPEAKER_LEVEL);
  EXPECT_NEAR(listener_->events.back().level_db, -60, 2);
  speaker_->SetTransmitMode(LOCALEMIX_TRANSMIT_OFF);
  RunFor(1s);
  EXPECT_THAT(listener_->TakeRecording().samples, testing::Each(testing::FloatNear(0, 0.002F)));
}

}  // namespace
}  // namespace localemix
