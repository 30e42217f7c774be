#include "mixer/pose_verifier.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

PoseVerifier MakeVerifier(Duration state_age) {
  PoseVerifier verifier;
  verifier.ResetToState(TimePoint{}, {.max_speed = 10}, state_age);
  return verifier;
}

bool AcceptPose(PoseVerifier& verifier, Duration time, const Pose& pose,
                PoseStatus status = PoseStatus::kCurrent) {
  return !verifier.UpdatePose(TimePoint{time}, pose, status).is_clamped;
}

TEST(PoseVerifierTest, AcceptsMovementAtExactlyTheLimit) {
  PoseVerifier verifier = MakeVerifier(0s);
  for (Duration time{}; time < 10min; time += 40ms) {
    ASSERT_TRUE(AcceptPose(verifier, time, {{10 * ToSeconds(time), 0, 0}}));
  }
}

TEST(PoseVerifierTest, StandingStillSavesUpOnlyOneBurst) {
  PoseVerifier verifier = MakeVerifier(0s);
  ASSERT_TRUE(AcceptPose(verifier, 100s, {}));
  EXPECT_FALSE(AcceptPose(verifier, 100s, {{500, 0, 0}, {900, 0, 0}}));
  EXPECT_FLOAT_EQ(verifier.GetPose().pose.position.x, 15);
  EXPECT_FLOAT_EQ(verifier.GetPose().pose.velocity.x, 10);
}

TEST(PoseVerifierTest, TimestampsThatGoBackAndForthEarnNoDistance) {
  PoseVerifier verifier = MakeVerifier(0s);
  ASSERT_TRUE(AcceptPose(verifier, 0s, {}));
  for (int index = 0; index < 100; ++index) {
    EXPECT_FALSE(AcceptPose(verifier, index % 2 * 1s, {{500, 0, 0}}));
  }
  EXPECT_LT(verifier.GetPose().pose.position.x, 26);
}

TEST(PoseVerifierTest, OldStateAllowsTheMovementSinceItsSigning) {
  PoseVerifier verifier = MakeVerifier(10min);
  EXPECT_TRUE(AcceptPose(verifier, 0s, {{6000, 0, 0}}));
  verifier = MakeVerifier(10min);
  EXPECT_FALSE(AcceptPose(verifier, 0s, {{6400, 0, 0}}));
}

TEST(PoseVerifierTest, OldPoseKeepsTheAllowanceForOneDiscontinuousStep) {
  PoseVerifier verifier = MakeVerifier(0s);
  ASSERT_TRUE(AcceptPose(verifier, 0s, {}));
  ASSERT_TRUE(AcceptPose(verifier, 100s, {}, PoseStatus::kOld));
  EXPECT_LE(verifier.GetObservationTime(), TimePoint{1ms});
  const auto result = verifier.UpdatePose(TimePoint{100s}, {{300, 0, 0}}, PoseStatus::kOld);
  EXPECT_TRUE(result.is_discontinuous && !result.is_clamped);
  EXPECT_FALSE(AcceptPose(verifier, 100s, {}, PoseStatus::kOld));
}

TEST(PoseVerifierTest, AbsentPoseDoesNotMoveThePlayer) {
  PoseVerifier verifier = MakeVerifier(0s);
  ASSERT_TRUE(AcceptPose(verifier, 1s, {{9, 0, 0}}, PoseStatus::kAbsent));
  EXPECT_EQ(verifier.GetPose().pose.position, Vector3{});
}

TEST(PoseVerifierTest, BoundMovesOnlyAPlayerWhoIsOutsideIt) {
  PoseVerifier verifier = MakeVerifier(1min);
  ASSERT_TRUE(AcceptPose(verifier, 0s, {{100, 0, 0}}));
  EXPECT_FALSE(verifier.ApplyBound(TimePoint{}, {{}, 15, TimePoint{-9s}}));
  EXPECT_TRUE(verifier.ApplyBound(TimePoint{}, {{}, 15, TimePoint{-1s}}));
  EXPECT_FALSE(AcceptPose(verifier, 0s, {{100, 0, 0}}));
  EXPECT_FLOAT_EQ(verifier.GetPose().pose.position.x, 25.5);
}

TEST(PoseVerifierTest, NewerBoundReplacesAnAdoptedOne) {
  PoseVerifier verifier = MakeVerifier(1min);
  ASSERT_TRUE(verifier.ApplyBound(TimePoint{}, {{1, 0, 0}, 15, TimePoint{-20s}}));
  EXPECT_TRUE(verifier.ApplyBound(TimePoint{}, {{100, 0, 0}, 15, TimePoint{}}));
  EXPECT_FALSE(AcceptPose(verifier, 0s, {{-100, 0, 0}}));
}

// A resumed mixer reads 4 s of poses of a runner who turns back at `turn_time`.
void ExpectQueuedPosesAccepted(PoseVerifier& verifier, Duration turn_time) {
  for (Duration time = 40ms; time <= 4s; time += 40ms) {
    const Vector3 position{10 * ToSeconds(std::min(time, 2 * turn_time - time)), 0, 0};
    ASSERT_TRUE(AcceptPose(verifier, time, {position})) << time.count();
    const Vector3 final_position{10 * ToSeconds(2 * turn_time - 4s), 0, 0};
    const PositionBound bound = verifier.GetBound();
    ASSERT_LE(GetLength(final_position - bound.center), bound.GetRadius(TimePoint{4s}, 10));
  }
}

TEST(PoseVerifierTest, PosesFromBeforeAResetKeepTheirDistance) {
  PoseVerifier verifier;
  verifier.ResetToState(TimePoint{4s}, {.max_speed = 10}, 4s);
  ExpectQueuedPosesAccepted(verifier, 4s);
}

TEST(PoseVerifierTest, TrueBoundOfAnyTimeDoesNotAffectQueuedPoses) {
  for (const Duration turn_time : {2s, 4s}) {
    for (const Duration time : {0s, 2s, 4s}) {
      PoseVerifier verifier = MakeVerifier(0s);
      ASSERT_TRUE(AcceptPose(verifier, 0s, {}));
      const Vector3 center{10 * ToSeconds(std::min(time, 2 * turn_time - time)), 0, 0};
      EXPECT_FALSE(verifier.ApplyBound(TimePoint{4s}, {center, 15, TimePoint{time}}));
      ExpectQueuedPosesAccepted(verifier, turn_time);
    }
  }
}

TEST(PoseVerifierTest, PosesFromBeforeAnAdoptedBoundDoNotMoveThePlayerBack) {
  PoseVerifier verifier = MakeVerifier(1min);
  ASSERT_TRUE(verifier.ApplyBound(TimePoint{4s}, {{40, 0, 0}, 15, TimePoint{4s}}));
  ExpectQueuedPosesAccepted(verifier, 4s);
}

}  // namespace
}  // namespace localemix
