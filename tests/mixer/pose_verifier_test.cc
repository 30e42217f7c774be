#include "mixer/pose_verifier.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

PoseVerifier MakeVerifier(Duration state_age) {
  PoseVerifier verifier;
  verifier.ResetToState(TimePoint{}, {.max_speed = 10}, state_age);
  return verifier;
}

TEST(PoseVerifierTest, AcceptsMovementAtExactlyTheLimit) {
  PoseVerifier verifier = MakeVerifier(0s);
  for (Duration time{}; time < 10min; time += 40ms) {
    ASSERT_TRUE(verifier.UpdatePose(TimePoint{time}, {{10 * ToSeconds(time), 0, 0}}));
  }
}

TEST(PoseVerifierTest, StandingStillSavesUpOnlyOneBurst) {
  PoseVerifier verifier = MakeVerifier(0s);
  ASSERT_TRUE(verifier.UpdatePose(TimePoint{100s}, {}));
  EXPECT_FALSE(verifier.UpdatePose(TimePoint{100s}, {{500, 0, 0}, {900, 0, 0}}));
  EXPECT_FLOAT_EQ(verifier.GetPose().pose.position.x, 15);
  EXPECT_FLOAT_EQ(verifier.GetPose().pose.velocity.x, 10);
}

TEST(PoseVerifierTest, TimestampsThatGoBackAndForthEarnNoDistance) {
  PoseVerifier verifier = MakeVerifier(0s);
  for (int index = 0; index < 100; ++index) {
    EXPECT_FALSE(verifier.UpdatePose(TimePoint{index % 2 * 1s}, {{500, 0, 0}}));
  }
  EXPECT_LT(verifier.GetPose().pose.position.x, 26);
}

TEST(PoseVerifierTest, OldStateAllowsOneMinuteOfMovement) {
  EXPECT_TRUE(MakeVerifier(1h).UpdatePose(TimePoint{}, {{600, 0, 0}}));
  EXPECT_FALSE(MakeVerifier(1h).UpdatePose(TimePoint{}, {{700, 0, 0}}));
}

}  // namespace
}  // namespace localemix
