#include "tests/checker/synthetic_run.h"

namespace localemix {
namespace {

class RangeCheckTest : public SyntheticRun {
 protected:
  // The player teleports away at 4 s, and the mixer notices only after `last_mix_time`.
  void IgnoreTeleport(PlayerId id, Duration last_mix_time) {
    GetPlayer(id).waypoints.push_back({4s, {900, 0, 0}, MoveKind::kTeleport});
    RemoveFrames({last_mix_time - kMixAge + 1ms, kEndTime});
  }
};

TEST_F(RangeCheckTest, CatchesFrameOnceSpeakerHasBeenOutOfRangeFor200Ms) {
  // Climbs at 10 m/s, and is 40 m above the listener at 3.99 s.
  GetPlayer(kSpeaker).waypoints = {{0s, {0, 0, 0.1F}, MoveKind::kJoin},
                                   {10s, {0, 0, 100.1F}, MoveKind::kMove}};
  GenerateEvidence();
  dropped_mixes.push_back({kListener, 4189ms, {{{kSpeaker}, 4140ms}}});
  EXPECT_EQ(FindViolations(), Clauses{});
  dropped_mixes.back().mix_time = 4191ms;
  EXPECT_EQ(FindViolations(), (Clauses{{"out_of_range/distance", 1}}));
}

TEST_F(RangeCheckTest, CatchesDistantSpeakerInPlayedMix) {
  const PlayerId distant_id = AddPlayer({40.01F, 0, 0}).id;
  GenerateEvidence();
  GetMix(4s).frames.push_back({{.speaker_id = distant_id, .path = 1}, 4s});
  EXPECT_EQ(FindViolations(), (Clauses{{"out_of_range/distance", 1}}));
}

TEST_F(RangeCheckTest, CatchesOwnVoiceAndUnknownSpeaker) {
  GetMix(4s).frames.push_back({{kListener}, 4s});
  GetMix(4s).frames.push_back({{PlayerId{77}}, 4s});
  EXPECT_EQ(FindViolations(), (Clauses{{"out_of_range/inaudible_speaker", 2}}));
}

TEST_F(RangeCheckTest, CatchesMutedVoiceAndDoesNotRequireIt) {
  setup.AddAudibilityChange({-2s, kListener, kSpeaker, false});
  EXPECT_EQ(FindViolations(), (Clauses{{"out_of_range/inaudible_speaker", mixes.size()}}));
  RemoveFrames(kWholeRun);
  EXPECT_EQ(FindViolations(), Clauses{});
}

TEST_F(RangeCheckTest, JudgesAWhisperByTheRangeAtItsCapture) {
  GetPlayer(kSpeaker).targets = {{4s, 9.9F}, {4100ms}};
  EXPECT_EQ(FindViolations(), (Clauses{{"out_of_range/distance", 5}}));
  RemoveFrames({4s, 4080ms});
  EXPECT_EQ(FindViolations(), Clauses{});
  GetPlayer(kSpeaker).targets[0].range = 10.1F;
  EXPECT_EQ(FindViolations(), (Clauses{{"unexplained_omission/steady_state", 5}}));
}

TEST_F(RangeCheckTest, ExpectsTheGainOfAWhispersEdgeAndOfALoudVoice) {
  GetPlayer(kSpeaker).targets = {{4s, 10.5F}, {4100ms}};
  EXPECT_EQ(FindViolations(), (Clauses{{"wrong_samples/gain", 5}}));
  GetPlayer(kSpeaker).targets = {};
  GetPlayer(kSpeaker).roles = {{.reference_distance = 10}};
  EXPECT_EQ(FindViolations(), (Clauses{{"wrong_samples/gain", mixes.size()}}));
}

TEST_F(RangeCheckTest, CatchesAMaskedVoiceAfterOneSecondAndRequiresAMatchingOne) {
  GetPlayer(kSpeaker).roles = {{.time = 4s, .speak_mask = 2}};
  RemoveFrames({5040ms, kEndTime});
  EXPECT_EQ(FindViolations(), (Clauses{{"out_of_range/inaudible_speaker", 1}}));
  RemoveFrames({5020ms, kEndTime});
  GetPlayer(kListener).roles = {{.time = 8s, .hear_mask = 3}};
  EXPECT_EQ(FindViolations()["unexplained_omission/steady_state"], 100U);
}

TEST_F(RangeCheckTest, CatchesVoiceFromAnotherInstance) {
  setup.instances[kSpeaker] = InstanceId{1};
  EXPECT_EQ(FindViolations(), (Clauses{{"out_of_range/inaudible_speaker", mixes.size()}}));
  setup.instances[kListener] = InstanceId{1};
  EXPECT_EQ(FindViolations(), Clauses{});
}

TEST_F(RangeCheckTest, CatchesIgnoredTeleport) {
  IgnoreTeleport(kSpeaker, 4240ms);
  EXPECT_EQ(FindViolations(), (Clauses{{"out_of_range/after_teleport", 3}}));
}

TEST_F(RangeCheckTest, CountsTeleportDelayedByRouteApart) {
  GetPlayer(kSpeaker).access_delay = 250ms;
  IgnoreTeleport(kSpeaker, 4240ms);
  EXPECT_EQ(FindViolations(), Clauses{});
  EXPECT_EQ(GetMetric("teleport_in_flight"), 3);
}

TEST_F(RangeCheckTest, CountsTeleportDelayedByLossApart) {
  GetPlayer(kListener).access_delay = 150ms;
  IgnoreTeleport(kListener, 4220ms);
  EXPECT_EQ(FindViolations(), (Clauses{{"out_of_range/after_teleport", 2}}));
  dropped_uplinks = {{4s, kListener}, {4040ms, kListener}};
  EXPECT_EQ(FindViolations(), Clauses{});
  EXPECT_EQ(GetMetric("teleport_in_flight"), 2);
}

TEST_F(RangeCheckTest, AttributesConflictToTheLaterOfTwoTeleports) {
  GetPlayer(kSpeaker).waypoints.push_back({3s, {10, 0, 0}, MoveKind::kTeleport});
  GetPlayer(kListener).waypoints.push_back({4s, {500, 0, 0}, MoveKind::kTeleport});
  GetPlayer(kListener).access_delay = 280ms;
  RemoveFrames({4260ms, kEndTime});
  EXPECT_EQ(JudgeEvidence()["violations"]["out_of_range"], 0);
  EXPECT_GT(GetMetric("teleport_in_flight"), 0);
}

TEST_F(RangeCheckTest, CountsTheEarlierOfTwoTeleportsApartWhileItIsInFlight) {
  GetPlayer(kSpeaker).waypoints.push_back({3900ms, {10, 0, 0}, MoveKind::kMove});
  GetPlayer(kSpeaker).waypoints.push_back({3900ms, {500, 0, 0}, MoveKind::kTeleport});
  GetPlayer(kListener).waypoints.push_back({4s, {5, 0, 0}, MoveKind::kTeleport});
  RemoveFrames({4260ms, kEndTime});
  EXPECT_GT(JudgeEvidence()["violations"]["out_of_range"], 0);
  GetPlayer(kSpeaker).access_delay = 450ms;
  EXPECT_EQ(JudgeEvidence()["violations"]["out_of_range"], 0);
}

TEST_F(RangeCheckTest, TeleportInFlightDoesNotExcuseALaterOneThatHasArrived) {
  GetPlayer(kSpeaker).waypoints.push_back({3900ms, {10, 0, 0}, MoveKind::kMove});
  GetPlayer(kSpeaker).waypoints.push_back({3900ms, {500, 0, 0}, MoveKind::kTeleport});
  GetPlayer(kSpeaker).access_delay = 450ms;
  GetPlayer(kListener).waypoints.push_back({4s, {-500, 0, 0}, MoveKind::kTeleport});
  RemoveFrames({4260ms, kEndTime});
  EXPECT_GT(JudgeEvidence()["violations"]["out_of_range"], 0);
}

TEST_F(RangeCheckTest, LiveMuteForbidsFramesAfterOneSecondAndUnmuteRequiresThem) {
  setup.AddAudibilityChange({4s, kListener, kSpeaker, false});
  setup.AddAudibilityChange({7s, kListener, kSpeaker, true});
  RemoveFrames({5040ms, 8s});
  EXPECT_EQ(FindViolations(), (Clauses{{"out_of_range/inaudible_speaker", 1}}));
  RemoveFrames({3s, 8s});
  EXPECT_EQ(FindViolations(), Clauses{});
  RemoveFrames({8s, 8020ms});
  EXPECT_EQ(FindViolations(), (Clauses{{"unexplained_omission/steady_state", 1}}));
}

}  // namespace
}  // namespace localemix
