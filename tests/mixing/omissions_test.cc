#include <gmock/gmock.h>

#include "tests/mixing/engine_harness.h"

namespace localemix {
namespace {

using testing::IsEmpty;

TEST(OmissionsTest, PoseThatHasAgedOnlyInTheBacklogIsNotReportedAsStale) {
  EngineHarness harness;
  const Player& listener = harness.AddListener();
  Player& speaker = harness.AddSpeaker({39.9F, 0, 0});
  harness.GetEngine().PauseMixing(listener.GetIndex());
  harness.RunFor(60ms);
  speaker.is_talking = false;
  harness.RunFor(300ms);
  harness.GetEngine().ResumeMixing(harness.GetTime(), listener.GetIndex(), 400ms);
  harness.Drain();
  EXPECT_THAT(
      listener.recording.notices,
      testing::AllOf(testing::Not(IsEmpty()),
                     testing::Each(testing::Field(&Notice::reason, NoticeReason::kIncomplete))));
}

TEST(OmissionsTest, StalePositionOfAJoiningSpeakerIsReported) {
  EngineHarness harness;
  Player& listener = harness.AddListener();
  Player& speaker = harness.AddSpeaker({39.5F, 0, 0});
  speaker.get_delays = MakeConstantDelay(320ms);
  speaker.corrupt_frame = [](VoiceFrame& frame) { frame.is_joining = true; };
  harness.RunFor(1s);
  harness.Drain();
  ASSERT_THAT(listener.ListHeardFrames(speaker), IsEmpty());
  EXPECT_THAT(listener.ListUnexplainedFrames(speaker, 50), IsEmpty());
}

}  // namespace
}  // namespace localemix
