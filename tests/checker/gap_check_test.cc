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

TEST_F(GapCheckTest, ExcusesGapOfListenerWhoseLinksToAllSitesAreCut) {
  const PlayerId far_id = AddPlayer({500, 0, 0}, {}).id;
  GetPlayer(far_id).city = "Far";
  evidence.faults.push_back({1s, FaultAction::kIsolate, kNoNode, "Far", "West"});
  EXPECT_EQ(FindViolations(), (Clauses{{"gap_over_2s/no_emission", 1}}));
  evidence.faults.push_back({1s, FaultAction::kIsolate, kNoNode, "Far", "East"});
  EXPECT_EQ(FindViolations(), Clauses{});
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
