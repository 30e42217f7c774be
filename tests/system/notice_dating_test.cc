// Notices on routes whose clock offsets are hard to measure.

#include "tests/support/known_issue.h"
#include "tests/system/notice_fixture.h"

namespace localemix {
namespace {

using testing::IsEmpty;

class NoticeDatingTest : public NoticeTest {
 protected:
  // Its access link has these additional delays from its first packet on.
  TestPlayer& AddDistantSpeaker(Duration uplink_delay, Duration downlink_delay) {
    TestPlayer& player = AddPlayer({.site = 0, .position = {0, 3, 0}});
    link_override_ = [=, this, &player](const Address& from, const Address& to,
                                        LinkConditions& link) {
      if (from == player.GetAddress()) link.delay += uplink_delay;
      if (to == player.GetAddress()) link.delay += downlink_delay;
      if (is_backbone_down_ && !IsPlayerAddress(from) && !IsPlayerAddress(to))
        link.loss_probability = 1;
    };
    RunFor(10s);
    listener_.notices.clear();
    return player;
  }

  void LoseFrames(TestPlayer& player) {
    player.is_talking = true;
    RunFor(2s);
    is_backbone_down_ = true;
    RunFor(60ms);
    is_backbone_down_ = false;
    TalkFor(player, 2s);
    RunFor(3s);
  }

  bool is_backbone_down_ = false;
};

TEST_F(NoticeDatingTest, SpurtsOnALongRouteAfterASitesRestartAreHeardOrReported) {
  TestPlayer& player = AddDistantSpeaker(160ms, 160ms);
  for (const int site : {0, 1, 2}) {
    KillSite(site);
    RunFor(7s);
    for (const NodeId mixer : GetSiteMixers(site)) StartMixer(mixer);
    for (int index = 0; index < 40; ++index) {
      player.is_talking = index % 2 == 0;
      RunFor(110ms);
    }
    RunFor(5s);
  }
  ASSERT_GT(listener_.CountHeardFrames(player), 0U);
  EXPECT_THAT(ListUnreportedFrames(player), IsEmpty());
}

using NoticeDatingKnownIssueTest = NoticeDatingTest;

TEST_F(NoticeDatingKnownIssueTest, NoticeCoversALossOnAnAsymmetricRoute) {
  TestPlayer& player = AddDistantSpeaker(140ms, 0ms);
  LoseFrames(player);
  ASSERT_GT(listener_.CountMissedFrames(player), 0U);
  ExpectKnownFailure([&] { EXPECT_THAT(ListUnreportedFrames(player), IsEmpty()); });
}

TEST_F(NoticeDatingKnownIssueTest, StalePositionNoticeCoversTheStartOfASpurtOnAnAsymmetricRoute) {
  TestPlayer& player = AddDistantSpeaker(320ms, 220ms);
  TeleportPlayer(player, {39.8F, 0, 0});
  RunFor(5s);
  listener_.notices.clear();
  const TimePoint start = listener_.GetTime();
  TalkFor(player, 1s);
  RunFor(4s);
  ASSERT_EQ(listener_.CountHeardFrames(player), 0U);
  ASSERT_FALSE(listener_.notices.empty());
  ASSERT_EQ(listener_.notices[0].reason, NoticeReason::kStalePosition);
  ExpectKnownFailure([&] { EXPECT_LE((listener_.notices[0].start - start) / 1ms, 0); });
}

TEST_F(NoticeDatingKnownIssueTest, EstimatesTheDelayOfAnAsymmetricRoute) {
  TestPlayer& player = AddDistantSpeaker(140ms, 0ms);
  TalkFor(player, 3s);
  const auto notice =
      std::ranges::find(listener_.notices, NoticeReason::kOverBudget, &Notice::reason);
  ASSERT_NE(notice, listener_.notices.end());
  const Duration error = notice->estimated_delay - listener_.GetLastDelay(player);
  ExpectKnownFailure([&] { EXPECT_LE(std::chrono::abs(error) / 1ms, 20); });
}

// The frames have a notice, but no refusal for load.
TEST_F(NoticeDatingKnownIssueTest, OnlyARefusalOmitsFrames) {
  TestPlayer& player = AddDistantSpeaker(0ms, 0ms);
  LoseFrames(player);
  ASSERT_THAT(ListUnreportedFrames(player), IsEmpty());
  ExpectKnownFailure([&] { EXPECT_EQ(listener_.CountMissedFrames(player), 0U); });
}

}  // namespace
}  // namespace localemix
