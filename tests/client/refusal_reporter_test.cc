#include "client/playout/refusal_reporter.h"

#include <gmock/gmock.h>

namespace localemix {
namespace {

struct NoticeRecorder : ClientObserver {
  void PlayMix(const ScheduledMix& /*mix*/) override {}
  void OnNotice(const Notice& notice) override { distances.push_back(notice.beyond_distance); }

  std::vector<float> distances;
};

TEST(RefusalReporterTest, MergesOnlyMixesWithSimilarRadii) {
  NoticeRecorder recorder;
  RefusalReporter reporter(recorder);
  TimePoint now{};
  for (const float radius : {20.0F, 19.0F, 18.0F, 10.0F, 10.5F, 15.0F}) {
    now += kFrameDuration;
    reporter.ObserveMix(now, now, {.refusal = MixRefusal{.hearing_radius = radius}});
  }
  reporter.ReportDueNotice(kDistantFuture);
  EXPECT_THAT(recorder.distances, testing::ElementsAre(19, 18, 10, 15));
}

}  // namespace
}  // namespace localemix
