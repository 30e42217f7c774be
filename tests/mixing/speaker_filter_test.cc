#include <gmock/gmock.h>

#include "tests/mixing/engine_harness.h"

namespace localemix {
namespace {

// The level of `tone` in the right channel of the last 200 ms.
double MeasureDecibels(const Player& listener, const Tone& tone) {
  const std::span samples = std::span(listener.recording.samples).last(20 * kFrameSamples);
  return 20 * std::log10(std::abs(tone.MeasureChannel(samples, 1)));
}

class SpeakerFilterTest : public testing::Test {
 protected:
  Player& AddSpeaker(double hertz) {
    Player& speaker = harness.AddSpeaker({2, 0, 0});
    speaker.tone = {hertz, 0.1};
    return speaker;
  }
  double MeasureAttenuation(const Player& speaker) const {
    return MeasureDecibels(reference, speaker.tone) - MeasureDecibels(listener, speaker.tone);
  }

  EngineHarness harness{{.codec = Codec::kOpus, .bitrate = 96000}};
  Player& listener = harness.AddListener();
  Player& reference = harness.AddListener();
};

TEST_F(SpeakerFilterTest, AttenuatesOnlyTheChosenSpeakersForOneListener) {
  const Player& low = AddSpeaker(200);
  const Player& at_cutoff = AddSpeaker(700);
  const Player& high = AddSpeaker(3000);
  const Player& unfiltered = AddSpeaker(4500);
  harness.SetSettings(
      listener, {.volumes = {{low.id, 0.5, 2000}, {at_cutoff.id, 1, 700}, {high.id, 1, 500}}});
  harness.RunFor(500ms);
  EXPECT_NEAR(MeasureAttenuation(low), 6, 1);
  EXPECT_NEAR(MeasureAttenuation(at_cutoff), 3, 1);
  EXPECT_NEAR(MeasureAttenuation(high), 23.6, 1.5);
  EXPECT_NEAR(MeasureAttenuation(unfiltered), 0, 1);

  harness.SetSettings(listener, {});
  harness.RunFor(400ms);
  EXPECT_NEAR(MeasureAttenuation(high), 0, 1);
}

TEST_F(SpeakerFilterTest, AppliesToAFarVoiceOfACrowd) {
  for (int index = 0; index < 80; ++index)
    harness.AddSpeaker({0, 10 + 0.1F * static_cast<float>(index), 0}).tone = {300.0 + 5 * index,
                                                                              0.002};
  Player& speaker = harness.AddSpeaker({30, 0, 0});
  speaker.tone = {2000, 0.8};
  harness.SetSettings(listener, {.volumes = {{speaker.id, 1, 1000}}});
  harness.RunFor(400ms);
  ASSERT_TRUE(listener.recording.mixes.back().IsCrowded());
  EXPECT_NEAR(MeasureAttenuation(speaker), 8.4, 1);
}

}  // namespace
}  // namespace localemix
