#include "tests/checker/synthetic_run.h"

namespace localemix {
namespace {

class ReportCheckTest : public SyntheticRun {
 protected:
  void ReportDelay(Duration time, Duration estimate) {
    AddNotice(NoticeReason::kOverBudget, {time, time}).estimated_delay = estimate;
  }
};

TEST_F(ReportCheckTest, CatchesUnreportedPairOnlyAboveBudget) {
  SetDelay(150ms);
  EXPECT_EQ(FindViolations(), Clauses{});
  SetDelay(150ms + 1us);
  EXPECT_EQ(FindViolations(), (Clauses{{"unreported_pair/no_notice", 1}}));
}

TEST_F(ReportCheckTest, NeedsOneHundredPlayedFrames) {
  SetDelay(200ms);
  GetPlayer(kSpeaker).waypoints.push_back({2s, {10, 0, 0}, MoveKind::kLeave});
  RemoveFrames({2s, kEndTime});
  EXPECT_EQ(FindViolations(), (Clauses{{"unreported_pair/no_notice", 1}}));
  RemoveFrames({0s, 0s});
  EXPECT_EQ(FindViolations(), Clauses{});
}

TEST_F(ReportCheckTest, CatchesNoticeAfterFiveSeconds) {
  SetDelay(200ms, 3s);
  ReportDelay(8121ms, 200ms);
  EXPECT_EQ(FindViolations(), (Clauses{{"unreported_pair/late_notice", 1}}));
  ReportDelay(8120ms, 200ms);
  EXPECT_EQ(FindViolations(), Clauses{});
}

TEST_F(ReportCheckTest, CatchesEstimatesThatAreOverTwentyMillisecondsWrong) {
  SetDelay(200ms);
  ReportDelay(1s, 179ms);
  ReportDelay(2s, 221ms);
  EXPECT_EQ(FindViolations(), (Clauses{{"unreported_pair/wrong_estimate", 1}}));
  ReportDelay(3s, 220ms);
  EXPECT_EQ(FindViolations(), Clauses{});
}

TEST_F(ReportCheckTest, CountsFalseReports) {
  ReportDelay(1s, 155ms);
  SetDelay(141ms);
  EXPECT_EQ(GetMetric("false_report_percent"), 0);
  SetDelay(139ms);
  EXPECT_EQ(GetMetric("false_report_percent"), 100);
}

}  // namespace
}  // namespace localemix
