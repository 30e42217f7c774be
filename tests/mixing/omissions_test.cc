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

}  // namespace
}  // namespace localemix
