// Listeners who leave the hearing range of a frame's position before it reaches their mixer.

#include "tests/system/notice_fixture.h"

namespace localemix {
namespace {

class FastListenerTest : public NoticeTest {
 protected:
  FastListenerTest() {
    for (TestPlayer* player : {&speaker_, &listener_}) {
      player->state.max_speed = kMaxSpeedLimit;
      TeleportPlayer(*player, player->pose.position);
    }
    RunFor(2s);
  }

  void DelayServerLinks(Duration delay) {
    link_override_ = [=, this](const Address& source, const Address& destination,
                               LinkConditions& link) {
      if (!IsPlayerAddress(source) && !IsPlayerAddress(destination)) link.delay += delay;
    };
  }

  size_t CountOmissionNotices() const {
    return std::ranges::count_if(listener_.notices, [](const Notice& notice) {
      return notice.reason == NoticeReason::kIncomplete ||
             notice.reason == NoticeReason::kStalePosition;
    });
  }
};

TEST_F(FastListenerTest, HearsACompanion) {
  DelayServerLinks(40ms);
  for (TestPlayer* player : {&speaker_, &listener_}) player->SetVelocity({0, 900, 0});
  RunFor(2s);
  TalkFor(speaker_, 5s);
  EXPECT_EQ(listener_.CountMissedFrames(speaker_), 0U);
  // The gain of 3 m.
  for (const HeardFrame& frame : listener_.heard[speaker_.GetId()]) ASSERT_GT(frame.gain, 0.3F);
}

TEST_F(FastListenerTest, DoesNotHearAFollowerAtItsEarlierPosition) {
  listener_.pose.velocity = {0, 900, 0};
  RunFor(100ms);
  speaker_.pose.velocity = listener_.pose.velocity;
  RunFor(2s);
  TalkFor(speaker_, 2s);
  EXPECT_EQ(listener_.CountHeardFrames(speaker_), 0U);
}

TEST_F(FastListenerTest, IsToldOfACompanionWhosePositionsAreStale) {
  DelayServerLinks(180ms);
  speaker_.pose.velocity = listener_.pose.velocity = {0, 900, 0};
  RunFor(3s);
  listener_.notices.clear();
  TalkFor(speaker_, 1s);
  RunFor(2s);
  EXPECT_TRUE(listener_.CountMissedFrames(speaker_) == 0 || CountOmissionNotices() > 0);
}

// The parameters are the speed, the speaker's lead in metres, and the added delay in milliseconds.
class CompanionTest : public FastListenerTest,
                      public testing::WithParamInterface<std::tuple<float, float, int>> {};

INSTANTIATE_TEST_SUITE_P(Routes, CompanionTest,
                         testing::Combine(testing::Values(60.0F, 900.0F),
                                          testing::Values(-38.0F, 38.0F),
                                          testing::Values(0, 50, 130, 400)));

TEST_P(CompanionTest, IsHeardOrReported) {
  const auto [speed, lead, delay_ms] = GetParam();
  DelayServerLinks(delay_ms * 1ms);
  TeleportPlayer(speaker_, {0, lead, 0});
  WaitUntilSettled();
  speaker_.pose.velocity = listener_.pose.velocity = {0, speed, 0};
  RunFor(2s);
  // Each player starts at its own last poll.
  listener_.Poll(listener_.GetTime());
  speaker_.Poll(speaker_.GetTime());
  speaker_.pose.position.y = listener_.pose.position.y + lead;
  RunFor(1s);
  listener_.notices.clear();
  TalkFor(speaker_, 2s);
  RunFor(3s);
  if (delay_ms < 100) {
    EXPECT_EQ(listener_.CountMissedFrames(speaker_), 0U);
  }
  for (Notice& notice : listener_.notices) {
    if (notice.reason == NoticeReason::kStalePosition) notice.reason = NoticeReason::kIncomplete;
  }
  EXPECT_THAT(ListUnreportedFrames(), testing::IsEmpty());
}

// The listener's newest pose can be older than the first frame of a spurt.
TEST_F(FastListenerTest, HearsEachSpurtOfACompanionInItsOwnSite) {
  TestPlayer& companion = AddPlayer({.site = 2, .position = {0, 15, 0}});
  RunFor(2s);
  companion.state.max_speed = kMaxSpeedLimit;
  TeleportPlayer(companion, companion.pose.position);
  RunFor(2s);
  companion.pose.velocity = listener_.pose.velocity = {0, 900, 0};
  RunFor(2s);
  for (int index = 0; index < 10; ++index) TalkFor(companion, 107ms);
  EXPECT_EQ(listener_.CountMissedFrames(companion), 0U);
}

}  // namespace
}  // namespace localemix
