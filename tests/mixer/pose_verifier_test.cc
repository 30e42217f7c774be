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

}  // namespace
}  // namespace localemix
