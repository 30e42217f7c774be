#include "client/player/teleport_filter.h"

#include <gtest/gtest.h>

#include "tests/support/known_issue.h"

namespace localemix {
namespace {

// The avatar moves along the x axis, also behind a loading screen.
class TeleportFilterTest : public testing::Test {
 protected:
  // Returns the number of accepted poses.
  int ReportPoses(float speed, Duration duration, Duration interval = 20ms) {
    int count = 0;
    for (const TimePoint end = now_ + duration; now_ < end;) {
      now_ += interval;
      position_.x += speed * static_cast<float>(ToSeconds(interval));
      count += filter_.AcceptPosition(now_, position_) ? 1 : 0;
    }
    return count;
  }

  void StartTeleport(Vector3 destination) {
    ASSERT_TRUE(filter_.StartTeleport(now_, destination, /*max_speed=*/10, {&now_, 1}));
  }

  void ApplyDelayedUpdate(Vector3 position, Duration delay) {
    const TimePoint signing_time = now_ - delay;
    filter_.StartTeleport(now_, position, /*max_speed=*/10, {&signing_time, 1});
  }

  TeleportFilter filter_{Vector3{}};
  TimePoint now_{};
  Vector3 position_;
};

TEST_F(TeleportFilterTest, StallOfAFastAvatarIsNoArrival) {
  ReportPoses(50, 3s);
  StartTeleport(position_ + Vector3{0, 125, 0});
  EXPECT_EQ(ReportPoses(50, 400ms, 400ms), 0);
  EXPECT_EQ(ReportPoses(50, 2s), 0);
}

TEST_F(TeleportFilterTest, LowerLimitWithASlightlyOldPositionDetainsAPlayerForOneSecond) {
  ReportPoses(30, 4s);
  ApplyDelayedUpdate(position_ - Vector3{24, 0, 0}, 300ms);
  ReportPoses(0, 1s);
  EXPECT_EQ(ReportPoses(0, 1s), 50);
}

TEST_F(TeleportFilterTest, EarlyTeleportOfABackendWithASlowClockOutlastsTheOldPoses) {
  ReportPoses(0, 4s);
  ApplyDelayedUpdate({200, 0, 0}, 30s);
  EXPECT_EQ(ReportPoses(0, 6s), 0);
}

TEST_F(TeleportFilterTest, RespawnOnTheOlderPathOutlastsARunningAvatar) {
  ReportPoses(7, 10s);
  StartTeleport({21, 0, 0});
  EXPECT_EQ(ReportPoses(7, 9s), 0);
  position_.x = 21;
  EXPECT_EQ(ReportPoses(7, 20ms), 1);
}

TEST_F(TeleportFilterTest, OutdatedPositionOnTheOlderPathDetainsARunnerOnlyUntilTheTimeout) {
  ReportPoses(10, 10s);
  StartTeleport({20, 0, 0});
  ReportPoses(10, 15s);
  EXPECT_EQ(ReportPoses(10, 1s), 50);
}

TEST_F(TeleportFilterTest, OutdatedPositionWithALowerLimitDetainsAPlayerOnlyUntilTheTimeout) {
  ReportPoses(60, 3s);
  StartTeleport(position_ - Vector3{55, 0, 0});
  ReportPoses(0, 15s);
  EXPECT_EQ(ReportPoses(0, 1s), 50);
}

TEST_F(TeleportFilterTest, UpdateWithAnyDelayDoesNotDetainAPlayerWhoHasStopped) {
  for (const Duration delay : {2s, 7s, 8s, 9s, 10s, 13s, 100s, 1000s}) {
    ReportPoses(9, 3s);
    const Vector3 signed_position = position_;
    ReportPoses(9, delay);
    ApplyDelayedUpdate(signed_position, delay);
    EXPECT_EQ(ReportPoses(0, 1s), 50) << delay.count();
  }
}

TEST_F(TeleportFilterTest, DelayedTeleportThatTheGameHasFollowedDoesNotDetainThePlayer) {
  ReportPoses(9, 3s);
  const Vector3 destination = position_ = {0, 5000, 0};
  ReportPoses(9, 20s);
  ApplyDelayedUpdate(destination, 20s);
  EXPECT_EQ(ReportPoses(0, 1s), 50);
}

TEST_F(TeleportFilterTest, TeleportOfABackendWithASlowClockOutlastsTheOldPoses) {
  ReportPoses(0, 60s);
  for (const float y : {60.0F, 0.0F}) {
    ApplyDelayedUpdate({0, y, 0}, 30s);
    EXPECT_EQ(ReportPoses(0, 20s), 0);
    position_.y = y;
    EXPECT_EQ(ReportPoses(0, 1s), 50);
  }
}

TEST_F(TeleportFilterTest, SecondDelayedUpdateDoesNotDetainAPlayerWhoHasStopped) {
  for (const Duration interval : {0s, 2s}) {
    ReportPoses(60, 4s);
    ApplyDelayedUpdate(position_ - Vector3{120, 0, 0}, 2s);
    ReportPoses(0, interval);
    ApplyDelayedUpdate(position_ - Vector3{102, 0, 0}, 1700ms + interval);
    ReportPoses(0, 1s);
    EXPECT_EQ(ReportPoses(0, 1s), 50);
  }
}

TEST_F(TeleportFilterTest, UpdateFromBeforeTheFirstPoseIsATeleportOnlyIfItIsOutOfReach) {
  ReportPoses(0, 300ms);
  ApplyDelayedUpdate({-30, 0, 0}, 3300ms);
  EXPECT_EQ(ReportPoses(0, 100ms), 5);
  ApplyDelayedUpdate({-60, 0, 0}, 3300ms);
  EXPECT_EQ(ReportPoses(0, 20s), 0);
}

using TeleportFilterKnownIssueTest = TeleportFilterTest;

// An update with a lower limit and an outdated position causes the same calls.
TEST_F(TeleportFilterKnownIssueTest, RespawnOnTheLastSecondsPathOutlastsTheOldPoses) {
  ReportPoses(60, 3s);
  StartTeleport(position_ - Vector3{55, 0, 0});
  ASSERT_EQ(ReportPoses(0, 500ms), 0);
  ExpectKnownFailure([&] { EXPECT_EQ(ReportPoses(0, 4s), 0); });
}

// So does an update that the game has held during a reconnect.
TEST_F(TeleportFilterKnownIssueTest, ImmediateTeleportOfABackendWithASlowClockOutlastsTheOldPoses) {
  ReportPoses(0, 1s);
  ApplyDelayedUpdate({200, 0, 0}, 30s);
  ExpectKnownFailure([&] { EXPECT_EQ(ReportPoses(0, 6s), 0); });
}

// An update that is 3 s late causes the same calls if its signer's clock is 3 s ahead.
TEST_F(TeleportFilterKnownIssueTest, RespawnOnTheRecentPathOutlastsARunningAvatar) {
  ReportPoses(7, 10s);
  StartTeleport({49, 0, 0});
  ExpectKnownFailure([&] { EXPECT_EQ(ReportPoses(7, 5s), 0); });
}

}  // namespace
}  // namespace localemix
