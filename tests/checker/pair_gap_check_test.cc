#include "tests/checker/synthetic_run.h"

namespace localemix {
namespace {

// kSpeaker is on another mixer of the listener's site, and its frame of 4 s is absent.
class ArrivalCheckTest : public SyntheticRun {
 protected:
  ArrivalCheckTest() {
    GenerateEvidence();
    evidence.is_simulated = true;
    for (PlayedMix& mix : mixes) {
      for (MixedFrame& frame : mix.frames) frame.entry.path = 1 + 64 * 1;
    }
    RemoveFrames({4s, 4s});
    AddNotice(NoticeReason::kLate, {4s, 4s});
  }

  std::vector<ArrivalRun>& arrivals = evidence.frame_arrivals[{NodeId{1}, kSpeaker}];
};

TEST_F(ArrivalCheckTest, CatchesForwardedFrameThatArrivedWithin20MsAfterThePreviousMix) {
  arrivals = {{{0s, kEndTime}, kMixAge - 1ms}};
  EXPECT_EQ(FindViolations(), (Clauses{{"pair_gap/arrived_in_time", 1}}));
}

TEST_F(ArrivalCheckTest, AcceptsFrameThatArrivedLater) {
  arrivals = {{{0s, 3980ms}, 25ms}, {{4s, 4s}, kMixAge + 1ms}, {{4020ms, kEndTime}, 25ms}};
  EXPECT_EQ(FindViolations(), Clauses{});
}

TEST_F(ArrivalCheckTest, AcceptsFrameThatReachedOnlyAnotherMixer) {
  arrivals = {{{0s, 3980ms}, 25ms}, {{4020ms, kEndTime}, 25ms}};
  evidence.frame_arrivals[{NodeId{2}, kSpeaker}] = {{{0s, kEndTime}, 25ms}};
  EXPECT_EQ(FindViolations(), Clauses{});
}

TEST_F(ArrivalCheckTest, AcceptsFrameOnlyIfItsMixerReleasedTheLeaseBeforeItsArrival) {
  arrivals = {{{0s, kEndTime}, kMixAge - 1ms}};
  releases = {{4s + kMixAge - 5ms, kListener, 1, NodeId{3}}};
  EXPECT_EQ(FindViolations(), Clauses{});
  arrivals = {{{0s, kEndTime}, kMixAge - 6ms}};
  EXPECT_EQ(FindViolations(), (Clauses{{"pair_gap/arrived_in_time", 1}}));
}

TEST_F(ArrivalCheckTest, AcceptsFrameOfASecondUplinkOnlyIfItHasFewerCopies) {
  for (PlayedMix& mix : mixes) {
    for (MixedFrame& frame : mix.frames) frame.entry.path = 1;
  }
  const auto set_earlier_copy_count = [&](uint8_t count) {
    for (CapturedFrame& frame : frames) frame.copy_count = frame.capture_time < 4s ? count : 1;
  };
  const auto has_violation = [&] { return FindViolations().contains("pair_gap/arrived_in_time"); };
  set_earlier_copy_count(2);
  EXPECT_TRUE(has_violation());
  for (SentEmission& emission : emissions) {
    if (emission.listener_id == kSpeaker) emission.mixer_id = NodeId{2};
  }
  EXPECT_FALSE(has_violation());
  set_earlier_copy_count(1);
  EXPECT_TRUE(has_violation());
}

TEST_F(ArrivalCheckTest, AcceptsFrameBeforeATeleportOnlyIfItsPositionIsStale) {
  const auto has_violation = [&] { return FindViolations().contains("pair_gap/arrived_in_time"); };
  arrivals = {{{0s, kEndTime}, kMixAge - 1ms}};
  std::vector<Waypoint>& waypoints = GetPlayer(kSpeaker).waypoints;
  const auto teleport = waypoints.insert(
      waypoints.begin() + 1,
      {.time = 4030ms, .position = waypoints.front().position, .kind = MoveKind::kTeleport});
  EXPECT_TRUE(has_violation());
  for (PlayedMix& mix : mixes) {
    mix.mix_time += 200ms;
    mix.play_time += 200ms;
  }
  EXPECT_FALSE(has_violation());
  waypoints.erase(teleport);
  EXPECT_TRUE(has_violation());
}

}  // namespace
}  // namespace localemix
