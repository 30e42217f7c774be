#include "client/quality/quality_meter.h"

#include <gtest/gtest.h>

#include "client/quality/frame_tracker.h"

namespace localemix {
namespace {

struct NullObserver : ClientObserver {
  void PlayMix(const ScheduledMix& /*mix*/) override {}
};

class QualityMeterTest : public testing::Test {
 protected:
  void PlayFrames(uint64_t speaker, int count, Duration delay, Duration inbound_delay = 50ms,
                  uint8_t best_route_ms = 60) {
    for (int index = 0; index < count; ++index)
      meter_.OnFrame({PlayerId{speaker}, delay, inbound_delay, 0us, best_route_ms});
  }
  std::optional<QualityReport> EndInterval() {
    return meter_.TakeDueReport(now_ += kQualityReportInterval, 20ms);
  }

  NullObserver observer_;
  TimePoint now_{};
  QualityMeter meter_{now_, 0.5, observer_};
};

TEST_F(QualityMeterTest, JudgesEachPairByItsOwnPercentileAndNamesTheCause) {
  PlayFrames(1, 198, 100ms);
  PlayFrames(1, 2, 151ms);
  PlayFrames(2, 197, 100ms);
  PlayFrames(2, 3, 300ms, 250ms);  // A stall.
  PlayFrames(3, 100, 170ms, 125ms);
  PlayFrames(4, 100, 200ms, 150ms, 160);
  PlayFrames(5, 100, 150ms, 100ms, 105);
  const QualityReport report = EndInterval().value();
  EXPECT_EQ(report.pairs.TieFields(), std::tuple(3, 1, 1, 2, 1));
  EXPECT_EQ(report.playout.frame_count, 700);
  EXPECT_EQ(report.playout.over_budget_frame_count, 205);
  EXPECT_EQ(report.playout.max_delay_ms, 300);
}

TEST_F(QualityMeterTest, PoolsShortPairsAndForgetsThemAfterAMinute) {
  PlayFrames(1, 60, 100ms);
  PlayFrames(2, 5, 160ms);
  for (size_t count = 0; count < kPairWindowIntervals; ++count)
    EXPECT_EQ(EndInterval().value().pairs.TieFields(), std::tuple(1, 1, 0, 0, 0));
  for (int count = 0; count < 3; ++count) EXPECT_FALSE(EndInterval());
  EXPECT_EQ(EndInterval().value().pairs.feasible_count, 0);
}

TEST_F(QualityMeterTest, ACrowdIsSampledAndARefusalIsAMiss) {
  for (uint64_t speaker = 0; speaker < 3000; ++speaker) PlayFrames(speaker, 100, 100ms);
  meter_.OnNotice({.reason = NoticeReason::kRefusedForLoad});
  EXPECT_EQ(EndInterval().value().pairs.TieFields(),
            std::tuple(PairMeter::kMaxPairCount + 1, 1, 0, 0, 0));
}

TEST_F(QualityMeterTest, CountsMixesThatAreLostInsideASpurt) {
  for (const uint32_t sequence : {10, 11, 14})
    meter_.PlayMix({.fencing_token = 1, .mix_sequence = sequence});
  meter_.PlayMix({.fencing_token = 1, .mix_sequence = 30, .starts_spurt = true});
  EXPECT_EQ(EndInterval().value().playout.lost_mix_count, 2);
}

TEST(FrameTrackerTest, FindsStepsAndGapsOnlyInsideASpurt) {
  FrameTracker tracker;
  const auto add_frame = [&](Duration capture_time, Duration delay, uint8_t missing_count) {
    const FrameTiming frame =
        tracker.AddFrame({.missing_count = missing_count}, {}, TimePoint{capture_time},
                         TimePoint{capture_time + delay});
    return std::pair(frame.delay_step, frame.missing_count);
  };
  EXPECT_EQ(add_frame(0ms, 90ms, 7), std::pair(0us, 0U));
  EXPECT_EQ(add_frame(20ms, 95ms, 0), std::pair(5000us, 0U));
  EXPECT_EQ(add_frame(80ms, 95ms, 2), std::pair(0us, 2U));
  EXPECT_EQ(add_frame(900ms, 70ms, 0), std::pair(0us, 0U));
}

}  // namespace
}  // namespace localemix
