#include "tests/checker/synthetic_run.h"
#include "tests/support/known_issue.h"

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

using NoticeCheckKnownIssueTest = NoticeCheckTest;

TEST_F(NoticeCheckKnownIssueTest, AcceptsARefusalAmongTiedSpeakersIfOver32ArePlayed) {
  PlayerId refused_id{};
  for (int count = 0; count < 40; ++count) refused_id = AddPlayer({0, 5, 0}).id;
  GenerateEvidence();
  evidence.overloads = {{NodeId{1}, 0s, kEndTime}};
  RemoveFrames({4200ms, 4800ms}, refused_id);
  AddNotice(NoticeReason::kRefusedForLoad, {4s, 5s}, std::nullopt).beyond_distance = 4.9F;
  Clauses clauses = FindViolations();
  const size_t false_clause_count = clauses.erase("unjustified_notice/refused_among_nearest");
  clauses.erase("pair_gap/consecutive_frames");  // A rejected notice excuses no frame.
  EXPECT_EQ(clauses, Clauses{});
  ExpectKnownFailure([&] { EXPECT_EQ(false_clause_count, 0); });
}

TEST_F(NoticeCheckTest, CatchesStalePositionUnlessRouteIsLong) {
  AddNotice(NoticeReason::kStalePosition, {4s, 5s});
  GetPlayer(kSpeaker).access_delay = 150ms;
  EXPECT_EQ(FindViolations(), (Clauses{{"unjustified_notice/fresh_position", 1}}));
  GetPlayer(kSpeaker).access_delay = 190ms;
  EXPECT_EQ(FindViolations(), Clauses{});
}

TEST_F(NoticeCheckTest, JudgesTheStalePositionOfAJoiningSpeakerByItsBestRoute) {
  RemoveEmissions({0s, 6s}, kSpeaker);
  AddNotice(NoticeReason::kStalePosition, {4s, 5s});
  GetPlayer(kSpeaker).access_delay = 150ms;
  EXPECT_TRUE(FindViolations().contains("unjustified_notice/fresh_position"));
  GetPlayer(kSpeaker).access_delay = 190ms;
  EXPECT_FALSE(FindViolations().contains("unjustified_notice/fresh_position"));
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

TEST_F(NoticeCheckTest, CatchesAnonymousStalePositionUnlessANearbySpeakerIsStale) {
  AddPlayer({60, 0, 0}, {{7s, 8s}}).access_delay = 190ms;
  AddPlayer({500, 0, 0}).access_delay = 190ms;
  GenerateEvidence();
  AddNotice(NoticeReason::kStalePosition, {6500ms, 7500ms}, std::nullopt);
  EXPECT_EQ(FindViolations(), Clauses{});
  AddNotice(NoticeReason::kStalePosition, {4s, 5s}, std::nullopt);
  EXPECT_EQ(FindViolations(), (Clauses{{"unjustified_notice/fresh_position", 1}}));
}

TEST_F(NoticeCheckTest, CatchesStalePositionUnlessTheDelayCanHaveShrunkBeforeTheNextFrame) {
  const auto has_violation = [&] {
    return FindViolations().contains("unjustified_notice/fresh_position");
  };
  AddNotice(NoticeReason::kStalePosition, {4s, 4s});
  RemoveFrames({4s, 4300ms});
  EXPECT_TRUE(has_violation());
  evidence.overloads = {{NodeId{1}, 3s, 4s}};
  EXPECT_FALSE(has_violation());
  evidence.overloads.clear();
  RemoveFrames({4300ms, 4400ms});
  EXPECT_FALSE(has_violation());
}

TEST_F(NoticeCheckTest, AcceptsStalePositionAfterUplinkLoss) {
  AddNotice(NoticeReason::kStalePosition, {4s, 4s});
  GetPlayer(kListener).access_delay = 130ms;
  EXPECT_EQ(FindViolations(), (Clauses{{"unjustified_notice/fresh_position", 1}}));
  dropped_uplinks = {{3900ms, kListener}};
  EXPECT_EQ(FindViolations(), Clauses{});
}

TEST_F(NoticeCheckTest, ControlFaultOrMixerThatStaysDownExplainsNoStalePosition) {
  AddNotice(NoticeReason::kStalePosition, {8s, 8s});
  FireFault(4s, FaultAction::kKill, 3);
  FireFault(8s, FaultAction::kKill, 4);
  EXPECT_EQ(FindViolations(), (Clauses{{"unjustified_notice/fresh_position", 1}}));
  FireFault(8s, FaultAction::kRestart, 3);
  EXPECT_EQ(FindViolations(), Clauses{});
}

TEST_F(NoticeCheckTest, CatchesLateAndIncompleteNoticesAboveTwoPercent) {
  AddNotice(NoticeReason::kIncomplete, {0s, 2100ms}, std::nullopt);
  AddNotice(NoticeReason::kLate, {2050ms, 2160ms}, std::nullopt);
  EXPECT_DOUBLE_EQ(GetMetric("notice_covered_percent"), 2);
  EXPECT_EQ(FindViolations(), Clauses{});
  AddNotice(NoticeReason::kLate, {5s, 5001ms});
  EXPECT_EQ(FindViolations(), (Clauses{{"unjustified_notice/covered_share", 1}}));
}

TEST_F(NoticeCheckTest, ShareLeavesOutSecondsWithLossWithinTwiceTheRange) {
  const PlayerId near_id = AddPlayer({79, 0, 0}).id;
  const PlayerId far_id = AddPlayer({81, 0, 0}).id;
  GenerateEvidence();
  for (CapturedFrame& frame : frames) {
    const std::pair<PlayerId, Duration> key(frame.speaker_id, frame.capture_time);
    if (key == decltype(key)(near_id, 3500ms) || key == decltype(key)(far_id, 5500ms))
      frame.dropped_copy_count = 1;
  }
  EXPECT_EQ(GetMetric("notice_judged_seconds"), 7);
  RemoveFrames({7980ms, 8s});
  EXPECT_EQ(GetMetric("notice_judged_seconds"), 5);
}

TEST_F(NoticeCheckTest, ShareLeavesOutOnlyCutsOfAWholeFramesDuration) {
  const auto cut_half_a_frame = [&](Duration time) {
    for (PlayedMix& mix : mixes) mix.play_time -= mix.mix_time >= time ? 10ms : 0ms;
  };
  cut_half_a_frame(4500ms);
  cut_half_a_frame(5500ms);
  EXPECT_EQ(GetMetric("notice_judged_seconds"), 8);
  cut_half_a_frame(5520ms);
  EXPECT_EQ(GetMetric("notice_judged_seconds"), 7);
}

TEST_F(NoticeCheckTest, ShareCountsANoticeOutsideTheWholeSecondOfItsLoss) {
  RemoveFrames({5s, 5s});
  AddNotice(NoticeReason::kIncomplete, {5s, 6s}, std::nullopt);
  EXPECT_EQ(GetMetric("notice_judged_seconds"), 7);
  EXPECT_EQ(GetMetric("notice_covered_percent"), 0);
  AddNotice(NoticeReason::kIncomplete, {4860ms, 5s}, std::nullopt);
  EXPECT_DOUBLE_EQ(GetMetric("notice_covered_percent"), 2);
}

TEST_F(NoticeCheckTest, ShareLeavesOutAFrameThatIsLostDirectlyAfterItsSpeakersTeleport) {
  GetPlayer(kSpeaker).waypoints.push_back({6s, {10, 0, 0}, MoveKind::kTeleport});
  RemoveFrames({6500ms, 6500ms});
  EXPECT_EQ(GetMetric("notice_judged_seconds"), 7);
}

TEST_F(NoticeCheckTest, ShareLeavesOutTheEndOfALongJoinByTheDistanceAtThatTime) {
  const auto add_waiting_speaker = [&](float distance, TalkSpurt spurt) {
    TracePlayer& player = AddPlayer({500, 0, 0}, {spurt});
    player.waypoints.push_back({1s, {distance, 0, 0}, MoveKind::kTeleport});
    return player.id;
  };
  const PlayerId near_id = add_waiting_speaker(79, {2s, 5800ms});
  const PlayerId far_id = add_waiting_speaker(81, {2s, 7800ms});
  const PlayerId refused_id = add_waiting_speaker(79, {2s, kEndTime});
  GenerateEvidence();
  RemoveEmissions({0s, 5600ms}, near_id);
  RemoveEmissions({0s, 7600ms}, far_id);
  RemoveEmissions({0s, kEndTime + 1s}, refused_id);
  EXPECT_EQ(GetMetric("notice_judged_seconds"), 6);
}

TEST_F(NoticeCheckTest, ShareLeavesOutLossThatOnlyAnotherListenerOfTheMixerShows) {
  setup.checked_listeners.push_back(AddPlayer({85, 0, 0}).id);
  setup.checked_listeners.push_back(AddPlayer({-85, 0, 0}).id);
  GenerateEvidence();
  const double undisturbed_seconds = GetMetric("notice_judged_seconds");
  RemoveFrames({5500ms, 5500ms});
  EXPECT_EQ(GetMetric("notice_judged_seconds"), undisturbed_seconds - 2);
}

TEST_F(NoticeCheckTest, ShareLeavesOutOnlyTheListenersOwnTeleportAndHandover) {
  GetPlayer(kSpeaker).waypoints.push_back({6s, {10, 0, 0}, MoveKind::kTeleport});
  MoveLease(6s, 2, kSpeaker);
  EXPECT_EQ(GetMetric("notice_judged_seconds"), 8);
  GetPlayer(kListener).waypoints.push_back({2s, {}, MoveKind::kTeleport});
  MoveLease(9s, 2);
  EXPECT_EQ(GetMetric("notice_judged_seconds"), 3);
}

TEST_F(NoticeCheckTest, ShareLeavesOutMixerFaultsButAtMostSixSecondsOfAKill) {
  FireFault(1s, FaultAction::kPause, 4);
  EXPECT_EQ(GetMetric("notice_judged_seconds"), 8);
  FireFault(1s, FaultAction::kPause, 3);
  EXPECT_EQ(GetMetric("notice_judged_seconds"), 0);
  evidence.faults.back().action = FaultAction::kKill;
  EXPECT_EQ(GetMetric("notice_judged_seconds"), 3);
  FireFault(3s, FaultAction::kRestart, 3);
  EXPECT_EQ(GetMetric("notice_judged_seconds"), 5);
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
