#include "tests/sound/recording.h"

#include <gmock/gmock.h>

#include "tests/sdk/test_signals.h"

namespace localemix {
namespace {

struct RecordingTest : testing::Test {
  void ExpectOneGlitch(ToneLevel level) const {
    EXPECT_THAT(FindGlitches(tone, level), testing::ElementsAre(testing::DoubleNear(0.5, 0.01)));
  }

  Recording tone{MakeTone(kTestToneHertz, 48000, 0, 48000), 48000};
  std::vector<float>::iterator middle = tone.samples.begin() + 24000;
};

TEST_F(RecordingTest, ResampledToneHasNoGlitch) {
  EXPECT_THAT(FindGlitches({MakeTone(1.009 * kTestToneHertz, 8000, 0, 8000), 8000}),
              testing::IsEmpty());
}

TEST_F(RecordingTest, SilenceHasGlitches) {
  const Recording silence{std::vector<float>(8000), 8000};
  EXPECT_THAT(FindGlitches(silence), testing::SizeIs(10));
  EXPECT_EQ(MeasureSilencePercent(silence), 100);
}

TEST_F(RecordingTest, FindsSkippedSamples) {
  tone.samples.erase(middle, middle + 8);
  ExpectOneGlitch(ToneLevel::kConstant);
}

TEST_F(RecordingTest, FindsDropout) {
  std::fill_n(middle, 2400, 0);
  ExpectOneGlitch(ToneLevel::kConstant);
  EXPECT_NEAR(MeasureSilencePercent(tone), 5, 0.5);
}

TEST_F(RecordingTest, FindsStepInLevel) {
  std::for_each(middle, tone.samples.end(), [](float& sample) { sample /= 2; });
  ExpectOneGlitch(ToneLevel::kVariable);
}

}  // namespace
}  // namespace localemix
