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
  EXPECT_EQ(FindViolations(), (Clauses{{"gap_over_2s/no_required_frame", 1}}));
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
