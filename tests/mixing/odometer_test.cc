#include "mixing/odometer.h"

#include <gtest/gtest.h>

#include <vector>

namespace localemix {
namespace {

TEST(OdometerTest, BoundsEveryEarlierPositionBelowTheSpeedLimit) {
  Odometer odometer;
  std::vector<VerifiedPose> poses = {{.time = kDistantPast}};
  for (int step = 0; step < 200; ++step) {
    const VerifiedPose pose{
        .pose = {.position = {std::sin(0.08F * static_cast<float>(step)), 0, 0}},
        .time = TimePoint{step * 40ms},
        .max_speed = 10};
    odometer.AddStep(poses.back(), pose);
    poses.push_back(pose);
    for (const VerifiedPose& earlier : poses) {
      ASSERT_GE(odometer.BoundTravel(pose, earlier.time), GetDistance(pose, earlier));
    }
  }
  EXPECT_LT(odometer.BoundTravel(poses.back(), poses.back().time - 700ms), 2.5);
}

TEST(OdometerTest, FirstPoseIsNoEvidenceOfAPastPosition) {
  const VerifiedPose signed_pose{.time = TimePoint{1s}};
  const VerifiedPose reported_pose{.pose = {.position = {8, 0, 0}}, .time = TimePoint{1010ms}};
  Odometer odometer;
  odometer.AddStep({.time = kDistantPast}, signed_pose);
  odometer.AddStep(signed_pose, reported_pose);
  EXPECT_FALSE(odometer.WasRecentlyWithin(signed_pose, 5, kDistantPast, reported_pose.time));
}

}  // namespace
}  // namespace localemix
