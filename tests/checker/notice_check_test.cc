#include "tests/checker/synthetic_run.h"

namespace localemix {
namespace {

class NoticeCheckTest : public SyntheticRun {
 protected:
  // Makes 32 speakers talk within 20 m, and returns a 33rd at 30 m.
  PlayerId GenerateCrowd() {
    for (int index = 1; index < 32; ++index) AddPlayer({0, 4 + 0.5F * index, 0});
    const PlayerId farthest_id = AddPlayer({30, 0, 0}).id;
    GenerateEvidence();
    return farthest_id;
  }
};

TEST_F(NoticeCheckTest, CatchesRefusalUnlessLeaseHolderIsOverloaded) {
  AddNotice(NoticeReason::kRefusedForLoad, {6s, 7s}, GenerateCrowd());
  evidence.overloads = {{NodeId{2}, 0s, kEndTime}, {NodeId{1}, 0s, 1s}};
  EXPECT_EQ(FindViolations(), (Clauses{{"unjustified_notice/refused_without_overload", 1}}));
  evidence.overloads.push_back({NodeId{1}, 5s, 6s});
  EXPECT_EQ(FindViolations(), Clauses{});
}

TEST_F(NoticeCheckTest, CatchesRefusalAmongNearest32) {
  const PlayerId last_protected_id{ToInteger(GenerateCrowd()) - 1};
  evidence.overloads = {{NodeId{1}, 0s, kEndTime}};
  AddNotice(NoticeReason::kRefusedForLoad, {4s, 5s}, std::nullopt).beyond_distance = 19.6F;
  EXPECT_EQ(FindViolations(), Clauses{});
  AddNotice(NoticeReason::kRefusedForLoad, {4s, 5s}, std::nullopt).beyond_distance = 19.4F;
  AddNotice(NoticeReason::kRefusedForLoad, {4s, 5s}, last_protected_id);
  EXPECT_EQ(FindViolations(), (Clauses{{"unjustified_notice/refused_among_nearest", 2}}));
}

TEST_F(NoticeCheckTest, CatchesStalePositionUnlessRouteIsLong) {
  AddNotice(NoticeReason::kStalePosition, {4s, 5s});
  GetPlayer(kSpeaker).access_delay = 160ms;
  EXPECT_EQ(FindViolations(), (Clauses{{"unjustified_notice/fresh_position", 1}}));
  GetPlayer(kSpeaker).access_delay = 190ms;
  EXPECT_EQ(FindViolations(), Clauses{});
}

TEST_F(NoticeCheckTest, AcceptsStalePositionIfNeighboringFramesWereMixedThatLate) {
  AddNotice(NoticeReason::kStalePosition, {4s, 4s});
  AddNotice(NoticeReason::kOverBudget, {0s, 0s}).estimated_delay = 240ms;
  SetDelay(240ms);
  for (PlayedMix& mix : mixes) mix.mix_time += 210ms - kMixAge;
  EXPECT_EQ(FindViolations(), (Clauses{{"unjustified_notice/fresh_position", 1}}));
  for (PlayedMix& mix : mixes) mix.mix_time += 10ms;
  EXPECT_EQ(FindViolations(), Clauses{});
}

TEST_F(NoticeCheckTest, CatchesStalePositionReportedBeforeItCouldBeStale) {
  setup.checked_listeners.clear();
  AddNotice(NoticeReason::kStalePosition, {4s, 4s});
  EXPECT_EQ(FindViolations(), (Clauses{{"unjustified_notice/fresh_position", 1}}));
  notices.back().receive_time = 4230ms;
  EXPECT_EQ(FindViolations(), Clauses{});
}

TEST_F(NoticeCheckTest, CatchesStalePositionUnlessTheDelayCanHaveShrunkBeforeTheNextFrame) {
  const auto has_violation = [&] {
    return FindViolations().contains("unjustified_notice/fresh_position");
  };
  AddNotice(NoticeReason::kStalePosition, {4s, 4s});
  notices.back().receive_time = 4300ms;
  RemoveFrames({4s, 4300ms});
  EXPECT_TRUE(has_violation());
  evidence.overloads = {{NodeId{1}, 3s, 4s}};
  EXPECT_FALSE(has_violation());
  evidence.overloads.clear();
  RemoveFrames({4300ms, 4400ms});
  EXPECT_FALSE(has_violation());
  notices.back().receive_time = 4150ms;
  EXPECT_TRUE(has_violation());
}

TEST_F(NoticeCheckTest, AcceptsStalePositionAfterUplinkLoss) {
  AddNotice(NoticeReason::kStalePosition, {4s, 4s});
  GetPlayer(kListener).access_delay = 130ms;
  EXPECT_EQ(FindViolations(), (Clauses{{"unjustified_notice/fresh_position", 1}}));
  dropped_uplinks = {{3900ms, kListener}};
  EXPECT_EQ(FindViolations(), Clauses{});
}

TEST_F(NoticeCheckTest, CatchesIncompleteWithoutJoinTeleportOrFault) {
  for (const Duration start : {0s, 4s, 8s})
    AddNotice(NoticeReason::kIncomplete, {start, start + 300ms}, std::nullopt);
  EXPECT_EQ(FindViolations(), (Clauses{{"unjustified_notice/incomplete_without_cause", 2}}));
  GetPlayer(kListener).waypoints.push_back({4s, {}, MoveKind::kTeleport});
  FireFault(8s, FaultAction::kKill, 3);
  EXPECT_EQ(FindViolations(), Clauses{});
}

TEST_F(NoticeCheckTest, ControlFaultOrMixerThatStaysDownExplainsNoNotice) {
  AddNotice(NoticeReason::kIncomplete, {8s, 8300ms}, std::nullopt);
  AddNotice(NoticeReason::kStalePosition, {8s, 8s});
  FireFault(4s, FaultAction::kKill, 3);
  FireFault(8s, FaultAction::kKill, 4);
  EXPECT_EQ(FindViolations(), (Clauses{{"unjustified_notice/incomplete_without_cause", 1},
                                       {"unjustified_notice/fresh_position", 1}}));
  FireFault(8s, FaultAction::kRestart, 3);
  EXPECT_EQ(FindViolations(), Clauses{});
}

TEST_F(NoticeCheckTest, CatchesConsecutiveIncompleteNoticesOverTwoSecondsWhilePathExists) {
  AddNotice(NoticeReason::kIncomplete, {4s, 5500ms}, std::nullopt);
  AddNotice(NoticeReason::kIncomplete, {5510ms, 6100ms}, std::nullopt);
  FireFault(4s, FaultAction::kKill, 3);
  EXPECT_EQ(FindViolations(), (Clauses{{"unjustified_notice/incomplete_over_2s", 1}}));
  FireFault(4s, FaultAction::kIsolate, 1);
  EXPECT_EQ(FindViolations(), Clauses{});
}

TEST_F(NoticeCheckTest, OnlyAPartitionThatCutsOffTheHolderInterruptsPath) {
  AddNotice(NoticeReason::kIncomplete, {4s, 6100ms}, std::nullopt);
  FireFault(4s, FaultAction::kIsolate, 2);
  EXPECT_EQ(FindViolations(), (Clauses{{"unjustified_notice/incomplete_over_2s", 1}}));
  FireFault(5s, FaultAction::kIsolate, 3);
  EXPECT_EQ(FindViolations(), Clauses{});
}

TEST_F(NoticeCheckTest, OnlyALaterCrashOfTheHolderInterruptsPath) {
  AddNotice(NoticeReason::kIncomplete, {3500ms, 6s}, std::nullopt);
  FireFault(4s, FaultAction::kKill, 3);
  FireFault(5s, FaultAction::kDelay, 2);
  EXPECT_EQ(FindViolations(), (Clauses{{"unjustified_notice/incomplete_over_2s", 1}}));
  FireFault(5s, FaultAction::kKill, 2);
  EXPECT_EQ(FindViolations(), (Clauses{{"unjustified_notice/incomplete_over_2s", 1}}));
  FireFault(5s, FaultAction::kKill, 1);
  EXPECT_EQ(FindViolations(), Clauses{});
}

TEST_F(NoticeCheckTest, CatchesLateNoticeForPlayedFrame) {
  AddNotice(NoticeReason::kLate, {4s, 4s});
  AddNotice(NoticeReason::kLate, {4s, 4s}, std::nullopt);
  EXPECT_EQ(FindViolations(), (Clauses{{"unjustified_notice/late_but_played", 2}}));
  RemoveFrames({4s, 4s});
  EXPECT_EQ(FindViolations(), Clauses{});
}

TEST_F(NoticeCheckTest, CatchesLateNoticeForFrameThatArrivedInTime) {
  evidence.is_simulated = true;
  RemoveFrames({4s, 4s});
  AddNotice(NoticeReason::kLate, {4s, 4s});
  EXPECT_EQ(FindViolations(), (Clauses{{"unjustified_notice/late_but_arrived", 1}}));
  dropped_uplinks = {{4020ms, kSpeaker}};
  EXPECT_EQ(FindViolations(), Clauses{});
  dropped_uplinks.clear();
  GetPlayer(kSpeaker).jitter = 25ms;
  EXPECT_EQ(FindViolations(), Clauses{});
}

TEST_F(NoticeCheckTest, CatchesPhysicsCauseForRouteUnder105Ms) {
  AddNotice(NoticeReason::kOverBudget, {4s, 4s}).cause = DelayCause::kPhysics;
  GetPlayer(kSpeaker).access_delay = 103999us;
  EXPECT_EQ(FindViolations(), (Clauses{{"unjustified_notice/physics", 1}}));
  GetPlayer(kSpeaker).access_delay = 104ms;
  EXPECT_EQ(FindViolations(), Clauses{});
}

}  // namespace
}  // namespace localemix
