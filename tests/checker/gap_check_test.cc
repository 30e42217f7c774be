#include "tests/checker/synthetic_run.h"

namespace localemix {
namespace {

class GapCheckTest : public SyntheticRun {
 protected:
  void ReplaceMixesWithKeepalives(Interval send_times) {
    std::erase_if(mixes, [&](const PlayedMix& mix) { return send_times.Contains(mix.mix_time); });
    for (SentEmission& emission : emissions) {
      if (send_times.Contains(emission.send_time)) emission.mix_time.reset();
    }
  }

  // Kills mixers 1, 2 and 3 in turn, each while it holds kListener's lease.
  void FailHolders(std::initializer_list<Duration> times) {
    uint32_t mixer_id = 1;
    for (const Duration time : times) {
      FireFault(time, FaultAction::kKill, mixer_id);
      FireFault(time + 100ms, FaultAction::kRestart, mixer_id);
      mixer_id = mixer_id % 3 + 1;
      MoveLease(time + 200ms, mixer_id);
    }
  }

  bool HasGapClause(const std::string& clause) {
    return FindViolations().contains("gap_over_2s/" + clause);
  }
};

// kSpeaker is an unchecked listener who hears nobody.
TEST_F(GapCheckTest, CatchesMissingKeepalivesOnlyAboveTwoSeconds) {
  RemoveEmissions({4020ms, 5980ms}, kSpeaker);
  EXPECT_EQ(FindViolations(), Clauses{});
  RemoveEmissions({6s, 6s}, kSpeaker);
  EXPECT_EQ(FindViolations(), (Clauses{{"gap_over_2s/no_emission", 1}}));
}

TEST_F(GapCheckTest, CatchesGapsAtBothEndsOfSession) {
  RemoveEmissions({0s, 2100ms}, kSpeaker);
  RemoveEmissions({9s, kEndTime}, kSpeaker);
  EXPECT_EQ(FindViolations(), (Clauses{{"gap_over_2s/no_emission", 2}}));
}

TEST_F(GapCheckTest, CatchesListenerWithoutAnyEvidence) {
  AddPlayer({500, 0, 0}, {});
  EXPECT_EQ(FindViolations(), (Clauses{{"gap_over_2s/no_emission", 1}}));
}

TEST_F(GapCheckTest, ExcusesGapOnlyWhileNoMixerRuns) {
  RemoveEmissions({9s, kEndTime}, kSpeaker);
  FireFault(9s, FaultAction::kKill, 1);
  FireFault(9s, FaultAction::kPause, 2);
  EXPECT_EQ(FindViolations(), (Clauses{{"gap_over_2s/no_emission", 1}}));
  FireFault(9s, FaultAction::kKill, 3);
  EXPECT_EQ(FindViolations(), Clauses{});
}

TEST_F(GapCheckTest, CatchesKeepalivesInsteadOfSpeechForUncheckedListener) {
  setup.checked_listeners.clear();
  ReplaceMixesWithKeepalives({4s, 5900ms});
  EXPECT_EQ(FindViolations(), Clauses{});
  ReplaceMixesWithKeepalives({4s, 6100ms});
  EXPECT_EQ(FindViolations(), (Clauses{{"gap_over_2s/no_required_frame", 1}}));
}

TEST_F(GapCheckTest, CatchesMixesWithoutRequiredFrameDespiteNotice) {
  RemoveFrames({4s, 6100ms});
  AddNotice(NoticeReason::kLate, {4s, 6100ms});
  EXPECT_EQ(JudgeEvidence()["violations"]["gap_over_2s"], 1);
}

TEST_F(GapCheckTest, ExampleShowsWhetherPhysicsForcedTheGap) {
  GetPlayer(kListener).access_delay = 210ms;
  RemoveFrames({4s, 6500ms});
  for (const uint32_t mixer_id : {1, 2}) {
    FireFault(3s + mixer_id * 1s, FaultAction::kKill, mixer_id);
    MoveLease(3500ms + mixer_id * 1s, mixer_id + 1);
  }
  EXPECT_THAT(FormatSummary(JudgeEvidence()),
              testing::ContainsRegex("2 holder faults, 0 joins, 0 teleports, shortest round trip "
                                     "480 ms.*positions are 240 ms old at the best site"));
}

TEST_F(GapCheckTest, HolderFailureLimitAppliesToThreeFailuresInTheGap) {
  RemoveFrames({4s, 6500ms});
  FailHolders({4s, 4700ms, 5400ms});
  EXPECT_TRUE(HasGapClause("limit_holder_failures"));
}

TEST_F(GapCheckTest, HolderWithoutEmissionCountsOnlyIfAFaultExplainsItsFailover) {
  RemoveFrames({4s, 6500ms});
  FailHolders({4s, 4700ms});
  failover_grants.push_back({6s, kListener, NodeId{4}});
  EXPECT_TRUE(HasGapClause("no_required_frame"));
  FireFault(5400ms, FaultAction::kKill, 4);
  EXPECT_TRUE(HasGapClause("limit_holder_failures"));
}

TEST_F(GapCheckTest, HolderFailureLimitIgnoresAFailureBeforeTheGap) {
  RemoveFrames({4s, 6500ms});
  FailHolders({2500ms, 4s, 4700ms});
  EXPECT_TRUE(HasGapClause("no_required_frame"));
}

TEST_F(GapCheckTest, HolderFailureLimitIgnoresAFailureAfterTwoSeconds) {
  RemoveFrames({4s, 7s});
  FailHolders({4s, 4700ms, 6500ms});
  EXPECT_TRUE(HasGapClause("no_required_frame"));
}

TEST_F(GapCheckTest, RoundTripLimitNeedsOver400MsWithoutJitter) {
  RemoveEmissions({0s, 2300ms}, kSpeaker);
  GetPlayer(kSpeaker).access_delay = 190ms;
  GetPlayer(kSpeaker).jitter = 30ms;
  EXPECT_TRUE(HasGapClause("no_emission"));
  GetPlayer(kSpeaker).access_delay = 210ms;
  EXPECT_TRUE(HasGapClause("limit_round_trip"));
}

TEST_F(GapCheckTest, RoundTripLimitNeedsATransitionAndABoundedGap) {
  GetPlayer(kSpeaker).access_delay = 210ms;
  RemoveEmissions({0s, 4s}, kSpeaker);
  RemoveEmissions({6s, 8300ms}, kSpeaker);
  EXPECT_EQ(FindViolations()["gap_over_2s/no_emission"], 2U);
}

TEST_F(GapCheckTest, PositionAgeLimitNeedsStalePositionsAtEverySite) {
  RemoveFrames({4s, 6500ms});
  GetPlayer(kSpeaker).access_delay = 190ms;
  EXPECT_TRUE(HasGapClause("no_required_frame"));
  GetPlayer(kSpeaker).access_delay = 210ms;
  EXPECT_TRUE(HasGapClause("limit_position_age"));
}

TEST_F(GapCheckTest, PositionAgeLimitIgnoresOnlyASpeakerWhoseFirstFrameEndsTheGap) {
  const PlayerId near_id = AddPlayer({5, 0, 0}, {{6400ms, 8s}}).id;
  GenerateEvidence();
  RemoveFrames({4s, kEndTime});
  SetDelay(340ms, 6s);
  GetPlayer(kSpeaker).access_delay = 210ms;
  EXPECT_TRUE(HasGapClause("limit_position_age"));
  RemoveFrames({6400ms, 6500ms}, near_id);
  EXPECT_TRUE(HasGapClause("no_required_frame"));
}

TEST_F(GapCheckTest, ExcusesGapOfListenerWhoseLinksToAllSitesAreCut) {
  const PlayerId far_id = AddPlayer({500, 0, 0}, {}).id;
  GetPlayer(far_id).city = "Far";
  evidence.faults.push_back({1s, FaultAction::kIsolate, kNoNode, "Far", "West"});
  EXPECT_EQ(FindViolations(), (Clauses{{"gap_over_2s/no_emission", 1}}));
  evidence.faults.push_back({1s, FaultAction::kIsolate, kNoNode, "Far", "East"});
  EXPECT_EQ(FindViolations(), Clauses{});
}

TEST_F(GapCheckTest, CountsKeepalivesThatAre240MillisecondsApart) {
  setup.checked_listeners.clear();
  const auto check_spurt = [&](TalkSpurt spurt) {
    GetPlayer(kSpeaker).talk_spurts = {spurt};
    GenerateEvidence();
    ReplaceMixesWithKeepalives(kWholeRun);
    for (Duration time = 2s; time < 6s; time += 240ms) RemoveEmissions({time + 1ms, time + 239ms});
    return FindViolations();
  };
  EXPECT_EQ(check_spurt({3s, 4900ms}), Clauses{});
  EXPECT_EQ(check_spurt({3s, 5100ms}), (Clauses{{"gap_over_2s/no_required_frame", 1}}));
}

TEST_F(GapCheckTest, CountsKeepalivesBetweenSpurts) {
  setup.checked_listeners.clear();
  GetPlayer(kSpeaker).talk_spurts = {{3s, 4500ms}, {5s, 6500ms}};
  GenerateEvidence();
  ReplaceMixesWithKeepalives(kWholeRun);
  EXPECT_EQ(FindViolations(), Clauses{});
}

}  // namespace
}  // namespace localemix
