#include "client/teleport_filter.h"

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

TEST_F(TeleportFilterTest, RespawnOnTheLastSecondsPathOutlastsTheOldPoses) {
  ReportPoses(60, 3s);
  StartTeleport(position_ - Vector3{55, 0, 0});
  ASSERT_EQ(ReportPoses(0, 500ms), 0);
  EXPECT_EQ(ReportPoses(0, 14s), 0);
  position_.x -= 55;
  EXPECT_EQ(ReportPoses(0, 20ms), 1);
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

using TeleportFilterKnownIssueTest = TeleportFilterTest;

// Its calls equal those of OutdatedPositionWithALowerLimitDetainsAPlayerOnlyUntilTheTimeout.
TEST_F(TeleportFilterKnownIssueTest, RespawnOnTheLastSecondsPathOutlastsALongLoadingScreen) {
  ReportPoses(60, 3s);
  StartTeleport(position_ - Vector3{55, 0, 0});
  ExpectKnownFailure([&] { EXPECT_EQ(ReportPoses(0, 20s), 0); });
}

// An update that is 3 s late causes the same calls if its signer's clock is 3 s ahead.
TEST_F(TeleportFilterKnownIssueTest, RespawnOnTheRecentPathOutlastsARunningAvatar) {
  ReportPoses(7, 10s);
  StartTeleport({49, 0, 0});
  ExpectKnownFailure([&] { EXPECT_EQ(ReportPoses(7, 5s), 0); });
}

}  // namespace
}  // namespace localemix
