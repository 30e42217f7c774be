#include <numbers>

#include "tests/sound/sound_fixture.h"

namespace localemix {
namespace {

// The parameter is the frequency. The delay between the ears puts some in opposite phase.
class DirectionTest : public SoundTest, public testing::WithParamInterface<double> {};

TEST_P(DirectionTest, StereoCodingCancelsNoTone) {
  ConnectPair();
  speaker_->signal = [](double seconds) { return SampleTone(GetParam(), seconds); };
  StartTransmitting();
  const double front_level = MeasureRms(RecordListener(500ms).samples);
  for (int degrees = 0; degrees < 360; degrees += 5) {
    const auto angle = static_cast<float>(degrees * std::numbers::pi / 180);
    const localemix_pose pose{.forward = {std::sin(angle), std::cos(angle), 0}};
    ASSERT_EQ(localemix_set_pose(listener_->GetClient(), &pose), LOCALEMIX_OK);
    RunFor(300ms);
    const double level = MeasureRms(RecordListener(200ms).samples);
    EXPECT_GT(20 * std::log10(level / front_level), -12) << degrees;  // The far ear has -10 dB.
  }
}

INSTANTIATE_TEST_SUITE_P(Frequencies, DirectionTest, testing::Values(620, 4000));

}  // namespace
}  // namespace localemix
