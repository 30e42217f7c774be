#include "tests/checker/synthetic_run.h"

namespace localemix {
namespace {

// Mixer 1 refuses kListener, who joins at 1 s, until 5 s.
class AdmissionCheckTest : public SyntheticRun {
 protected:
  AdmissionCheckTest() {
    GetPlayer(kListener).waypoints[0].time = 1s;
    GenerateEvidence();
    RemoveEmissions({0s, 4980ms});
    join_refusals = {{1100ms, kListener, NodeId{1}}};
    for (const auto& [mixer_id, site] : setup.mixer_sites)
      evidence.overloads.push_back({mixer_id, 0s, 5s});
  }
};

TEST_F(AdmissionCheckTest, RefusedPlayerIsNoListenerButItsJoinTimeCounts) {
  EXPECT_EQ(FindViolations(), Clauses{});
  EXPECT_EQ(GetMetric("refused_join_percent"), 50);
  EXPECT_NEAR(GetMetric("join_p99_ms"), 4010, 3);
  join_refusals.clear();
  EXPECT_EQ(JudgeEvidence()["violations"]["gap_over_2s"], 1);
}

TEST_F(AdmissionCheckTest, LateRefusalDoesNotExcuseTheGapBeforeIt) {
  join_refusals[0].time = 3s;
  EXPECT_EQ(FindViolations(), Clauses{});
  join_refusals[0].time = 3001ms;
  EXPECT_EQ(JudgeEvidence()["violations"]["gap_over_2s"], 1);
}

TEST_F(AdmissionCheckTest, RefusedPlayerIsNoSpeaker) {
  RemoveEmissions(kWholeRun, kSpeaker);
  RemoveFrames(kWholeRun);
  join_refusals.push_back({100ms, kSpeaker, NodeId{1}});
  for (MixerOverload& overload : evidence.overloads) overload.end = kEndTime;
  EXPECT_EQ(FindViolations(), Clauses{});
  EXPECT_EQ(GetMetric("required_frame_count"), 0);
}

TEST_F(AdmissionCheckTest, CatchesRefusalByMixerThatIsNeitherFullNorOverloaded) {
  evidence.overloads[0].start = 3s;
  setup.mixer_capacity = 5;
  EXPECT_EQ(FindViolations(), (Clauses{{"unjustified_notice/join_refused_without_load", 1}}));
  setup.mixer_capacity = 4;
  EXPECT_EQ(FindViolations(), Clauses{});
}

TEST_F(AdmissionCheckTest, CatchesLongRefusalWhileAnIdleMixerIsReachable) {
  evidence.overloads.pop_back();
  EXPECT_EQ(FindViolations(), (Clauses{{"unjustified_notice/join_refused_over_2s", 1}}));
  FireFault(3s, FaultAction::kKill, 3);
  EXPECT_EQ(FindViolations(), Clauses{});
}

}  // namespace
}  // namespace localemix
