#include "tests/checker/synthetic_run.h"

namespace localemix {
namespace {

class OmissionCheckTest : public SyntheticRun {
 protected:
  uint64_t CountOmissions() { return JudgeEvidence()["violations"]["unexplained_omission"]; }

  double CountRequiredFrames() {
    GenerateEvidence();
    return GetMetric("required_frame_count");
  }
};

TEST_F(OmissionCheckTest, RequiresFramesFromTwoSecondsAfterJoinUntilLastSecond) {
  RemoveFrames({0s, 1980ms});
  RemoveFrames({11020ms, kEndTime});
  EXPECT_EQ(FindViolations(), Clauses{});
  RemoveFrames({2s, 2s});
  RemoveFrames({11s, 11s});
  EXPECT_EQ(FindViolations(), (Clauses{{"unexplained_omission/steady_state", 2}}));
}

TEST_F(OmissionCheckTest, RequiresNoFrameForOneSecondAfterTeleport) {
  EXPECT_EQ(CountRequiredFrames(), 451);
  GetPlayer(kSpeaker).waypoints.push_back({4s, {20, 0, 0}, MoveKind::kTeleport});
  GetPlayer(kListener).waypoints.push_back({7s, {5, 0, 0}, MoveKind::kTeleport});
  EXPECT_EQ(CountRequiredFrames(), 351);
}

TEST_F(OmissionCheckTest, RequiresNoFrameWhoseWindowPassesSpeakersLeave) {
  GetPlayer(kSpeaker).access_delay = 99ms;  // The window ends 200 ms after the capture.
  GetPlayer(kSpeaker).waypoints.push_back({4s, {10, 0, 0}, MoveKind::kLeave});
  EXPECT_EQ(CountRequiredFrames(), 91);
}

TEST_F(OmissionCheckTest, RequiresFramesOnlyIfWholeWindowIsInRange) {
  // In range from 4.01 s to 8.01 s, so frames are required from 4.21 s to 7.909 s.
  GetPlayer(kSpeaker).waypoints = {{0s, {-120.2F, 0, 0}, MoveKind::kJoin},
                                   {12s, {119.8F, 0, 0}, MoveKind::kMove}};
  EXPECT_EQ(CountRequiredFrames(), 185);
}

TEST_F(OmissionCheckTest, CombinesPositionsFromDifferentTimes) {
  // Both ride 10 m apart, and cover 36 m during a window.
  GetPlayer(kListener).waypoints.push_back({12s, {1440, 0, 0}, MoveKind::kMove});
  GetPlayer(kSpeaker).waypoints.push_back({12s, {1450, 0, 0}, MoveKind::kMove});
  EXPECT_EQ(CountRequiredFrames(), 0);
}

TEST_F(OmissionCheckTest, InjectedLossExcusesOnlyDroppedFrames) {
  dropped_mixes.push_back({kListener, 4s + kMixAge, GetMix(4s).frames});
  frames[4020ms / kFrameDuration].dropped_copy_count = 1;
  RemoveFrames({4s, 4020ms});
  EXPECT_EQ(FindViolations(), Clauses{});
  RemoveFrames({3980ms, 4040ms});
  EXPECT_EQ(CountOmissions(), 2);
}

TEST_F(OmissionCheckTest, FaultOnEitherLeaseHolderExcusesExactlyFailoverGap) {
  MoveLease(1s, 2, kSpeaker);
  RemoveFrames({4480ms, 4500ms});
  RemoveFrames({7s, 7020ms});
  for (const auto& [mixer_id, expected_count] : {std::pair(1, 2), {2, 2}, {3, 4}}) {
    evidence.faults.clear();
    FireFault(5s, FaultAction::kKill, mixer_id);
    EXPECT_EQ(CountOmissions(), expected_count) << "mixer " << mixer_id;
  }
}

TEST_F(OmissionCheckTest, FormerHolderDrainAndRecoveryExcuseNothing) {
  MoveLease(1s, 2);
  MoveLease(3s, 1);
  RemoveFrames({5s, 5s});
  FireFault(5s, FaultAction::kKill, 2);
  FireFault(5s, FaultAction::kDuplicate, 1);
  FireFault(5s, FaultAction::kDrain, 1);
  FireFault(5100ms, FaultAction::kRestart, 1);
  EXPECT_EQ(CountOmissions(), 1);
}

TEST_F(OmissionCheckTest, NoticeCoversOnlyItsInclusiveInterval) {
  RemoveFrames({4s, 4100ms});
  AddNotice(NoticeReason::kLate, {4020ms, 4080ms});
  EXPECT_EQ(CountOmissions(), 2);
}

TEST_F(OmissionCheckTest, NoticeCoversOnlyItsSpeakers) {
  RemoveFrames({4s, 4s});
  AddNotice(NoticeReason::kOverBudget, {4s, 4s});
  AddNotice(NoticeReason::kLate, {4s, 4s}, PlayerId{3});
  AddNotice(NoticeReason::kLate, {4s, 4s}, std::nullopt).beyond_distance = 11;
  EXPECT_EQ(CountOmissions(), 1);
  notices.back().notice.beyond_distance = 9;
  EXPECT_EQ(CountOmissions(), 0);
}

TEST_F(OmissionCheckTest, FrameInWhichItsSpeakerTeleportsHasTheDistanceOfTheDestination) {
  RemoveFrames({4s, 4s});
  std::vector<Waypoint>& waypoints = GetPlayer(kSpeaker).waypoints;
  waypoints.push_back({4010ms, {20, 0, 0}, MoveKind::kTeleport});
  AddNotice(NoticeReason::kLate, {4s, 4s}, std::nullopt).beyond_distance = 15;
  EXPECT_EQ(CountOmissions(), 0);
  waypoints.back().position.x = 5;
  notices.back().notice.beyond_distance = 9;
  EXPECT_EQ(CountOmissions(), 1);
}

}  // namespace
}  // namespace localemix
