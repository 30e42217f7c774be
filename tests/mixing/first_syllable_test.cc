// Recorded speech passes through the client's voice activity detection, Opus and the engine.

#include <gtest/gtest.h>

#include <sndfile.hh>

#include "sdk/transmitter.h"
#include "tests/mixing/engine_harness.h"
#include "tests/sdk/test_signals.h"

namespace localemix {
namespace {

constexpr size_t kSyllableSamples = 10 * kFrameSamples;
constexpr float kOnsetAmplitude = 0.03F;
constexpr size_t kPauseFrameCount = 150;
constexpr size_t kAlignmentCount = 4;  // Of each recording to the frames.

// Reads one of the spoken channel names of alsa-utils, which are mono at 48 kHz.
std::vector<float> ReadRecording(const std::string& name) {
  SndfileHandle file("/usr/share/sounds/alsa/" + name + ".wav");
  std::vector<float> samples(file.frames());
  file.read(samples.data(), file.frames());
  return samples;
}

// A speaker in a noisy room, and a listener at the same position.
class NoisyConversation {
 public:
  NoisyConversation() {
    speaker_.corrupt_frame = [this](VoiceFrame& frame) { frame.payload = voice_->payload; };
  }

  // Sends `speech` in `mode`, then a pause. Returns the energy that the listener hears.
  double MeasureHeardEnergy(std::vector<float> speech, TransmitMode mode) {
    const size_t frame_count = speech.size() / kFrameSamples + 1;
    speech.resize((frame_count + kPauseFrameCount) * kFrameSamples);
    for (size_t index = 0; index < frame_count + kPauseFrameCount; ++index) {
      transmitter_.SetMode(harness_.GetTime(),
                           index < frame_count ? mode : TransmitMode::kVoiceActivity);
      SubmitFrame(std::span(speech).subspan(index * kFrameSamples, kFrameSamples));
    }
    const std::vector<float> heard = std::exchange(listener_.recording.samples, {});
    return std::inner_product(heard.begin(), heard.end(), heard.begin(), 0.0);
  }

  bool IsTransmitting() const { return voice_.has_value(); }

 private:
  void SubmitFrame(std::span<const float> samples) {
    MicrophoneFrame frame{{harness_.GetTime()}};
    for (size_t index = 0; index < samples.size(); ++index) {
      frame.samples[index] = samples[index] + noise_.DrawSample();
    }
    voice_ = transmitter_.EncodeFrame(harness_.GetTime() + kFrameDuration, frame);
    speaker_.is_talking = IsTransmitting();
    harness_.RunFor(kFrameDuration);
  }

  EngineHarness harness_{{.codec = Codec::kOpus}};
  Player& listener_ = harness_.AddListener();
  Player& speaker_ = harness_.AddSpeaker({});
  Transmitter transmitter_{TransmitMode::kVoiceActivity};
  RoomNoise noise_;
  std::optional<EncodedVoice> voice_;
};

// Returns the energy heard of the start of `speech` with voice activity, relative to push-to-talk.
double MeasureEnergyRatio(std::vector<float> speech) {
  NoisyConversation conversation;
  conversation.MeasureHeardEnergy(speech, TransmitMode::kOn);  // Trains the jitter buffer.
  speech.resize(FindOnset(speech, kOnsetAmplitude) + kSyllableSamples);
  const double expected = conversation.MeasureHeardEnergy(speech, TransmitMode::kOn);
  EXPECT_FALSE(conversation.IsTransmitting());
  return conversation.MeasureHeardEnergy(speech, TransmitMode::kVoiceActivity) / expected;
}

TEST(FirstSyllableTest, VoiceActivityDeliversAsMuchEnergyAsPushToTalk) {
  std::vector<double> ratios;
  for (const char* name : {"Front_Center", "Front_Left", "Front_Right", "Rear_Center", "Rear_Left",
                           "Rear_Right", "Side_Left", "Side_Right"}) {
    std::vector<float> speech = ReadRecording(name);
    ASSERT_FALSE(speech.empty()) << "the recording " << name << " of alsa-utils is not installed";
    for (size_t index = 0; index < kAlignmentCount; ++index) {
      speech.insert(speech.begin(), kFrameSamples / kAlignmentCount, 0);
      // Opus quantizes band energies, so a single ratio scatters even between equal modes.
      EXPECT_NEAR(ratios.emplace_back(MeasureEnergyRatio(speech)), 1, 0.2) << name;
    }
  }
  EXPECT_NEAR(std::reduce(ratios.begin(), ratios.end()) / ratios.size(), 1, 0.02);
}

}  // namespace
}  // namespace localemix
